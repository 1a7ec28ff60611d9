package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Syntax;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Counted;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Operand;
import dev.varve.query.value.Term;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pairs a query's arguments with its {@code :in}, and makes the first rows from them. */
public final class Arguments {
  private static final int COPY_BYTES = 64;
  private static final long TYPED_BYTES = 32;

  private record Bound(Symbol name, Binding binding, Object value) {}

  /** Each way in which one argument binds, with a value for each of its terms. */
  private record Typed(List<Term> terms, List<Object[]> ways) {}

  private final Budget budget;
  private final Map<Symbol, Object> named;
  private final List<Bound> bindings;
  private final List<Typed> typed = new ArrayList<>();

  /** Takes one argument for each entry of {@code :in}. */
  public Arguments(Program query, List<@Nullable Object> values, Budget budget) {
    this(budget, new HashMap<>(), new ArrayList<>());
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

  private Arguments(Budget budget, Map<Symbol, Object> named, List<Bound> bindings) {
    this.budget = budget;
    this.named = named;
    this.bindings = bindings;
  }

  public static boolean isGround(Clause clause) {
    return clause instanceof Clause.Call call
        && call.function().name().equals("ground")
        && call.binding() != null
        && call.args().getFirst() instanceof Term.Constant constant
        && Nil.unwrap(constant.value()) != null;
  }

  public Map<Symbol, Object> named() {
    return named;
  }

  public boolean makeOneRow() {
    return bindings.stream().allMatch(bound -> bound.binding().isSingle());
  }

  /** Returns every value that each variable is given. */
  public Map<Term, List<Object>> values() {
    Map<Term, List<Object>> values = new HashMap<>();
    for (Bound bound : bindings) {
      // An empty collection gives no value, yet binds its variables.
      bound.binding().terms().stream()
          .filter(Term.Variable.class::isInstance)
          .forEach(term -> values.putIfAbsent(term, new ArrayList<>(1)));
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
                        Objects.requireNonNull(values.get(term)).add(part);
                      }
                    });
            return Unit.UNIT;
          });
    }
    return values;
  }

  /** Returns these with each value converted, once for each type in which a query needs it. */
  public Arguments converted(Context context, TypedQuery query) {
    Arguments converted = new Arguments(budget, named, bindings);
    for (Bound bound : bindings) {
      List<Term> terms = new ArrayList<>();
      List<List<TypedQuery.Copy>> copies = new ArrayList<>();
      // A slot for each term, so that a variable that comes twice is compared once it is typed.
      Binding apart =
          bound
              .binding()
              .renamed(term -> {
                copies.add(query.arguments().getOrDefault(term, List.of()));
                copies.getLast().forEach(copy -> terms.add(copy.variable()));
                return new Term.Variable(bound.name(), copies.size() - 1);
              });
      List<Object[]> ways = new ArrayList<>();
      Consumer<@Nullable Object[]> keep =
          written -> {
            Object[] way = new Object[terms.size()];
            int next = 0;
            for (int i = 0; i < written.length; i++) {
              for (TypedQuery.Copy copy : copies.get(i)) {
                way[next++] =
                    Counted.of(
                        copy.conversion().apply(context, Objects.requireNonNull(written[i])));
              }
            }
            budget.hold(TYPED_BYTES * Math.max(1, way.length));
            ways.add(way);
          };
      try {
        apart.bind(new Object[copies.size()], bound.value(), budget, keep);
      } catch (VarveException e) {
        throw Syntax.placed("the argument for " + bound.name(), e);
      }
      converted.typed.add(new Typed(terms, ways));
    }
    return converted;
  }

  Map<Term, Shape> shapes() {
    Map<Term, Shape> shapes = new HashMap<>();
    for (Typed each : typed) {
      for (int i = 0; i < each.terms().size(); i++) {
        Shape shape = Shape.NOTHING;
        for (Object[] way : each.ways()) {
          shape = shape.or(Shape.ofInput(way[i], budget));
        }
        shapes.merge(each.terms().get(i), shape, Shape::or);
      }
    }
    return shapes;
  }

  /** Writes a row for each combination of the arguments' typed values. */
  public void rows(int slots, Rows.Out out) {
    combine(new Object[slots], typed, out);
    out.flush();
  }

  private void combine(@Nullable Object[] row, List<Typed> left, Rows.Out out) {
    if (left.isEmpty()) {
      out.add(row);
      return;
    }
    List<Term> terms = left.getFirst().terms();
    for (Object[] way : left.getFirst().ways()) {
      budget.tick();
      @Nullable Object[] next = row.clone();
      if (fill(next, terms, way)) {
        combine(next, left.subList(1, left.size()), out);
      }
    }
  }

  /** Returns false if a variable that is given twice has two different values. */
  private static boolean fill(@Nullable Object[] row, List<Term> terms, Object[] values) {
    for (int i = 0; i < values.length; i++) {
      Object held = terms.get(i).in(row);
      if (!Rows.unify(row, terms.get(i), values[i]) && !Operand.sameInputs(held, values[i])) {
        return false;
      }
    }
    return true;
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
      bindings.add(new Bound(input.name(), input.binding(), Inputs.of(value)));
    } else if (Syntax.isSource(input.name()) && !(value instanceof Source)) {
      named.put(input.name(), tuples(value));
      return Unit.UNIT;
    }
    named.put(input.name(), value);
    return Unit.UNIT;
  }

  private static Source tuples(Object value) {
    if (!(Inputs.normal(value, 0) instanceof Collection<?> rows)
        || !rows.stream().allMatch(List.class::isInstance)) {
      throw VarveException.invalid("a source is a database or a list of tuples");
    }
    return new Source.Tuples(
        rows.stream().<List<?>>map(row -> (List<?>) Objects.requireNonNull(row)).toList());
  }
}
