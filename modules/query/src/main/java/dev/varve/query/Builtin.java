package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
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
record Builtin(
    String name, int minArgs, int maxArgs, boolean readsDatabase, Implementation implementation) {
  /** Returns the result. Null and, for a predicate, false reject the row. */
  interface Implementation {
    @Nullable Object apply(Arguments args);
  }

  /**
   * The arguments of one call.
   *
   * @param held as they are in the row, given or not
   * @param db the source named in the call, or else the clause's own if it is a database
   * @param work hears of a long call's steps, as {@link Budget#work} does
   */
  record Arguments(List<@Nullable Object> held, @Nullable Db db, LongConsumer work) {
    int size() {
      return held.size();
    }

    @Nullable Object value(int i) {
      return Given.plain(held.get(i));
    }

    List<@Nullable Object> values() {
      List<@Nullable Object> values = new ArrayList<>(size());
      held.forEach(one -> values.add(Given.plain(one)));
      return values;
    }

    Number number(int i) {
      return Numbers.of(held.get(i));
    }

    long whole(int i) {
      return (Long) Coercion.to(ValueType.LONG, number(i));
    }

    String text(int i) {
      return (String) Coercion.to(ValueType.STRING, value(i));
    }

    Keyword keyword(int i) {
      return (Keyword) Coercion.to(ValueType.KEYWORD, value(i));
    }

    Collection<?> items(int i) {
      return itemsOf(value(i));
    }

    /** Returns an argument as it is passed on. */
    @Nullable Object passed(int i) {
      return Given.passedOn(held.get(i));
    }

    /** Returns the {@link #items} as they are passed on. */
    Collection<?> passedItems(int i) {
      return switch (held.get(i) instanceof Given given ? given.parts() : null) {
        case List<?> items -> items;
        case Map<?, ?> pairs ->
            pairs.values().stream()
                .<@Nullable Object>map(pair -> ((List<?>) pair).getFirst())
                .toList();
        case null, default -> items(i);
      };
    }

    static Collection<?> itemsOf(@Nullable Object value) {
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
    Arguments alike() {
      List<@Nullable Object> typed = new ArrayList<>(held);
      for (int i = 0; i < size(); i++) {
        if (held.get(i) instanceof Given given
            && given.value() instanceof String text
            && !Given.namesEntity(text)) {
          Object value = text;
          for (int other = 0;
              other < size() && (value instanceof String || value instanceof Long);
              other++) {
            work.accept(1);
            Object like = Given.like(given, held.get(other), db);
            value = like instanceof String ? value : like;
          }
          if (value instanceof Long && text.contains(".")) {
            value = Given.like(given, BigDecimal.ZERO, db);
          }
          typed.set(i, value instanceof String ? given : value);
        }
      }
      return new Arguments(typed, db, work);
    }

    boolean same(int i, int j) {
      return Ordering.same(held.get(i), held.get(j), db);
    }

    int compare(int i, int j) {
      Object a = Given.like(held.get(i), held.get(j), db);
      Object b = Given.like(held.get(j), held.get(i), db);
      if (a instanceof Number x && b instanceof Number y) {
        // A name with no entity sorts before every number.
        return Ordering.namesNobody(held.get(i), x)
            ? -1
            : Ordering.namesNobody(held.get(j), y) ? 1 : Numbers.compare(x, y);
      }
      if (a != null && b != null && Given.typeOf(a) != Given.typeOf(b)) {
        throw VarveException.invalid(
            "cannot compare " + Coercion.describe(a) + " with " + Coercion.describe(b));
      }
      return Ordering.compare(a, b);
    }
  }
}
