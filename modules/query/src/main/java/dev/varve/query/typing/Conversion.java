package dev.varve.query.typing;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Ordering;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one value that a caller wrote in one type, or throws an invalid error that says why not.
 */
final class Conversion {
  /** Beside any attribute, most texts could be these too, and are not taken for them. */
  private static final Set<ValueType> WORDS =
      EnumSet.of(ValueType.KEYWORD, ValueType.SYMBOL, ValueType.URI, ValueType.BYTES);

  /** The cause of a refusal that stands even where a misfit is passed over. */
  private static final class Unclear extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Naming naming;
  private final Use use;
  private final boolean laterNames;
  private final boolean inArithmetic;

  /**
   * Takes how the value is used.
   *
   * @param laterNames whether the names given since the basis count. They must not where a misfit
   *     is no error, or giving a name would change a past answer
   */
  Conversion(Naming naming, Use use, boolean laterNames, boolean inArithmetic) {
    this.naming = naming;
    this.use = use;
    this.laterNames = laterNames;
    this.inArithmetic = inArithmetic;
  }

  Object to(Type type, Object value) {
    return to(type, value, false);
  }

  private Object to(Type type, Object value, boolean inTuple) {
    if (type.shapes().size() == 1) {
      return to(type.shapes().iterator().next(), type, value, inTuple);
    }
    Type known = choices(type.known(), value);
    List<Object> readings = new ArrayList<>(2);
    List<String> fitting = new ArrayList<>(2);
    VarveException misfit = null;
    for (Type.Shape shape : known.shapes()) {
      try {
        Object reading = to(shape, known, value, inTuple);
        if (readings.stream().noneMatch(other -> Ordering.same(other, reading))) {
          readings.add(reading);
          fitting.add(Type.label(shape));
        }
      } catch (VarveException e) {
        if (!Inputs.isMisfit(e, Type.kindOf(shape)) || isUnclear(e)) {
          throw e;
        }
        misfit = e;
      }
    }
    if (readings.stream().anyMatch(Conversion::isFound)) {
      readings.removeIf(reading -> reading instanceof Entity entity && !entity.exists());
    }
    if (readings.size() > 1 && use.compareTo(Use.OPERAND) < 0) {
      throw readings.stream().allMatch(Entity.class::isInstance)
          ? unclear(describe(value) + " names two entities: pass it twice")
          : unclear(
              "%s could be %s: give it one attribute, or say which with a function such as %s"
                  .formatted(
                      describe(value),
                      String.join(" or ", fitting),
                      value instanceof Number ? "long or bigdec" : "str, keyword or date"));
    }
    if (!readings.isEmpty() || known.isNone()) {
      return readings.isEmpty() || readings.contains(value) ? value : readings.getFirst();
    }
    throw known.shapes().stream().map(Type::kindOf).distinct().count() == 1
        ? Objects.requireNonNull(misfit)
        : VarveException.invalid(describe(value) + " is not " + known.label());
  }

  static boolean isFound(Object value) {
    return value instanceof Entity entity && entity.exists();
  }

  /** Returns the shapes of a mixed type that a value's own form leaves open. */
  private Type choices(Type type, Object value) {
    Type left = type;
    Type values = type.only(shape -> !(shape instanceof Type.Ref));
    if (type.has(ValueType.REF) && !values.isNone() && use.compareTo(Use.OPERAND) < 0) {
      Symbol source = type.all(Type.Ref.class).getFirst().source();
      boolean isIdent =
          (value instanceof Keyword || value instanceof String)
              && Inputs.ifItFits(ValueType.REF, () -> naming.entity(source, value, false, false))
                  instanceof Entity named
              && named.exists();
      if (use != Use.ORDERED && (isIdent || Numbers.isWhole(value))) {
        throw unclear(
            "%s could be an entity or another value here: say which, with (entid $ …) or (%s …)"
                .formatted(describe(value), isIdent ? "keyword" : "long"));
      }
      boolean isEntity =
          value instanceof Entity
              || (value instanceof List<?> pair && pair.size() == 2 && isName(pair.getFirst()));
      left = isEntity ? type.only(Type.Ref.class::isInstance) : values;
    }
    return value instanceof String && left.has(ValueType.STRING)
        ? left.only(shape ->
            !(shape instanceof Type.Plain(ValueType kind, boolean ofAny)
                    && ofAny
                    && WORDS.contains(kind))
                || (kind == ValueType.KEYWORD && isName(value)))
        : left;
  }

  private static boolean isName(@Nullable Object value) {
    return value instanceof Keyword
        || (value instanceof String text && (text.startsWith(":") || text.contains("/")));
  }

  private static VarveException unclear(String message) {
    return new VarveException(ErrorCode.INVALID, message, new Unclear());
  }

  /** Tells whether a value was refused for fitting several types, and not for fitting none. */
  static boolean isUnclear(VarveException refusal) {
    return refusal.getCause() instanceof Unclear;
  }

