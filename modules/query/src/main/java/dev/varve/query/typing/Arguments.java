package dev.varve.query.typing;

import dev.varve.model.Coercion;
import dev.varve.model.Symbol;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Bodies;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.query.ast.Syntax;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Counted;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Nil;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run's arguments. It pairs them with {@code :in}, converts them and the query's other inputs,
 * and makes the first rows. For one thread.
 */
public final class Arguments {
  private static final int COPY_BYTES = 64;
  private static final long WAY_BYTES = 32;

  /** An argument, with each way in which it binds: a list of a value for each of its terms. */
  private record Bound(@Nullable Symbol name, Binding binding, List<Object> ways) {}

  /** The same, converted. */
  private record Typed(List<Term> terms, List<Object[]> ways) {}

  private final Budget budget;
  private final Map<Symbol, Object> named = new HashMap<>();
  private final Context context;
  private final List<Bound> bindings = new ArrayList<>();
  private final List<Typed> typed = new ArrayList<>();
  private final Map<Input, List<Object>> values = new HashMap<>();
  private final Naming naming;
  private final Reader reader = new Reader(this);

  /** Takes one argument for each entry of {@code :in}. */
  public Arguments(Program query, List<@Nullable Object> given, Budget budget) {
    this.budget = budget;
    this.context = new Context(named, budget, Steering.NONE, Bodies.NONE);
    this.naming = new Naming(context);
    for (int i = 0; i < given.size(); i++) {
      Program.Input input = query.inputs().get(i);
      try {
        add(input, given.get(i));
      } catch (VarveException e) {
        throw Syntax.placed("the argument for " + input.name(), e);
      }
    }
    // A constant that is grounded at the top is as good as an argument, and is typed like one.
    for (Clause clause : query.body().clauses()) {
      if (clause instanceof Clause.Call call && isGround(call)) {
        Object value = ((Term.Constant) call.args().getFirst()).value();
        bindings.add(
            Syntax.at(
                call.text(), () -> bound(null, Objects.requireNonNull(call.binding()), value)));
      }
    }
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

  Budget budget() {
    return budget;
  }

  /** Returns the sources, before any body has been prepared. */
  Context context() {
    return context;
  }

  Naming naming() {
    return naming;
  }

  /** Tells for each source whether it is a history. A list of tuples is left out. */
  Map<Symbol, Boolean> kindsOfSources() {
    Map<Symbol, Boolean> kinds = new HashMap<>();
    named.forEach((name, value) -> {
      if (value instanceof Source.Facts facts) {
        kinds.put(name, facts.history());
      }
    });
    return kinds;
  }

  /** Returns the terms of each argument. */
  List<List<Term>> terms() {
    return bindings.stream().map(bound -> bound.binding().terms()).toList();
  }

  /** Returns the variables that are given a single value. */
  BitSet singles() {
    return Term.slots(
        bindings.stream()
            .map(Bound::binding)
            .filter(Binding::isSingle)
            .flatMap(binding -> binding.terms().stream())
            .toList());
  }

  List<Object> ways(int argument) {
    return bindings.get(argument).ways();
  }

  /** Returns the tuples of a list that a pattern's constants pick. */
  List<Object> tuples(Clause.Pattern pattern) {
    Input.Place place = new Input.Place(pattern.text(), false);
    List<List<?>> picked =
        new ArrayList<>(((Source.Tuples) context.source(pattern.source())).tuples());
    for (List<?> tuple : picked) {
      if (tuple.size() < pattern.terms().size()) {
        throw place.refusal(
            Coercion.describe(tuple) + " is too short for a tuple of " + pattern.terms().size());
      }
    }
    for (int i = 0; i < pattern.terms().size(); i++) {
      if (pattern.at(i) instanceof Term.Constant(Object value)) {
        int column = i;
        Kin cells = new Kin();
        budget.work(picked.size());
        picked.forEach(tuple -> cells.add(Nil.wrap(tuple.get(column))));
        if (!cells.meets(value) && !cells.meets(cells.alike(value, false))) {
          throw place.refusal(
              Conversion.describe(value) + " is not of the type of any value in its column");
        }
        picked.removeIf(tuple -> !Kin.spells(value, tuple.get(column)));
      }
    }
    return Collections.unmodifiableList(picked);
  }

  /** Returns every value of an input, as it was written. */
  List<Object> values(Input input) {
    List<Object> known = values.get(input);
    if (known == null) {
      known = input.valuesIn(this);
      budget.work(known.size());
      values.put(input, known);
    }
    return known;
  }

  /** Returns the same, converted. It takes a whole argument, constant or list of tuples. */
  List<Object> converted(Input input) {
    List<Object> written = values(input);
    fetch(input);
    List<Object> converted = new ArrayList<>(written.size());
    for (Object value : written) {
      converted.add(reader.read(input, value));
      budget.hold(WAY_BYTES * Math.max(1, input.parts.size()));
    }
    if (input.checkRows != null) {
      input.checkRows.accept(converted);
    }
    return converted;
  }

  private void fetch(Input input) {
    if (!input.types.isEmpty()) {
      naming.fetch(input, values(input));
    }
    input.parts.values().forEach(this::fetch);
  }

  /**
   * Converts the arguments, for {@link #rows}.
   *
   * @param asWritten for some slots, a variable that holds an entity's name as it was given
   */
  void convert(List<Input> inputs, Map<Integer, Term.Variable> asWritten) {
    Map<Integer, Term.Variable> unfilled = new HashMap<>(asWritten);
    for (int i = 0; i < inputs.size(); i++) {
      Bound bound = bindings.get(i);
      List<Term> terms = new ArrayList<>(bound.binding().terms());
      int own = terms.size();
      List<Integer> shown = new ArrayList<>(0);
      for (int j = 0; j < own; j++) {
        if (terms.get(j) instanceof Term.Variable variable
            && unfilled.containsKey(variable.slot())) {
          terms.add(unfilled.remove(variable.slot()));
          shown.add(j);
        }
      }
      List<Object> converted;
      try {
        converted = converted(inputs.get(i));
      } catch (VarveException e) {
        throw bound.name() == null ? e : Syntax.placed("the argument for " + bound.name(), e);
      }
      List<Object[]> ways = new ArrayList<>(converted.size());
      for (Object cells : converted) {
        Object[] way = new Object[terms.size()];
        for (int j = 0; j < way.length; j++) {
          int column = j < own ? j : shown.get(j - own);
          boolean isName = j >= own && Entity.isIn(way[column]);
          way[j] =
              Counted.of(
                  Nil.wrap(
                      ((List<?>) (isName ? bound.ways().get(ways.size()) : cells)).get(column)));
        }
        ways.add(way);
      }
      typed.add(new Typed(terms, ways));
    }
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
      if (!Rows.unify(row, terms.get(i), values[i])) {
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

  private void add(Program.Input input, @Nullable Object value) {
    if (value == null) {
      throw VarveException.invalid("it is null");
    }
    holdCopies(value, 0);
    if (input.binding() != null) {
      bindings.add(bound(input.name(), input.binding(), Inputs.of(value)));
    }
    boolean isList =
        input.binding() == null && Syntax.isSource(input.name()) && !(value instanceof Source);
    named.put(input.name(), isList ? tuples(value) : value);
  }

  private Bound bound(@Nullable Symbol name, Binding binding, Object value) {
    if (binding instanceof Binding.Scalar) {
      return new Bound(name, binding, List.of(Collections.singletonList(Nil.unwrap(value))));
    }
    binding.check(value, true, budget);
    // A slot for each term, so that a variable that comes twice is compared once it is typed.
    int[] slots = {0};
    Binding apart = binding.renamed(unused -> new Term.Variable(Syntax.DEFAULT_SOURCE, slots[0]++));
    List<Object> ways = new ArrayList<>();
    apart.bind(
        new Object[slots[0]],
        value,
        budget,
        way -> {
          budget.hold(WAY_BYTES);
          ways.add(Arrays.stream(way).<@Nullable Object>map(Nil::unwrap).toList());
        });
    return new Bound(name, binding, ways);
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
