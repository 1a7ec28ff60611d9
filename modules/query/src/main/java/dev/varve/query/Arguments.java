package dev.varve.query;

import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ValueCodec;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int COPY_BYTES = 64;

  private record Bound(Symbol name, Binding binding, Given value) {}

  private final Budget budget;
  private final Map<Symbol, Object> named = new HashMap<>();
  private final List<Bound> bindings = new ArrayList<>();

  /** Takes one argument for each entry of {@code :in}. */
  Arguments(Program query, List<@Nullable Object> values, Budget budget) {
    this.budget = budget;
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
    BitSet slots = new BitSet();
    for (Bound bound : bindings) {
      if (counted.test(bound.binding())) {
        slots.or(Term.slots(bound.binding().terms()));
      }
    }
    return slots;
  }

  /** Returns every value that each variable is given. */
  Map<Term, List<Given>> values() {
    Map<Term, List<Given>> values = new HashMap<>();
    for (Bound bound : bindings) {
      Syntax.at(
          "the argument for " + bound.name(),
          () -> {
            bound
                .binding()
                .check(
                    bound.value(),
                    budget,
                    (term, part) -> {
                      if (term instanceof Term.Variable) {
                        values.computeIfAbsent(term, _ -> new ArrayList<>(1)).add((Given) part);
                      }
                    });
            return Unit.UNIT;
          });
    }
    return values;
  }

  /** Writes a row for each combination of the arguments' values. */
  void rows(int slots, Rows.Out out) {
    List<Binding> forms = new ArrayList<>(bindings.size());
    List<Given> values = new ArrayList<>(bindings.size());
    for (Bound bound : bindings) {
      forms.add(bound.binding());
      values.add(bound.value());
    }
    Binding.bindEach(forms, values, new Object[slots], budget, out::add);
    out.flush();
  }

  /**
   * Counts the copies that are made of an argument, a part at a time, since parts may be shared
   * many times over.
   */
  private void holdCopies(@Nullable Object value, int depth) {
    Iterable<?> parts =
        value instanceof Map<?, ?> map
            ? List.of(map.keySet(), map.values())
            : value instanceof Object[] items
                ? Arrays.asList(items)
                : value instanceof Collection<?> items ? items : List.of();
    budget.hold(COPY_BYTES);
    if (depth <= ValueCodec.MAX_DEPTH) {
      for (Object part : parts) {
        holdCopies(part, depth + 1);
      }
    }
  }

  private Unit add(Program.Input input, @Nullable Object value) {
    if (value == null) {
      throw VarveException.invalid("it is null");
    }
    holdCopies(value, 0);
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
