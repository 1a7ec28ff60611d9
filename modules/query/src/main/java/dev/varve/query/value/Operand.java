package dev.varve.query.value;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An input on one side of one comparison. It is read in the type of the other side, which may be
 * known only from the row, as with a variable attribute. No row holds one.
 *
 * @param raw as it was written
 * @param value in the type of its variable
 * @param lookedUp whether a name that is still in the value is known to have no entity
 */
public record Operand(@Nullable Object raw, @Nullable Object value, boolean lookedUp) {
  public static @Nullable Object plain(@Nullable Object side) {
    return Nil.unwrap(side instanceof Operand operand ? operand.value : side);
  }

  /** Tells whether two sides are one value. An input equals a number of any type. */
  public static boolean same(@Nullable Object left, @Nullable Object right, @Nullable Db db) {
    if (!(left instanceof Operand || right instanceof Operand)) {
      return Ordering.same(left, right);
    }
    Pair pair = Pair.of(left, right, db);
    return (pair.a instanceof Number x && pair.b instanceof Number y)
        ? Numbers.compare(x, y) == 0 && !isNobody(left, x) && !isNobody(right, y)
        : Ordering.compare(pair.a, pair.b) == 0;
  }

  public static boolean sameInputs(@Nullable Object left, @Nullable Object right) {
    return hasValue(left)
        && hasValue(right)
        && same(new Operand(left, left, false), new Operand(right, right, false), null);
  }

  private static boolean hasValue(@Nullable Object input) {
    return !(input instanceof Number number
        && Numbers.isFloating(number)
        && !Double.isFinite(number.doubleValue()));
  }

  /** Orders two sides, or throws an invalid error. A name with no entity is before every number. */
  public static int compare(@Nullable Object left, @Nullable Object right, @Nullable Db db) {
    Pair pair = Pair.of(left, right, db);
    if (pair.a instanceof Number x && pair.b instanceof Number y) {
      return isNobody(left, x) ? -1 : isNobody(right, y) ? 1 : Numbers.compare(x, y);
    }
    if (pair.a != null && pair.b != null && Inputs.typeOf(pair.a) != Inputs.typeOf(pair.b)) {
      throw VarveException.invalid(
          "cannot compare " + Coercion.describe(pair.a) + " with " + Coercion.describe(pair.b));
    }
    return Ordering.compare(pair.a, pair.b);
  }

  private record Pair(@Nullable Object a, @Nullable Object b) {
    static Pair of(@Nullable Object left, @Nullable Object right, @Nullable Db db) {
      if (!(left instanceof Operand one && right instanceof Operand two)) {
        return new Pair(like(left, plain(right), db), like(right, plain(left), db));
      }
      if (Ordering.same(one.raw, two.raw)) {
        return new Pair(plain(one), plain(one));
      }
      Object a = like(one, plain(two), null);
      return new Pair(a, like(two, a, null));
    }
  }

  /** Returns a side's value: in the type of another value, if it is an input and can be. */
  public static @Nullable Object like(
      @Nullable Object side, @Nullable Object other, @Nullable Db db) {
    Object value = plain(side);
    if (!(side instanceof Operand(Object raw, Object unused, boolean lookedUp))
        || raw == null
        || value == null
        || other == null) {
      return value;
    }
    if (raw instanceof List<?> slots
        && value instanceof List<?> values
        && other instanceof List<?> others) {
      List<@Nullable Object> typed = new ArrayList<>();
      for (int i = 0; i < slots.size(); i++) {
        Operand slot = new Operand(slots.get(i), values.get(i), lookedUp);
        typed.add(like(slot, i < others.size() ? others.get(i) : null, db));
      }
      return typed;
    }
    ValueType type = Inputs.typeOf(other);
    if (type == null || type == Inputs.typeOf(value)) {
      return value;
    }
    if (type == ValueType.LONG && Inputs.isName(raw) && (lookedUp || db != null)) {
      return db == null || (lookedUp && Inputs.isName(value)) ? Ids.NONE : resolved(db, raw, value);
    }
    if (raw instanceof Number number && type != ValueType.DOUBLE && type != ValueType.FLOAT) {
      return other instanceof Number same && Numbers.compare(number, same) == 0 ? same : number;
    }
    Object otherwise =
        value instanceof Number number && other instanceof Number
            ? Numbers.exactly(type, number)
            : value;
    return Objects.requireNonNullElse(
        Inputs.ifItFits(type, () -> Coercion.to(type, raw)), otherwise);
  }

  /**
   * A list that is no lookup ref stays a tuple, which another row may have. A pair that starts with
   * a name may be a faulty lookup ref, so it is refused.
   */
  private static Object resolved(Db db, Object name, Object value) {
    if (!(name instanceof List<?> list)
        || (list.size() == 2
            && (list.getFirst() instanceof Keyword || list.getFirst() instanceof String))) {
      return db.resolve(name);
    }
    return list.size() == 2
        ? Objects.requireNonNullElse(Inputs.ifItFits(ValueType.REF, () -> db.resolve(name)), value)
        : value;
  }

  /** A name with no entity is read as {@link Ids#NONE}, but is not that number. */
  private static boolean isNobody(@Nullable Object side, Number typed) {
    return side instanceof Operand operand && Inputs.isName(operand.raw) && typed.equals(Ids.NONE);
  }
}