  private Object to(Type.Shape shape, Type among, Object value, boolean inTuple) {
    ValueType kind = Type.kindOf(shape);
    if (shape == Type.Other.COLLECTION && !(value instanceof Collection || value instanceof Map)) {
      throw VarveException.invalid(describe(value) + " is not a collection");
    }
    if (kind != null && value instanceof Nil) {
      throw VarveException.invalid("nil is not " + Type.label(shape) + ": test for it with nil?");
    }
    if (kind == null || kind == ValueType.TUPLE) {
      return kind == null ? value : tuple(shape, value);
    }
    if (shape instanceof Type.Ref ref) {
      return entity(ref, value, inTuple);
    }
    if (shape instanceof Type.Computed && among.numbers().size() > 1) {
      return number(ValueType.BIGDEC, among, value);
    }
    return Type.isNumber(shape) ? number(kind, among, value) : Coercion.to(kind, value);
  }

  private Object number(ValueType kind, Type among, Object value) {
    if (!(value instanceof Number || value instanceof String)) {
      throw notANumber(kind, value);
    }
    Number number =
        value instanceof Number given
            ? given
            : (Number)
                Inputs.ifItFits(ValueType.BIGDEC, () -> Coercion.to(ValueType.BIGDEC, value));
    if (number == null) {
      throw notANumber(kind, value);
    }
    boolean isSole = among.shapes().size() == 1 || among.numbers().size() == 1;
    // A float is the nearest to what was written, so it would equal few numbers by value.
    if (use.isExact() || (isSole && kind == ValueType.FLOAT)) {
      Number typed = (Number) Coercion.to(kind, Inputs.byValue(kind, number));
      return !use.isExact() && inArithmetic && Numbers.compare(typed, number) == 0 ? number : typed;
    }
    if (use == Use.OPERAND
        && kind == ValueType.LONG
        && !(Numbers.exactly(kind, number) instanceof Long)) {
      throw VarveException.invalid(describe(value) + " is not a whole number");
    }
    // A comparison goes by value, which is slow between a double and any other number.
    boolean converts =
        (value instanceof String text && !text.contains("."))
            || kind == ValueType.DOUBLE
            || Numbers.isFloating(number);
    return isSole && converts && !inArithmetic ? Numbers.exactly(kind, number) : number;
  }

  /** Tells whether a number that was written with a point has become a whole one. */
  static boolean losesPoint(Object written, Object typed) {
    return Numbers.isWhole(typed)
        && (written instanceof String text ? text.contains(".") : !Numbers.isWhole(written));
  }

  private VarveException notANumber(ValueType kind, Object value) {
    return VarveException.invalid(
        describe(value)
            + (use == Use.OPERAND ? " is not a number" : " is not of type " + kind.label()));
  }

  private Object entity(Type.Ref ref, Object value, boolean inTuple) {
    if (value instanceof Entity) {
      return value;
    }
    Object name = Inputs.byValue(ValueType.LONG, value);
    if (name instanceof Number number && ref.role() == Type.Role.TRANSACTION) {
      long t = (Long) Coercion.to(ValueType.LONG, number);
      if (use.isExact() && !Ids.isTransaction(t)) {
        throw VarveException.invalid(
            t + " is not a transaction's entity: find that from its number with t->tx");
      }
      return Entity.transaction(t);
    }
    if (name instanceof Number number
        && use == Use.ORDERED
        && ref.role() == Type.Role.ANY
        && !inTuple
        && Numbers.sign(number) != 0) {
      throw unclear(
          number
              + " could be an id or a transaction's number: make it an entity with entid or t->tx");
    }
    boolean isAttribute =
        ref.role() == Type.Role.ATTRIBUTE && (use.isExact() || !(name instanceof Number));
    Entity entity = naming.entity(ref.source(), name, isAttribute, laterNames);
    if (ref.role() == Type.Role.TRANSACTION
        && !(name instanceof List)
        && entity.exists()
        && !Ids.isTransaction(entity.id())) {
      throw VarveException.invalid(describe(value) + " is not a transaction");
    }
    return entity;
  }

  private Object tuple(Type.Shape shape, Object value) {
    if (!(value instanceof List<?> slots)) {
      throw VarveException.invalid(
          describe(value)
              + " is not a tuple"
              + (value instanceof Set ? ", since a set has no order" : ""));
    }
    int length = Type.inside(shape).size();
    boolean fits =
        shape instanceof Type.Many many
            ? !many.stored() || Type.canBeStored(slots.size())
            : slots.size() == length;
    if (!fits && use != Use.ORDERED) {
      throw VarveException.invalid(
          "%s is not a tuple of %s values"
              .formatted(describe(value), shape instanceof Type.Many ? "2 to 8" : length));
    }
    List<@Nullable Object> typed = new ArrayList<>(slots.size());
    for (Object slot : slots) {
      Type type =
          shape instanceof Type.Many || typed.size() < length
              ? Type.inside(shape).get(Math.min(typed.size(), length - 1))
              : Type.UNKNOWN;
      typed.add(slot == null ? null : to(type, slot, true));
    }
    return Collections.<@Nullable Object>unmodifiableList(typed);
  }

  static String describe(Object value) {
    return value instanceof Nil ? "nil" : Coercion.describe(value);
  }
}
