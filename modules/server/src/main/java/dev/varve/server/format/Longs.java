package dev.varve.server.format;

import dev.varve.api.Fact;
import dev.varve.api.QueryResult;
import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import dev.varve.model.Schema;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries out {@code longsAsStrings}. Entity ids fit a double, so they stay numbers. */
public final class Longs {
  private static final Keyword ID = new Keyword("db/id");

  private Longs() {}

  /** Converts the result of a pull. */
  public static @Nullable Object inTree(Schema schema, @Nullable Object tree) {
    return convert(schema, tree, List.of(), _ -> false);
  }

  /** Converts one item of a query's answer. */
  public static @Nullable Object inRow(Schema schema, QueryResult answer, @Nullable Object item) {
    int[] columns = {0};
    Function<@Nullable Object, @Nullable Object> next =
        value -> {
          int column = columns[0]++;
          return convert(schema, value, List.of(), path -> answer.holdsEntities(column, path));
        };
    if (answer.hasRows() && item instanceof Map<?, ?> row) {
      Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
      row.forEach((key, value) -> converted.put(key, next.apply(value)));
      return converted;
    }
    return answer.hasRows() && item instanceof List<?> row
        ? row.stream().<@Nullable Object>map(next).toList()
        : next.apply(item);
  }

  /** Converts a value of an attribute. */
  public static @Nullable Object inFact(Schema schema, Fact fact) {
    return convert(schema, fact.v(), List.of(), idsOf(schema, fact.a()));
  }

  /** A conflict does not say whether its values are ids, so only those too large for one change. */
  public static ConflictException inConflict(ConflictException conflict) {
    ConflictException.Detail detail = conflict.detail();
    return new ConflictException(
        conflict.getMessage(),
        new ConflictException.Detail(
            detail.reason(), detail.path(), ifLarge(detail.expected()), ifLarge(detail.actual())),
        conflict.age());
  }

  private static @Nullable Object ifLarge(@Nullable Object value) {
    if (value instanceof List<?> tuple) {
      return tuple.stream().<@Nullable Object>map(Longs::ifLarge).toList();
    }
    return value instanceof Long number && (number >= Ids.LIMIT || number <= -Ids.LIMIT)
        ? number.toString()
        : value;
  }

  /** Takes the indexes that led to a value, and a test for those at which an id may lie. */
  private static @Nullable Object convert(
      Schema schema, @Nullable Object value, List<Integer> path, Predicate<List<Integer>> ids) {
    return switch (value) {
      case Long number -> ids.test(path) ? ifLarge(number) : number.toString();
      case Map<?, ?> entity -> {
        Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
        entity.forEach((key, item) ->
            converted.put(
                key,
                convert(
                    schema,
                    item,
                    List.of(),
                    key instanceof Keyword name
                        ? idsOf(schema, PulledEntity.nameOf(entity, name))
                        : _ -> false)));
        yield converted;
      }
      case Collection<?> items -> {
        List<@Nullable Object> converted = new ArrayList<>();
        for (Object item : items) {
          List<Integer> further = new ArrayList<>(path);
          further.add(converted.size());
          converted.add(convert(schema, item, further, ids));
        }
        yield items instanceof Set ? new ValueSet(converted) : converted;
      }
      case null, default -> value;
    };
  }

  /** An attribute of a later source than the schema's may have ids anywhere. */
  private static Predicate<List<Integer>> idsOf(Schema schema, Keyword name) {
    Attribute attribute = name.equals(ID) ? null : schema.attribute(name);
    if (attribute == null || attribute.isRef()) {
      return _ -> true;
    }
    List<ValueType> slots = attribute.tupleTypes();
    return path ->
        !slots.isEmpty()
            && !path.isEmpty()
            && slots.get(Math.min(path.getLast(), slots.size() - 1)) == ValueType.REF;
  }
}
