package dev.varve.query.typing;

import dev.varve.db.Db;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Builtin;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calculates with transactions. The types tell which values may be one, and only the row whether
 * one is: a transaction less a number is another, but less a transaction it is a count.
 */
public final class TxArithmetic {
  /** More transactions than any database has. Arithmetic may also lead to one before the first. */
  private static final double REACH = 0x1p44;

  static final Conversion ENTITY = (unused, value) -> entity(value);

  private TxArithmetic() {}

  public static boolean isTransaction(@Nullable Object value) {
    return value instanceof Number id && Math.abs(id.doubleValue() - Ids.FIRST_TRANSACTION) < REACH;
  }

  /** Reads a number as a transaction's, even one that lies between two or before the first. */
  static Object entity(Object value) {
    Object number =
        value instanceof String
            ? Inputs.ifItFits(ValueType.BIGDEC, () -> Coercion.to(ValueType.BIGDEC, value))
            : value;
    return number instanceof Number t
            && t.doubleValue() < Ids.FIRST_TRANSACTION
            && !isTransaction(t)
        ? Numbers.ADD.apply(
            Numbers.exactly(ValueType.LONG, t) instanceof Long whole ? whole : Numbers.decimal(t),
            Ids.FIRST_TRANSACTION)
        : value;
  }

  /**
   * Returns a function of numbers that refuses to guess whether a transaction's entity or its
   * number is meant, where that changes the result.
   *
   * @param places the arguments that may be transactions
   * @param meetsNumber whether the result has to equal a number that is no transaction
   */
  static Builtin checked(Builtin function, BitSet places, boolean meetsNumber) {
    boolean tests = function.name().endsWith("?");
    return function.with(args -> {
      Object result = function.implementation().apply(args);
      if (places.stream().noneMatch(i -> isTransaction(args.value(i)))) {
        return result;
      }
      List<@Nullable Object> numbers = args.values();
      numbers.replaceAll(TxArithmetic::number);
      Object ofNumbers = function.implementation().apply(args.with(numbers));
      if ((meetsNumber ? result : number(result)) instanceof Number own
          && Numbers.compare(own, Numbers.of(ofNumbers)) != 0) {
        throw VarveException.invalid(
            "a transaction is an entity, not a number: find its number with tx->t first");
      }
      return tests ? ofNumbers : result;
    });
  }

  /**
   * Returns a comparison in which the numbers beside an entity that proves to be a transaction are
   * those of transactions.
   *
   * @param entities the arguments that may be entities of any kind
   * @param facts those of them that may also be the value of any attribute, and so a large long
   * @param looksUp whether it takes a collection, a member and perhaps a default
   */
  static Builtin ofUnknownKind(
      Builtin comparison, BitSet entities, BitSet facts, boolean orders, boolean looksUp) {
    return comparison.with(args -> {
      Db db = args.db();
      Object transaction = null;
      for (int i = entities.nextSetBit(0); db != null && i >= 0; i = entities.nextSetBit(i + 1)) {
        if (facts.get(i)
            ? args.value(i) instanceof Long e && Ids.isTransaction(e) && Ids.t(e) <= db.t()
            : isTransaction(args.value(i))) {
          transaction = args.value(i);
        }
      }
      if (db == null || transaction == null) {
        return comparison.implementation().apply(args);
      }
      List<@Nullable Object> sides = new ArrayList<>(args.held());
      for (int i = entities.nextClearBit(0);
          i < (looksUp ? 2 : sides.size());
          i = entities.nextClearBit(i + 1)) {
        Object value = Nil.wrap(args.value(i));
        // The id of a record is meant as such, as in paging by id.
        boolean isEntity =
            (sides.get(i) instanceof Operand given
                    && Inputs.isName(given.raw())
                    && value instanceof Long)
                || (orders && value instanceof Long id && Ids.isOrdinary(id) && boundsIds(db, id));
        Object read = isEntity ? value : entities(value, looksUp && i == 0);
        if (!read.equals(value)) {
          sides.set(i, read);
        }
      }
      Object result = comparison.implementation().apply(args.with(sides));
      if (!orders
          && !Objects.equals(result, comparison.implementation().apply(args))
          && number(transaction) instanceof Long t
          && isOnlyAnId(db, t)) {
        return comparison.implementation().apply(args);
      }
      return result;
    });
  }

  /**
   * Past the basis, a number that is neither a record's id nor the next could be meant either way.
   */
  private static boolean boundsIds(Db db, long bound) {
    if (isOnlyAnId(db, bound) || (bound - 1 > db.t() && isOnlyAnId(db, bound - 1))) {
      return true;
    }
    if (bound > db.t()) {
      throw ambiguous(bound);
    }
    return false;
  }

  private static VarveException ambiguous(long number) {
    return VarveException.invalid(
        number
            + " may be a transaction's number or an entity's id: call tx->t on the other side, or entid on this one");
  }

  /** Tells whether some entity has had an id. It refuses one that is a transaction's number too. */
  private static boolean isOnlyAnId(Db db, long id) {
    boolean isId = db.history(Scan.entity(id, Scan.ANY), -1).hasNext();
    if (isId && id <= db.t()) {
      throw ambiguous(id);
    }
    return isId;
  }

  /** As {@link #entity}, or for each member or key of a collection. */
  static Object entities(Object value, boolean isCollection) {
    if (isCollection && value instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> keyed = new TreeMap<>(Ordering::compare);
      map.forEach((key, item) -> keyed.put(key == null ? null : entity(key), item));
      return keyed;
    }
    return isCollection && value instanceof Collection<?> items
        ? items.stream().filter(Objects::nonNull).map(TxArithmetic::entity).toList()
        : entity(value);
  }

  /** Returns a comparison of tuples that may have a transaction in one slot. */
  static Builtin inTuples(Builtin comparison, int slot) {
    Function<@Nullable Object, @Nullable Object> item =
        side -> side instanceof List<?> tuple && tuple.size() > slot ? tuple.get(slot) : null;
    return comparison.with(args -> {
      List<@Nullable Object> sides = new ArrayList<>(args.held());
      boolean besideOne = sides.stream().anyMatch(side -> isTransaction(item.apply(side)));
      for (int i = 0; besideOne && i < sides.size(); i++) {
        if (item.apply(sides.get(i)) instanceof Number t) {
          List<@Nullable Object> tuple = new ArrayList<>(args.items(i));
          tuple.set(slot, entity(t));
          sides.set(i, tuple);
        }
      }
      return comparison.implementation().apply(args.with(sides));
    });
  }

  private static @Nullable Object number(@Nullable Object value) {
    return isTransaction(value)
        ? Numbers.SUBTRACT.apply(Numbers.of(value), Ids.FIRST_TRANSACTION)
        : value;
  }
}
