package dev.varve.query.typing;

import static dev.varve.query.typing.Equality.item;

import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Calculates with transactions. The types tell which values may be one, and only the row whether
 * one is: a transaction less a number is another, but less a transaction it is a count.
 */
public final class TxArithmetic {
  /** More transactions than any database has. Arithmetic may also lead to one before the first. */
  private static final double REACH = 0x1p44;

  static final Conversion ENTITY = (unused, value) -> entity(value);

  /** What the text of a query tells of the entities in some place. */
  enum Kind {
    NONE,
    /** A transaction, or what arithmetic has made of one. A number beside it is a t. */
    TRANSACTION,
    /** An entity that is no transaction. A number beside it is an id. */
    ATTRIBUTE,
    UNKNOWN,
    /** What arithmetic has made of an entity of unknown kind. */
    COMPUTED,
    /** An entity by some branches or callers, and perhaps a plain number by others. */
    ENTITY_OR_NUMBER,
    /** An entity of unknown kind, or else a value of another type, such as a large long. */
    ANY_VALUE;

    private boolean holdsTransaction(@Nullable Object value, Context context) {
      return switch (this) {
        case NONE, ATTRIBUTE -> false;
        case TRANSACTION, COMPUTED, ENTITY_OR_NUMBER -> isTransaction(value);
        case UNKNOWN -> value instanceof Long e && e > Ids.FIRST_TRANSACTION && isTransaction(e);
        case ANY_VALUE ->
            value instanceof Long e
                && e > Ids.FIRST_TRANSACTION
                && context.named().values().stream()
                    .anyMatch(
                        one -> one instanceof Source.Facts facts && Ids.t(e) <= facts.db().t());
      };
    }
  }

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
   * Refuses an input that is to be ordered against an entity of unknown kind, if it could be an id
   * as well as a t.
   */
  static Conversion unlessAmbiguous(String clause) {
    return (unused, value) -> {
      if (mayBeT(value) && Numbers.compare(Numbers.of(entity(value)), Ids.FIRST_TRANSACTION) > 0) {
        throw Syntax.placed(clause, ambiguous());
      }
      return value;
    };
  }

  static VarveException ambiguous() {
    return VarveException.invalid(
        "a number beside an entity may be an id or a transaction's number: call entid on the"
            + " number, or tx->t on the entity");
  }

  /**
   * Returns a function of numbers that refuses to guess whether a transaction's entity or its
   * number is meant, where that changes the result.
   *
   * @param meetsNumber whether the result has to equal a number that is no entity
   */
  static Builtin checked(Builtin function, List<Kind> kinds, boolean meetsNumber) {
    boolean tests = function.name().endsWith("?");
    return function.with(args -> {
      Object result = function.implementation().apply(args);
      if (!hasTransaction(args, kinds)) {
        return result;
      }
      List<@Nullable Object> numbers = args.values();
      numbers.replaceAll(TxArithmetic::number);
      Object ofNumbers = function.implementation().apply(args.with(numbers));
      if (tests
          ? !kinds.contains(Kind.TRANSACTION) && !Objects.equals(result, ofNumbers)
          : (meetsNumber ? result : number(result)) instanceof Number own
              && Numbers.compare(own, Numbers.of(ofNumbers)) != 0) {
        throw VarveException.invalid(
            "a transaction is an entity, not a number: find its number with tx->t first");
      }
      return tests ? ofNumbers : result;
    });
  }

  /**
   * Returns a comparison that fails if one side proves to be a transaction, and it matters whether
   * a number beside it is an id or a t.
   *
   * @param looksUp whether it takes a collection, a member and perhaps a default
   */
  static Builtin eitherWay(Builtin comparison, List<Kind> kinds, boolean orders, boolean looksUp) {
    return comparison.with(args -> {
      Object result = comparison.implementation().apply(args);
      if (!hasTransaction(args, kinds)) {
        return result;
      }
      List<@Nullable Object> sides = new ArrayList<>(args.held());
      for (int i = 0; i < kinds.size(); i++) {
        Object raw = sides.get(i) instanceof Operand input ? input.raw() : sides.get(i);
        boolean isCollection = looksUp && i == 0;
        if ((kinds.get(i) == Kind.NONE
                || kinds.get(i) == Kind.ENTITY_OR_NUMBER
                || (orders && kinds.get(i) == Kind.ANY_VALUE))
            && (isCollection
                ? Builtin.Arguments.itemsOf(raw).stream().anyMatch(TxArithmetic::mayBeT)
                : mayBeT(raw))) {
          sides.set(i, entities(Nil.wrap(args.value(i)), isCollection));
        }
      }
      if (!Objects.equals(result, comparison.implementation().apply(args.with(sides)))) {
        throw ambiguous();
      }
      return result;
    });
  }

