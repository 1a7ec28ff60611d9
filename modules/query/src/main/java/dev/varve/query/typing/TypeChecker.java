package dev.varve.query.typing;

import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Spellings;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query so that every clause meets plain values of the type that it needs, or refuses
 * it. This class does the rules, each once for each way in which it is used, and {@link
 * BodyChecker} the clauses. For one thread.
 */
public final class TypeChecker {
  private static final int CLAUSE_BYTES = 256;

  /** A query that grows beyond this many clauses is typed anew for each run. */
  private static final int MOST_KEPT_CLAUSES = 256;

  private record Way(Rule rule, List<Holding> parameters) {}

  private record Passing(Rule rule, BitSet written) {}

  final TypeGraph graph;
  final TypeGraphBuilder schema;
  final Context context;
  final NameFlows flows;

  final IdentityHashMap<Body, Predicate<Term.Variable>> decimals = new IdentityHashMap<>();
  final Map<Term, List<TypedQuery.Copy>> arguments = new HashMap<>();
  final IdentityHashMap<Term, Conversion> names = new IdentityHashMap<>();
  final IdentityHashMap<Clause, TypedList> lists = new IdentityHashMap<>();
  final List<Body> varying = new ArrayList<>();

  /** The variables whose computed numbers each clause reads in its own type. */
  final Set<TypeGraph.Node> computed = new HashSet<>();

  private final Program query;
  private final Obstacles obstacles = new Obstacles();
  private final Map<Way, Rule> rules = new HashMap<>();
  private final Map<Passing, BitSet> passed = new HashMap<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int clauses;

  private TypeChecker(Context context, Program written, Map<Term, List<Object>> given) {
    TypeGraphBuilder first = new TypeGraphBuilder(context, written, given);
    Program apart = SharedRules.apart(written, first.graph, context.budget());
    this.query = apart == null ? written : apart;

    this.context = context;
    this.schema = apart == null ? first : new TypeGraphBuilder(context, apart, given);
    this.flows = new NameFlows(context);
    this.graph = schema.graph;
  }

  /** Types a query, unless it was last typed for a run like this one. */
  public static TypedQuery typed(Context context, Program query, Map<Term, List<Object>> given) {
    TypedQuery typed = query.typed().get();
    if (typed == null || !typed.assumptions().holdFor(context, given)) {
      TypeChecker checker = new TypeChecker(context, query, given);
      typed = checker.check(given.keySet());
      if (checker.clauses + typed.body().clauses().size() <= MOST_KEPT_CLAUSES && typed.isSmall()) {
        query.typed().set(typed);
      }
    }
    return typed;
  }

  private TypedQuery check(Set<Term> given) {
    Body body = new BodyChecker(this, query.flat()).ofQuery(query.find(), given);
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
    BitSet bound = new BitSet();
    arguments.values().forEach(all -> all.forEach(copy -> bound.set(copy.variable().slot())));
    String obstacle = body.obstacle(bound);
    if (obstacle != null) {
      throw SharedVariable.refusal(
          obstacle
              + " in the type that is needed there: use a variable for each type, and compare them"
              + " with = after entid, t->tx, keyword or bigdec");
    }
    Spellings spellings = new Spellings();
    decimals.forEach((each, mayBe) -> spellings.add(each, mayBe, context.budget()));
    return new TypedQuery(
        body,
        arguments,
        bound,
        names,
        lists,
        varying,
        spellings,
        graph,
        schema.assumptions,
        mixture(body),
        new KeptPlan());
  }

  private Marking.@Nullable Mixture mixture(Body query) {
    if (rules.keySet().stream()
        .anyMatch(way -> way.parameters().stream().anyMatch(Holding.Entity.class::isInstance))) {
      // An entity that is looked up for a rule bears no mark, and must not pass for a number.
      flows.givenNames.values().removeIf(names -> names.slots().isEmpty());
    }
    Map<Body, List<NameFlow>> variables = flows.ifMixed(query);
    if (variables.isEmpty()) {
      return null;
    }
    IdentityHashMap<Body, BitSet> slots = new IdentityHashMap<>();
    decimals.forEach((body, mayBe) -> {
      BitSet some = new BitSet();
      for (int slot = 0; slot < body.variables().size(); slot++) {
        some.set(slot, mayBe.test(new Term.Variable(body.variables().get(slot), slot)));
      }
      slots.put(body, some);
    });
    Map<Rule, List<Holding>> parameters = new HashMap<>();
    rules.forEach((way, rule) -> parameters.put(rule, way.parameters()));
    return new Marking.Mixture(variables, flows.results, flows.givenNames, slots, parameters);
  }

  /** Returns a rule as it runs with such parameters. Its bodies are added later. */
  Rule rule(Rule written, List<Holding> parameters) {
    return rules.computeIfAbsent(
        new Way(written, parameters),
        unused -> {
          Rule rule = new Rule(written.name, obstacles);
          rule.required.or(written.required);
          for (int i = 0; i < parameters.size(); i++) {
            if (parameters.get(i).comesFromCaller()
                && parameters.get(i) != Holding.Plain.ANY_FACT) {
              rule.required.set(i);
            }
          }
          for (Body body : written.bodies) {
            clauses += body.clauses().size();
            context.budget().hold((long) CLAUSE_BYTES * body.clauses().size());
            waiting.add(() -> rule.bodies.add(new BodyChecker(this, body).ofRule(parameters)));
          }
          return rule;
        });
  }

  /**
   * Returns the parameters in which every body of a rule holds an input as it was written, if these
   * do. A recursive use is taken to agree with the bodies seen so far.
   */
  BitSet passesOn(Rule rule, BitSet written) {
    Passing key = new Passing(rule, written);
    BitSet all = passed.get(key);
    if (all == null) {
      all = new BitSet();
      all.set(0, rule.bodies.getFirst().head().size());
      all.andNot(rule.required);
      all.andNot(written);
      passed.put(key, all);
      for (int before = -1; before != all.cardinality(); ) {
        before = all.cardinality();
        for (int i = 0; i < rule.bodies.size() && !all.isEmpty(); i++) {
          Set<Passing> known = rule.isRecursive() ? new HashSet<>(passed.keySet()) : null;
          all.and(new Holdings(this, rule.bodies.get(i)).passedOn(written));
          if (known != null && before != all.cardinality()) {
            // What was found meanwhile may rest on the guess that has just failed.
            passed.entrySet().removeIf(e -> !known.contains(e.getKey()) && !e.getValue().isEmpty());
          }
        }
      }
    }
    return all;
  }
}
