package dev.varve.query;

import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import dev.varve.query.TypeGraph.Met;
import dev.varve.query.TypeGraph.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program's bodies as one run sees them, with every constant and given tuple {@link Typing
 * typed}. It is filled before the run, and any thread may read it then.
 */
final class TypedBodies {
  private static final Set<String> COMPARING =
      Set.of("=", "!=", "==", "<", "<=", ">", ">=", "compare", "min", "max", "contains?", "get");

  private final IdentityHashMap<Body, List<Clause>> clauses = new IdentityHashMap<>();

  /** The variables of a clause whose spelling, such as 1.5 or 1.50, may show in what it gives. */
  private final IdentityHashMap<Clause, BitSet> spellingsRead = new IdentityHashMap<>();

  /** The variables of a rule's use that a data pattern beside it will spell, whichever is first. */
  private final IdentityHashMap<Clause, BitSet> spelledByPatterns = new IdentityHashMap<>();

  private final Givers givers = new Givers();

  /** The arguments of a comparison that are variables which only hold what the caller wrote. */
  private final IdentityHashMap<Clause, BitSet> written = new IdentityHashMap<>();

  private final Set<Given> varying = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Takes the variables of the query's own body that hold arguments. */
  @SuppressWarnings("ReferenceEquality")
  void fill(Context context, TypeGraph graph, BitSet arguments) {
    spellingsRead.clear();
    spelledByPatterns.clear();
    BitSet given = arguments;
    for (Body body : graph.bodies()) {
      List<Clause> typed = new ArrayList<>(body.clauses().size());
      for (Clause clause : body.clauses()) {
        typed.add(Syntax.at(clause.text(), () -> typed(context, graph, body, clause)));
      }
      clauses.put(body, typed);
      findWritten(context.budget(), graph, body);
      findSpellings(context.budget(), graph, body, given);
      given = new BitSet();
    }
  }

  List<Clause> of(Body body) {
    return Objects.requireNonNull(clauses.get(body));
  }

  /** Returns the constants, as they were written, that meet several types. */
  Set<Given> varying() {
    return varying;
  }

