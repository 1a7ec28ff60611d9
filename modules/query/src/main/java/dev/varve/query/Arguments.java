package dev.varve.query;

import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pairs a query's arguments with its {@code :in}, and makes the first rows from them. */
final class Arguments {
  private record Bound(Symbol name, Binding binding, Given value) {}

  private final Map<Symbol, Object> named = new HashMap<>();
  private final List<Bound> bindings = new ArrayList<>();

  /** Takes one argument for each entry of {@code :in}. */
  Arguments(Program query, List<@Nullable Object> values) {
    for (int i = 0; i < values.size(); i++) {
      Program.Input input = query.inputs().get(i);
      Object value = values.get(i);
      Syntax.at("the argument for " + input.name(), () -> add(input, value));
    }
    // A constant that is grounded at the top is as good as an argument, and is typed like one.
    for (Clause clause : query.body().clauses()) {
      if (clause instanceof Clause.Call call && isGround(call)) {
        bindings.add(
            new Bound(
                new Symbol(call.text()),
                Objects.requireNonNull(call.binding()),
                ((Term.Constant) call.args().getFirst()).value()));
      }
    }
  }

  static boolean isGround(Clause clause) {
    return clause instanceof Clause.Call call
        && call.function().name().equals("ground")
        && call.binding() != null
        && call.args().getFirst() instanceof Term.Constant constant
        && Given.plain(constant.value()) != null;
  }

  Map<Symbol, Object> named() {
    return named;
  }

  /** Returns the variables that are bound in the first rows. */
  BitSet bound(Predicate<Binding> counted) {
    return Term.slots(
        bindings.stream()
            .map(Bound::binding)
            .filter(counted)
            .flatMap(binding -> binding.terms().stream())
            .toList());
  }

  /** Returns every value that each variable is given. */
  Map<Term, List<Given>> values(int slots) {
    Map<Term, List<Given>> values = new HashMap<>();
    for (Bound bound : bindings) {
      List<Term> terms = bound.binding().terms();
      Syntax.at(
          "the argument for " + bound.name(),
          () -> {
            bound
                .binding()
                .bind(
                    new Object[slots],
                    bound.value(),
                    row -> {
                      for (Term term : terms) {
                        if (term.in(row) instanceof Given given) {
                          values.computeIfAbsent(term, _ -> new ArrayList<>()).add(given);
                        }
                      }
                    });
            return Unit.UNIT;
          });
    }
    return values;
  }

  /** Writes a row for each combination of the arguments' values. */
  void rows(int slots, Rows.Out out) {
    combine(0, new Object[slots], out);
    out.flush();
  }

  private void combine(int from, @Nullable Object[] row, Rows.Out out) {
    if (from == bindings.size()) {
      out.add(row);
    } else {
      bindings
          .get(from)
          .binding()
          .bind(row, bindings.get(from).value(), next -> combine(from + 1, next, out));
    }
  }

  private Unit add(Program.Input input, @Nullable Object value) {
    if (value == null) {
      throw VarveException.invalid("it is null");
    }
    if (input.binding() != null) {
      bindings.add(new Bound(input.name(), input.binding(), Given.of(value)));
    } else if (Syntax.isSource(input.name()) && !(value instanceof Source)) {
      named.put(input.name(), tuples(value));
      return Unit.UNIT;
    }
    named.put(input.name(), value);
    return Unit.UNIT;
  }

  private static Source tuples(Object value) {
    if (!(Given.normal(value, 0) instanceof Collection<?> rows)
        || !rows.stream().allMatch(List.class::isInstance)) {
      throw VarveException.invalid("a source is a database or a list of tuples");
    }
    return new Source.Tuples(
        rows.stream().<List<?>>map(row -> (List<?>) Objects.requireNonNull(row)).toList());
  }
}
