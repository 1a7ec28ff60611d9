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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pairs a query's arguments with its {@code :in}, and makes the first rows from them. */
final class Arguments {
  private static final int COPY_BYTES = 64;
  private static final long TYPED_BYTES = 32;

  private record Bound(Symbol name, Binding binding, Given value) {}

  /** Each way in which one argument binds, with a value for each of its terms. */
  private record Typed(List<Term> terms, List<@Nullable Object[]> ways) {}

  private final Budget budget;
  private final Map<Symbol, Object> named = new HashMap<>();
  private final List<Bound> bindings = new ArrayList<>();
  private final List<Typed> typed = new ArrayList<>();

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
  BitSet bound() {
    BitSet slots = new BitSet();
    bindings.forEach(bound -> slots.or(Term.slots(bound.binding().terms())));
    return slots;
  }

  boolean makeOneRow() {
    return bindings.stream().allMatch(bound -> bound.binding().isSingle());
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

  /** Finds what each value means in the query's body. */
  void type(TypeGraph graph, Body body) {
    for (Bound bound : bindings) {
      List<Term> terms = bound.binding().terms();
      List<TypeGraph.Node> nodes = terms.stream().map(term -> graph.node(body, term)).toList();
      // A slot for each term, so that a variable that comes twice is compared once it is typed.
      int[] slots = {0};
      Binding apart = bound.binding().renamed(_ -> new Term.Variable(bound.name(), slots[0]++));
      List<@Nullable Object[]> ways = new ArrayList<>();
      Consumer<@Nullable Object[]> keep =
          way -> {
            for (int i = 0; i < way.length; i++) {
              way[i] =
                  Typing.of(
                      graph, nodes.get(i), (Given) Objects.requireNonNull(way[i]), false, budget);
            }
            budget.hold(TYPED_BYTES * way.length);
            ways.add(way);
          };
      Syntax.at(
          "the argument for " + bound.name(),
          () -> {
            apart.bind(new Object[terms.size()], bound.value(), budget, (_, part) -> part, keep);
            return typed.add(new Typed(terms, ways));
          });
    }
  }

  /** Writes a row for each combination of the arguments' typed values. */
  void rows(int slots, Rows.Out out) {
    combine(new Object[slots], typed, out);
    out.flush();
  }

  private void combine(@Nullable Object[] row, List<Typed> left, Rows.Out out) {
    if (left.isEmpty()) {
      out.add(row);
      return;
    }
    List<Term> terms = left.getFirst().terms();
    for (@Nullable Object[] way : left.getFirst().ways()) {
      budget.tick();
      @Nullable Object[] next = row.clone();
      if (IntStream.range(0, way.length)
          .allMatch(i -> Rows.unify(next, terms.get(i), Objects.requireNonNull(way[i])))) {
        combine(next, left.subList(1, left.size()), out);
      }
    }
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
