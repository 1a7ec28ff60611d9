package dev.varve.query.builtin;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Context;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import dev.varve.query.value.Type;
import java.util.Objects;

/**
 * Gives a value the type that some place needs. A value that has no such reading, as a name with no
 * entity, is left as it is, and so matches nothing there.
 */
public interface Conversion {
  Conversion NONE = (unused, value) -> value;

  /** What the function of a clause that only converts is called. */
  String FUNCTION = "convert";

  Object apply(Context context, Object value);

  default Builtin asFunction() {
    return new Builtin(
        FUNCTION, 1, 1, false, args -> apply(args.context(), Nil.wrap(args.value(0))));
  }

  default Conversion then(Conversion next) {
    return (context, value) -> next.apply(context, apply(context, value));
  }

  /** Returns the same, but for leaving a value as it is where this refuses it. */
  default Conversion orAsItIs(ValueType type) {
    return (context, value) ->
        Objects.requireNonNullElse(Inputs.ifItFits(type, () -> apply(context, value)), value);
  }

  /**
   * Reads an input in a type.
   *
   * @param mustFit whether one that does not is an error. Only then do names given since the basis
   *     count, so that giving a name changes no past answer
   */
  static Conversion to(Type type, boolean mustFit) {
    Conversion strict = (context, value) -> read(context, type, value, mustFit);
    Conversion reading =
        mustFit
            ? strict
            : strict.orAsItIs(Objects.requireNonNullElse(type.valueType(), ValueType.BIGDEC));
    return type.isTransaction()
        ? (context, value) -> reading.apply(context, unlessNumberOfTransaction(value))
        : reading;
  }

  /** In a data pattern, a transaction's number could as well be another entity's id. */
  private static Object unlessNumberOfTransaction(Object value) {
    if (value instanceof Number number
        && Numbers.exactly(ValueType.LONG, number) instanceof Long t
        && !transaction(t).equals(t)) {
      throw VarveException.invalid(
          t + " is not a transaction's entity: find that from its number with t->tx");
    }
    return value;
  }

  /** As {@link #to(Type, boolean)}, for a value of an attribute. */
  static Conversion to(Symbol source, Attribute attribute, boolean mustFit) {
    Conversion strict =
        (context, value) ->
            Objects.requireNonNullElse(
                context.names(source, mustFit).coerce(attribute, Inputs.byValue(attribute, value)),
                value);
    return mustFit ? strict : strict.orAsItIs(attribute.type());
  }

  /** A computed number is never rounded, as a given one is for a double. */
  static Conversion exactly(ValueType type) {
    return (unused, value) ->
        value instanceof Number number ? Numbers.exactly(type, number) : value;
  }

  /** Throws an invalid error if the value does not fit. */
  static Object read(Context context, Type type, Object value, boolean laterNames) {
    ValueType wanted = Objects.requireNonNullElse(type.valueType(), ValueType.BIGDEC);
    if (type.isTransaction() && transaction(value) instanceof Long tx && Ids.isTransaction(tx)) {
      return tx;
    }
    if (type instanceof Type.Computed && type.isNumber()) {
      Number number =
          value instanceof Number given ? given : (Number) Coercion.to(ValueType.BIGDEC, value);
      return type.valueType() == null ? Numbers.decimal(number) : Numbers.exactly(wanted, number);
    }
    if (type instanceof Type.AttributeName(Symbol source) && !(value instanceof Long)) {
      Attribute attribute = context.names(source, laterNames).attribute(value);
      return attribute == null ? value : (Object) (long) attribute.id();
    }
    if (type instanceof Type.Stored stored && stored.source() != null) {
      long e = context.names(stored.source(), laterNames).resolve(Inputs.byValue(wanted, value));
      return e == Ids.NONE ? value : (Object) e;
    }
    return Coercion.to(wanted, Inputs.byValue(wanted, value));
  }

  /** Reads a transaction's number as its entity, and leaves such an entity as it is. */
  static Object transaction(Object value) {
    return value instanceof Number number
            && Numbers.exactly(ValueType.LONG, number) instanceof Long t
            && t >= 0
        ? (Object) (Ids.isPossible(t) ? Ids.transaction(t) : t)
        : value;
  }
}
