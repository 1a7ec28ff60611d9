package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Clause;
import dev.varve.query.builtin.FullText;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Numbers;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a function takes and makes. {@link Calls} knows those that compare values or pass them on.
 *
 * @param parameters of which the last stands for all further ones
 * @param result null for a number of the widest type among its operands
 */
record Signature(List<Parameter> parameters, @Nullable Type result) {
  private static final Type TEXT = Type.of(ValueType.STRING);
  private static final Type WHOLE = Type.of(ValueType.LONG);
  private static final Type NUMBER = Type.of(ValueType.BIGDEC);
  private static final Type KEYWORD = Type.of(ValueType.KEYWORD);
  private static final Type BOOLEAN = Type.of(ValueType.BOOLEAN);
  private static final Type LIST = Type.of(new Type.Many(Type.UNKNOWN, false));

  /**
   * One argument. A type of number stands for all of them, and an entity is of the call's source.
   *
   * @param takes the values that the function can take
   * @param reads what an input has to fit
   */
  record Parameter(Type takes, Type reads, Use use) {
    static final Parameter ANY = operand(Type.UNKNOWN);
    static final Parameter NUMBER = operand(Signature.NUMBER);
    static final Parameter WHOLE = operand(Signature.WHOLE);
    static final Parameter COLLECTION = operand(Type.COLLECTION);

    static Parameter operand(Type type) {
      return new Parameter(type, type, Use.OPERAND);
    }

    /** The function reads a stored text in that type itself. */
    static Parameter orItsText(Type type, Use use) {
      return new Parameter(type.or(TEXT), type, use);
    }

    static Parameter entity(@Nullable Symbol source, Type.Role role) {
      Type entity = Type.entity(source, role);
      return new Parameter(entity, entity, Use.MATCHED);
    }

    /**
     * Returns the test of a row's value. The function itself refuses nil, or gives it a meaning.
     */
    Predicate<Object> test() {
      Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);
      takes
          .shapes()
          .forEach(shape ->
              kinds.addAll(
                  Type.isNumber(shape)
                      ? Numbers.TYPES
                      : Stream.ofNullable(Type.kindOf(shape)).toList()));
      boolean collections = takes.shapes().contains(Type.Other.COLLECTION);
      return value ->
          kinds.contains(Inputs.typeOf(value))
              || value instanceof Nil
              || (collections && (value instanceof Collection || value instanceof Map));
    }
  }

  static Signature of(Clause.Call call, @Nullable Symbol source) {
    Parameter any = Parameter.ANY;
    Parameter text = Parameter.operand(TEXT);
    Parameter number = Parameter.NUMBER;
    Parameter whole = Parameter.WHOLE;
    Parameter entity = Parameter.entity(source, Type.Role.ANY);
    Parameter instant = Parameter.orItsText(Type.of(ValueType.INSTANT), Use.OPERAND);
    boolean isUnary = call.args().size() == 1;
    Parameter date = Parameter.orItsText(Type.of(ValueType.DATE), Use.OPERAND);
    Parameter day = isUnary ? date : instant;
    return switch (call.function().name()) {
      case "+", "-", "*", "/", "quot", "rem", "mod", "inc", "dec", "abs" -> makes(null, number);
      case "zero?", "pos?", "neg?" -> makes(BOOLEAN, number);
      case "even?", "odd?" -> makes(BOOLEAN, whole);
      case "long", "Math/round" -> makes(WHOLE, number);
      case "double", "Math/floor", "Math/ceil", "Math/sqrt", "Math/pow" ->
          makes(Type.of(ValueType.DOUBLE), number);
      case "bigdec" -> makes(NUMBER, Parameter.orItsText(NUMBER, Use.CHECKED));
      case "Long/parseLong", ".indexOf" -> makes(WHOLE, text);
      case "inst-ms" -> makes(WHOLE, instant);
      case "year", "quarter", "month", "day" -> makes(WHOLE, day, text);
      case "date" -> makes(Type.of(ValueType.DATE), day, text);
      case "days-between" -> makes(WHOLE, date);
      case "plus-days", "plus-months" -> makes(Type.of(ValueType.DATE), date, whole);
      case "round" -> makes(NUMBER, number, whole);
      case "compare" -> makes(WHOLE, any);
      case "str" -> makes(TEXT, any);
      case "subs" -> makes(TEXT, text, whole);
      case "clojure.string/lower-case",
          "clojure.string/upper-case",
          "clojure.string/trim",
          ".trim",
          ".replace",
          "re-pattern" ->
          makes(TEXT, text);
      case "clojure.string/starts-with?",
          "clojure.string/ends-with?",
          "clojure.string/includes?",
          "clojure.string/blank?",
          ".equalsIgnoreCase",
          ".matches",
          FullText.NAME ->
          makes(BOOLEAN, text);
      case "clojure.string/join" ->
          makes(TEXT, isUnary ? Parameter.COLLECTION : text, Parameter.COLLECTION);
      case "clojure.string/split" -> makes(Type.of(new Type.Many(TEXT, false)), text);
      case "re-find", "re-matches" -> makes(TEXT.or(Type.of(new Type.Many(TEXT, false))), text);
      case "name" -> makes(TEXT, Parameter.operand(TEXT.or(KEYWORD)));
      case "namespace" -> makes(TEXT, Parameter.orItsText(KEYWORD, Use.CHECKED));
      case "keyword" -> makes(KEYWORD, isUnary ? Parameter.orItsText(KEYWORD, Use.CHECKED) : text);
      case "count" -> makes(WHOLE, Parameter.operand(TEXT.or(Type.COLLECTION)));
      case "empty?" -> makes(BOOLEAN, Parameter.operand(TEXT.or(Type.COLLECTION)));
      case "first", "second", "last", "contains?", "get" ->
          makes(BOOLEAN, Parameter.COLLECTION, any);
      case "nth" -> makes(BOOLEAN, Parameter.operand(LIST), whole);
      case "range" -> makes(WHOLE, whole);
      case "t->tx" -> makes(Type.entity(source, Type.Role.TRANSACTION), whole);
      case "tx->t" -> makes(WHOLE, Parameter.operand(WHOLE.or(entity.takes())));
      case "entid" -> {
        Type attribute = Type.union(List.of(KEYWORD, TEXT, entity.takes()));
        Type names =
            Type.union(
                List.of(
                    entity.takes(),
                    WHOLE,
                    KEYWORD,
                    TEXT,
                    Type.tuple(List.of(attribute, Type.UNKNOWN))));
        yield makes(entity.takes(), any, new Parameter(names, entity.takes(), Use.CHECKED));
      }
      case "ident" -> makes(KEYWORD, any, entity);
      case "missing?", "get-some" ->
          makes(BOOLEAN, any, entity, Parameter.entity(source, Type.Role.ATTRIBUTE));
      case "get-else" ->
          makes(BOOLEAN, any, entity, Parameter.entity(source, Type.Role.ATTRIBUTE), any);
      default -> makes(BOOLEAN, any);
    };
  }

  Parameter at(int place) {
    return parameters.get(Math.min(place, parameters.size() - 1));
  }

  private static Signature makes(@Nullable Type result, Parameter... parameters) {
    return new Signature(List.of(parameters), result);
  }
}