  /** Notes the calls and rules that pass open values on, once every value has been typed. */
  void findGivers(TypeGraph graph, Budget budget) {
    for (Body body : graph.bodies()) {
      for (int i = 0; i < body.clauses().size(); i++) {
        Clause clause = of(body).get(i);
        givers.add(clause, graph.gives(body.clauses().get(i)));
        BitSet read = spellingsRead.get(clause);
        if (clause instanceof Clause.Use use && read != null) {
          // Patterns and rules wait for a giver, so it need not wait for them just to fix the
          // order.
          for (Term arg : use.args()) {
            if (arg instanceof Term.Variable variable
                && givers.gives(use, arg)
                && isMatchedBeside(use, variable, body)
                && !readsSpelling(budget, use, arg, new HashSet<>())) {
              read.clear(variable.slot());
            }
          }
        }
      }
      List<List<Clause>> orders = givers.orders(of(body));
      if (!orders.isEmpty()) {
        budget.hold(64L * orders.size() * orders.getFirst().size());
        clauses.put(body, List.of(anyOf(orders, body)));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isMatchedBeside(Clause.Use use, Term.Variable variable, Body body) {
    return of(body).stream()
        .anyMatch(other ->
            other != use && !(other instanceof Clause.Call) && other.binds().get(variable.slot()));
  }

  /** Returns the use of a rule that has a body for each order of a body's clauses. */
  private Clause anyOf(List<List<Clause>> orders, Body body) {
    BitSet all = new BitSet();
    BitSet given = new BitSet();
    for (Clause clause : of(body)) {
      all.or(clause.slots());
      given.or(givers.of(clause));
    }
    List<Term.Variable> head =
        all.stream().mapToObj(slot -> new Term.Variable(body.variables().get(slot), slot)).toList();
    Rule rule = new Rule("or", new Obstacles());
    for (List<Clause> order : orders) {
      rule.bodies.add(new Body(head, order, body.variables()));
      clauses.put(rule.bodies.getLast(), order);
    }
    Clause use =
        new Clause.Use("(with each rule that gives a value first)", rule, List.copyOf(head), false);
    givers.add(use, given);
    return use;
  }

  Givers givers() {
    return givers;
  }

  /** Returns the places of those arguments of a call whose numbers are compared as given ones. */
  BitSet written(Clause.Call call) {
    return written.getOrDefault(call, new BitSet());
  }

  /**
   * Tells whether a clause has to wait for some others, since they could still give a decimal that
   * it reads another spelling. Which of them ran first would otherwise show in the answer.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean waits(Clause clause, List<Clause> left) {
    BitSet read = spellingsRead.get(clause);
    return read != null
        && left.stream().anyMatch(other -> other != clause && other.binds().intersects(read));
  }

  /** Returns a rule's answer for a term, with no say in the spelling if a data pattern has that. */
  Object answer(Clause.Use use, Term term, Object value) {
    BitSet spelled = spelledByPatterns.get(use);
    Object held = givers.held(use, term, value);
    return spelled != null
            && term instanceof Term.Variable variable
            && spelled.get(variable.slot())
            && !(held instanceof Given)
        ? Ordering.coarsest(held)
        : held;
  }

  private Clause typed(Context context, TypeGraph graph, Body body, Clause clause) {
    if (clause instanceof Clause.Pattern pattern) {
      return context.source(pattern.source()) instanceof Source.Tuples tuples
          ? ofTypedTuples(context, graph, body, pattern, tuples)
          : pattern;
    }
    Clause meant =
        clause instanceof Clause.Call call && graph.givesDate(call)
            ? new Clause.Call(
                call.text(), call.source(), Dates.AS_DATE, call.args(), call.binding())
            : clause;
    return meant.renamed(term -> {
      if (!(term instanceof Term.Constant(Given given))) {
        return term;
      }
      Given typed = Typing.of(graph, graph.node(body, term), given, true, context.budget());
      if (typed.varies()) {
        varying.add(given);
      }
      return new Term.Constant(typed);
    });
  }

  /**
   * Each pattern gets a source of its own, since two may give one column different types. It has
   * only the tuples that its constants pick, and shares those that typing leaves as they are.
   */
  private Clause ofTypedTuples(
      Context context, TypeGraph graph, Body body, Clause.Pattern pattern, Source.Tuples source) {
    Budget budget = context.budget();
    List<Node> columns = pattern.terms().stream().map(term -> graph.node(body, term)).toList();
    BitSet given = new BitSet();
    boolean picksSome =
        columns.stream().anyMatch(column -> column.ownTypes().contains(new TypeGraph.Picked()));
    Predicate<List<?>> asked = picksSome ? askedFor(graph, pattern) : _ -> false;
    List<List<?>> tuples = new ArrayList<>();
    for (List<?> tuple : source.tuples()) {
      if (tuple.size() >= columns.size()) {
        boolean isPicked = asked.test(tuple);
        List<@Nullable Object> cells = new ArrayList<>(columns.size());
        for (int i = 0; i < columns.size(); i++) {
          Node column = columns.get(i);
          Given cell = Typing.ofCell(graph, column, tuple.get(i), isPicked, budget);
          if (cell.kind() == Given.Kind.OPEN
              && pattern.at(i) instanceof Term.Variable variable
              && !column.isArgument()) {
            given.set(variable.slot());
            cells.add(cell.as(column.hasOwnType() ? Given.Kind.PASSED : Given.Kind.CELL));
          } else {
            cells.add(Given.plain(cell));
          }
        }
        if (picks(pattern, cells)) {
          boolean unchanged = cells.equals(tuple.subList(0, cells.size()));
          budget.hold(unchanged ? 8 : 40 + 8L * cells.size() + 32L * given.cardinality());
          tuples.add(unchanged ? tuple : cells);
        }
      }
    }
    Symbol name = new Symbol(pattern.source() + " " + context.named().size());
    context.named().put(name, new Source.Tuples(tuples));
    Clause typed = new Clause.Pattern(pattern.text(), name, pattern.terms());
    givers.add(typed, given);
    return typed;
  }

  /**
   * Accepts the tuples that hold a pattern's constants and arguments just as those were written.
   */
  private static Predicate<List<?>> askedFor(TypeGraph graph, Clause.Pattern pattern) {
    Map<Integer, Set<Object>> wanted = new HashMap<>();
    for (int i = 0; i < pattern.terms().size(); i++) {
      List<Given> values =
          pattern.at(i) instanceof Term.Constant(Given given)
              ? List.of(given)
              : graph.argument(pattern.at(i));
      if (values != null) {
        wanted.put(i, values.stream().map(Given::raw).collect(Collectors.toSet()));
      }
    }
    return tuple ->
        !wanted.isEmpty()
            && wanted.entrySet().stream()
                .allMatch(column -> column.getValue().contains(tuple.get(column.getKey())));
  }

  private static boolean picks(Clause.Pattern pattern, List<@Nullable Object> cells) {
    return IntStream.range(0, cells.size())
        .allMatch(i ->
            !(pattern.at(i) instanceof Term.Constant(Given given))
                || Ordering.same(
                    given, Objects.requireNonNullElse(cells.get(i), Given.Nil.NIL), null));
  }

  private void findWritten(Budget budget, TypeGraph graph, Body body) {
    for (Clause clause : of(body)) {
      if (clause instanceof Clause.Call call && COMPARING.contains(call.function().name())) {
        for (int i = 0; i < call.args().size(); i++) {
          List<Integer> path =
              i == 0 && call.function().name().equals("contains?")
                  ? List.of(TypeGraph.ITEM)
                  : List.of();
          if (call.args().get(i) instanceof Term.Variable variable
              && TypeGraph.isWritten(graph.node(body, variable), path, budget)) {
            written.computeIfAbsent(call, _ -> new BitSet()).set(i);
          }
        }
      }
    }
  }

  private void findSpellings(Budget budget, TypeGraph graph, Body body, BitSet given) {
    List<Clause> all = of(body);
    for (Clause clause : all) {
      List<Term> args =
          switch (clause) {
            case Clause.Pattern _ -> List.of();
            case Clause.Call call -> call.binding() == null ? List.of() : call.args();
            case Clause.Use use -> use.args();
          };
      for (Term arg : args) {
        if (arg instanceof Term.Variable variable
            && !given.get(variable.slot())
            && mayBeDecimal(budget, graph, graph.node(body, arg))) {
          boolean runsAnyTime =
              clause instanceof Clause.Use use
                  && all.stream()
                      .anyMatch(other ->
                          other instanceof Clause.Pattern && other.slots().get(variable.slot()))
                  && !readsSpelling(budget, use, variable, new HashSet<>());
          (runsAnyTime ? spelledByPatterns : spellingsRead)
              .computeIfAbsent(clause, _ -> new BitSet())
              .set(variable.slot());
        }
      }
    }
  }

  private record Parameter(Rule rule, int position) {}

  /** Tells whether the spelling of a variable may show in something else that a clause gives. */
  private static boolean readsSpelling(
      Budget budget, Clause clause, Term variable, Set<Parameter> seen) {
    budget.tick();
    if (!(clause instanceof Clause.Use use)) {
      return clause instanceof Clause.Call call
          && call.binding() != null
          && call.args().contains(variable);
    }
    for (int i = 0; i < use.args().size(); i++) {
      if (use.args().get(i).equals(variable) && seen.add(new Parameter(use.rule(), i))) {
        for (Body body : use.rule().bodies) {
          Term parameter = body.head().get(i);
          if (Collections.frequency(body.head(), parameter) > 1
              || body.clauses().stream()
                  .anyMatch(inner -> readsSpelling(budget, inner, parameter, seen))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean mayBeDecimal(Budget budget, TypeGraph graph, Node variable) {
    return variable.ownTypes().stream().allMatch(TypedBodies::allowsDecimals)
        && Stream.of(List.<Integer>of(), List.of(TypeGraph.ITEM))
            .flatMap(path -> graph.met(variable, path, budget).stream())
            .filter(met -> !met.compared())
            .map(Met::type)
            .anyMatch(TypedBodies::allowsDecimals);
  }

  private static boolean allowsDecimals(TypeGraph.Type type) {
    return type instanceof TypeGraph.Stored stored
        ? stored.type() == ValueType.BIGDEC
        : !(type instanceof TypeGraph.AttributeName);
  }
}
