package dev.varve.server;

import dev.varve.api.Fact;
import dev.varve.api.QueryResult;
import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries out {@code longsAsStrings}. Entity ids fit a double, so they stay numbers. */
final class Longs {
  private static final Keyword ID = new Keyword("db/id");

  private Longs() {}

  /** Converts the result of a pull. */
  static @Nullable Object inTree(Schema schema, @Nullable Object tree) {
    return convert(schema, null, tree);
  }

  /** Converts one item of a query's answer. */
  static @Nullable Object inRow(Schema schema, QueryResult answer, @Nullable Object item) {
    int[] column = {0};
    Function<@Nullable Object, @Nullable Object> next =
        value ->
            answer.holdsEntities(column[0]++) && !(value instanceof Map)
                ? value
                : inTree(schema, value);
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
  static @Nullable Object inFact(Schema schema, Fact fact) {
    return convert(schema, schema.attribute(fact.a()), fact.v());
  }

  /** A conflict does not say whether its values are ids, so only those too large for one change. */
  static ConflictException inConflict(ConflictException conflict) {
    ConflictException.Detail detail = conflict.detail();
    return new ConflictException(
        conflict.getMessage(),
        new ConflictException.Detail(
            detail.reason(), detail.path(), ifLarge(detail.expected()), ifLarge(detail.actual())));
  }

  private static @Nullable Object ifLarge(@Nullable Object value) {
    return value instanceof Long number && (number >= Ids.LIMIT || number <= -Ids.LIMIT)
        ? number.toString()
        : value;
  }

  private static @Nullable Object convert(
      Schema schema, @Nullable Attribute attribute, @Nullable Object value) {
    return switch (value) {
      case Long number when attribute == null || !attribute.isRef() -> number.toString();
      case Map<?, ?> entity -> {
        Map<Object, @Nullable Object> converted = new LinkedHashMap<>();
        entity.forEach((key, item) ->
            converted.put(
                key,
                ID.equals(key)
                    ? item
                    : convert(
                        schema,
                        key instanceof Keyword name ? schema.attribute(name) : null,
                        item)));
        yield converted;
      }
      case List<?> items -> {
        List<ValueType> slots = attribute == null ? List.of() : attribute.tupleTypes();
        List<@Nullable Object> converted = new ArrayList<>();
        for (Object item : items) {
          boolean id =
              item instanceof Long
                  && !slots.isEmpty()
                  && slots.get(Math.min(converted.size(), slots.size() - 1)) == ValueType.REF;
          converted.add(id ? item : convert(schema, attribute, item));
        }
        yield converted;
      }
      case null, default -> value;
    };
  }
}