  /** As {@link #eitherWay}, for one slot of tuples. */
  static Builtin eitherWayInTuples(Builtin comparison, int slot, int[] written) {
    Builtin byNumber = inTuples(comparison, slot, written);
    return comparison.with(args -> {
      Object result = comparison.implementation().apply(args);
      if (args.held().stream().anyMatch(side -> isTransaction(item(side, slot)))
          && !Objects.equals(result, byNumber.implementation().apply(args))) {
        throw ambiguous();
      }
      return result;
    });
  }

  private static boolean mayBeT(@Nullable Object value) {
    return value != null && !entity(value).equals(value);
  }

  private static boolean hasTransaction(Builtin.Arguments args, List<Kind> kinds) {
    for (int i = 0; i < kinds.size(); i++) {
      if (kinds.get(i).holdsTransaction(args.value(i), args.context())) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #entity}, or for each member or key of a collection. */
  static Object entities(Object value, boolean isCollection) {
    return each(value, isCollection, TxArithmetic::entity);
  }

  /** As {@link #entities}, but an id that was given as a name is no t. */
  static Object unlessNamed(Object value, Object written, boolean isCollection) {
    if (!isCollection) {
      return Inputs.isName(written) ? value : entity(value);
    }
    if (!(written instanceof Collection || written instanceof Map)
        || Builtin.Arguments.itemsOf(written).stream().noneMatch(Inputs::isName)) {
      return entities(value, true);
    }
    Set<@Nullable Object> given = new TreeSet<>(Ordering::compare);
    given.addAll(Builtin.Arguments.itemsOf(entities(written, true)));
    return each(value, true, one -> given.contains(entity(one)) ? entity(one) : one);
  }

  private static Object each(Object value, boolean isCollection, UnaryOperator<Object> reading) {
    if (isCollection && value instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> keyed = new TreeMap<>(Ordering::compare);
      map.forEach((key, item) -> keyed.put(key == null ? null : reading.apply(key), item));
      return keyed;
    }
    return isCollection && value instanceof Collection<?> items
        ? items.stream().filter(Objects::nonNull).map(reading).toList()
        : reading.apply(value);
  }

  /**
   * Returns a comparison of tuples that may have a transaction in one slot.
   *
   * @param written for each side, the place that has it as it was written, or else its own
   */
  static Builtin inTuples(Builtin comparison, int slot, int[] written) {
    return comparison.with(args -> {
      List<@Nullable Object> sides = new ArrayList<>(args.held());
      boolean besideOne = sides.stream().anyMatch(side -> isTransaction(item(side, slot)));
      for (int i = 0; besideOne && i < sides.size(); i++) {
        if (item(sides.get(i), slot) instanceof Number t
            && !(i < written.length && Inputs.isName(item(args.value(written[i]), slot)))) {
          List<@Nullable Object> tuple = new ArrayList<>(args.items(i));
          tuple.set(slot, entity(t));
          sides.set(i, tuple);
        }
      }
      return comparison.implementation().apply(args.with(sides));
    });
  }

  /**
   * Returns a search of a collection of tuples, in one slot of which a transaction may meet its t.
   * Each member is held against the key by itself.
   *
   * @param isInKey whether the key has the transaction, and not the members
   * @param kind of the side that has it. Unless that is a transaction by the text, the number might
   *     as well be an id
   * @param writtenKey the place that has the key as it was written, or else its own
   */
  static Builtin amongTuples(
      Builtin search, Equality call, int slot, boolean isInKey, Kind kind, int writtenKey) {
    return search.with(args -> {
      Object own = item(args.value(call.key()), slot);
      Builtin.Arguments byNumber =
          own == null
                  || isTransaction(own) != isInKey
                  || (!isInKey && Inputs.isName(item(args.value(writtenKey), slot)))
              ? null
              : call.respelled(
                  search, args, slot, other -> isInKey ? isTOf(other, own) : isTOf(own, other));
      if (byNumber != null && kind != Kind.TRANSACTION) {
        throw ambiguous();
      }
      return search.implementation().apply(byNumber == null ? args : byNumber);
    });
  }

  private static boolean isTOf(Object t, Object transaction) {
    return t instanceof Number && mayBeT(t) && Ordering.same(entity(t), transaction);
  }

  private static @Nullable Object number(@Nullable Object value) {
    return isTransaction(value)
        ? Numbers.SUBTRACT.apply(Numbers.of(value), Ids.FIRST_TRANSACTION)
        : value;
  }
}
