package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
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
   * @param held as they are in the row
   * @param db the source named in the call, or else the clause's own if it is a database
   * @param work hears of a long call's steps, as {@code Budget.work} does
   * @param room reserves more bytes for the length of the call, before they are allocated
   */
  public record Arguments(
      List<@Nullable Object> held, @Nullable Db db, LongConsumer work, LongConsumer room) {
    public int size() {
      return held.size();
    }

    public @Nullable Object value(int i) {
      return Nil.unwrap(held.get(i));
    }

    public List<@Nullable Object> values() {
      List<@Nullable Object> values = new ArrayList<>(size());
      held.forEach(one -> values.add(Nil.unwrap(one)));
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
      Object value = value(i);
      return switch (value) {
        case Collection<?> items -> items;
        case Map<?, ?> map -> map.keySet();
        case null, default ->
            throw VarveException.invalid(Coercion.describe(value) + " is not a collection");
      };
    }

    public boolean same(int i, int j) {
      return Ordering.byValue(value(i), value(j)) == 0;
    }

    /** Returns the order of two arguments, or null if they have none. */
    public @Nullable Integer compare(int i, int j) {
      Object left = value(i);
      Object right = value(j);
      return Ordering.areOrdered(left, right)
          ? Integer.signum(Ordering.byValue(left, right))
          : null;
    }
  }
}
