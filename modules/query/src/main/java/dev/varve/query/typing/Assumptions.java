package dev.varve.query.typing;

import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Context;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * All that typing a query has read of one run's schemas and arguments. The typed query serves any
 * run that agrees on these. For one thread.
 */
final class Assumptions {
  /** A question about a run, and the answer that the typing rests on. It holds no argument. */
  record Assumption(Function<Arguments, ?> question, Object answer) {
    boolean holdsFor(Arguments run) {
      return answer.equals(question.apply(run));
    }
  }

  private final Arguments run;
  private final Map<List<Object>, Assumption> made = new LinkedHashMap<>();

  Assumptions(Arguments run) {
    this.run = run;
    ask(Arguments::kindsOfSources, "sources");
  }

  Context context() {
    return run.context();
  }

  /** Returns them in the order made, since a later question may rest on an earlier answer. */
  List<Assumption> all() {
    return List.copyOf(made.values());
  }

  /**
   * Returns the attributes that some inputs name, or none if they are not all given. The reader of
   * inputs refuses an unknown one.
   */
  List<Attribute> attributes(Symbol source, Type names) {
    return names.inputs().stream()
        .flatMap(input ->
            ask(other -> other.naming().attributes(source, other.values(input)), source, input)
                .stream())
        .toList();
  }

  /** Returns the type of the values of some attributes. */
  Type valuesOf(Symbol source, Type names) {
    if (names.isNone()) {
      return Type.NONE;
    }
    return names.inputs().isEmpty()
        ? ask(
            other -> valuesOf(other.context().facts(source).schema().attributes(), source, true),
            source)
        : valuesOf(attributes(source, names), source, false);
  }

  /**
   * Returns the id of the attribute that a constant names, which is none if it is created later.
   */
  Entity attribute(Symbol source, Object name) {
    return ask(other -> other.naming().entity(source, name, true, true), "id", source, name);
  }

  /** Tells whether a default takes a type, and so is just another of its values. */
  boolean fits(Input input, Type type) {
    Function<Arguments, Boolean> question =
        other -> {
          Conversion conversion = new Conversion(other.naming(), Use.DEFAULT, false, true);
          return other.values(input).stream()
              .allMatch(value -> {
                Object typed = Inputs.ifItFits(ValueType.REF, () -> conversion.to(type, value));
                // One that loses its point stays in the type, to be found if it is divided.
                return typed != null && !Conversion.losesPoint(value, typed);
              });
        };
    return !type.isNone() && ask(question, "fits", input, type);
  }

  boolean hasMaps(Input input) {
    return ask(
        other -> other.values(input).stream().anyMatch(Map.class::isInstance), "maps", input);
  }

  /** Returns the types of an input's numbers in arithmetic. */
  Set<ValueType> numbers(Input input) {
    return ask(
        other -> {
          Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);
          other
              .values(input)
              .forEach(value ->
                  kinds.add(value instanceof Number ? Inputs.typeOf(value) : ValueType.BIGDEC));
          return kinds;
        },
        "numbers",
        input);
  }

  private static Type valuesOf(List<Attribute> attributes, Symbol source, boolean ofAny) {
    return Type.union(attributes.stream().map(one -> Type.ofValues(one, source, ofAny)).toList());
  }

  @SuppressWarnings("unchecked") // Each key has one question.
  private <T> T ask(Function<Arguments, T> question, Object... key) {
    return (T)
        made.computeIfAbsent(List.of(key), unused -> new Assumption(question, question.apply(run)))
            .answer();
  }
}
