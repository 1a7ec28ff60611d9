package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Operand;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A function that a query may call.
 *
 * @param readsDatabase whether its arguments are a source, an entity and then attributes
 */
public record Builtin(
    String name, int minArgs, int maxArgs, boolean readsDatabase, Implementation implementation) {
  /** Returns the result. Null and, for a predicate, false reject the row. */
  public interface Implementation {
    @Nullable Object apply(Arguments args);
  }

  public Builtin with(Implementation other) {
    return new Builtin(name, minArgs, maxArgs, readsDatabase, other);
  }

  /**
   * The arguments of one call.
   *
   * @param held as they are in the row, or for a comparison an {@link Operand}
   * @param db the source named in the call, or else the clause's own if it is a database
   * @param work hears of a long call's steps, as {@code Budget.work} does
   * @param room reserves more bytes for the length of the call, before they are allocated
   */
  public record Arguments(
      List<@Nullable Object> held,
      @Nullable Db db,
      LongConsumer work,
      LongConsumer room,
      Context context) {
    public Arguments with(List<@Nullable Object> others) {
      return new Arguments(others, db, work, room, context);
    }

    public Arguments with(int i, @Nullable Object other) {
      List<@Nullable Object> others = new ArrayList<>(held);
      others.set(i, other);
      return with(others);
    }

    public Arguments withoutNames() {
      return new Arguments(held, null, work, room, context);
    }

    public int size() {
      return held.size();
    }

    public @Nullable Object value(int i) {
      return Operand.plain(held.get(i));
    }

    public List<@Nullable Object> values() {
      List<@Nullable Object> values = new ArrayList<>(size());
      held.forEach(one -> values.add(Operand.plain(one)));
      return values;
    }

    public Number number(int i) {
      return Numbers.of(held.get(i));
    }

    public long whole(int i) {
      return (Long) Coercion.to(ValueType.LONG, number(i));
    }

    public String text(int i) {
      return (String) Coercion.to(ValueType.STRING, value(i));
    }

    public Keyword keyword(int i) {
      return (Keyword) Coercion.to(ValueType.KEYWORD, value(i));
    }

    public Collection<?> items(int i) {
      return itemsOf(value(i));
    }

    public static Collection<?> itemsOf(@Nullable Object value) {
      return switch (value) {
        case Collection<?> items -> items;
        case Map<?, ?> map -> map.keySet();
        case null, default ->
            throw VarveException.invalid(Coercion.describe(value) + " is not a collection");
      };
    }

    /**
     * Returns these with each given text in the first other type that it takes beside one of them.
     * So it is the same value beside each of the others, and in a result. A long is the last
     * choice, and none for a text with a point, since division would drop its fraction.
     */
    public Arguments alike() {
      List<@Nullable Object> typed = new ArrayList<>(held);
      for (int i = 0; i < size(); i++) {
        if (held.get(i) instanceof Operand given
            && given.value() instanceof String text
            && !Inputs.isName(text)) {
          Object value = text;
          for (int other = 0;
              other < size() && (value instanceof String || value instanceof Long);
              other++) {
            work.accept(1);
            Object like = Operand.like(given, value(other), db);
            value = like instanceof String ? value : like;
          }
          if (value instanceof Long && text.contains(".")) {
            value = Operand.like(given, BigDecimal.ZERO, db);
          }
          typed.set(i, value instanceof String ? given : value);
        }
      }
      return with(typed);
    }

    public boolean same(int i, int j) {
      return Operand.same(held.get(i), held.get(j), db);
    }

    public int compare(int i, int j) {
      return Operand.compare(held.get(i), held.get(j), db);
    }
  }
}
