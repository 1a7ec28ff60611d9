package dev.varve.query.typing;

import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Rule;
import dev.varve.query.ast.Spellings;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Rewrites a typed query in which only the row tells whether an entity meets a keyword, so that
 * such variables hold {@link Marks}. This class does the rules, and {@link BodyMarking} the
 * clauses. For one run.
 */
public final class Marking {
  private static final int CLAUSE_BYTES = 512;

  /**
   * What is kept with such a query, by the identity of its bodies and calls.
   *
   * @param decimals the variables whose spelling may depend on several clauses
   */
  record Mixture(
      Map<Body, List<NameFlow>> variables,
      Map<Clause, NameFlow> results,
      Map<Clause, GivenNames> givenNames,
      Map<Body, BitSet> decimals,
      Map<Rule, List<Holding>> parameters) {}

  private record Way(Rule rule, BitSet known) {}

  final Context context;
  final Mixture mixture;
  final Spellings spellings = new Spellings();
  final IdentityHashMap<Body, BitSet> decimals = new IdentityHashMap<>();
  private final Obstacles obstacles = new Obstacles();
  private final Map<Way, Rule> rules = new HashMap<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  private Marking(Context context, Mixture mixture) {
    this.context = context;
    this.mixture = mixture;
  }

  /** Takes a query that has been prepared in this context. Most are returned as they are. */
  public static TypedQuery of(Context context, TypedQuery query) {
    if (query.mixture() == null) {
      return query;
    }
    Marking marking = new Marking(context, query.mixture());
    Body body = new BodyMarking(marking, query.body()).ofQuery(query.bound());
    while (!marking.waiting.isEmpty()) {
      marking.waiting.remove().run();
    }
    marking.decimals.forEach((each, slots) ->
        marking.spellings.add(
            each, one -> !one.keepsSpelling() && slots.get(one.slot()), context.budget()));
    return query.with(body, marking.spellings);
  }

  /** Returns a rule whose caller gives it these parameters. Its bodies are added later. */
  Rule rule(Rule typed, BitSet known) {
    return rules.computeIfAbsent(
        new Way(typed, known),
        unused -> {
          Rule rule = new Rule(typed.name, obstacles);
          rule.required.or(typed.required);
          for (Body body : typed.bodies) {
            context.budget().hold((long) CLAUSE_BYTES * body.clauses().size());
            waiting.add(() -> rule.bodies.add(new BodyMarking(this, body).ofRule(known)));
          }
          return rule;
        });
  }
}
