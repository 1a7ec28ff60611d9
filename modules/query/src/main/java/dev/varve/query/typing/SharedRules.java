package dev.varve.query.typing;

import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Obstacles;
import dev.varve.query.ast.Rule;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each use its own copy of a rule that compares entities with what may be numbers. Each copy
 * is then typed for one caller, whose text tells whether a number is an id or a t. For one thread.
 */
final class SharedRules {
  /** Rules that use each other twice over would double at every level. */
  private static final int MOST_CLAUSES = 1024;

  private final Set<Rule> comparing = new HashSet<>();
  private final Set<Rule> used = new HashSet<>();

  /** The copies that are being made, which their recursive uses refer to. */
  private final Map<Rule, Rule> open = new HashMap<>();

  private final Obstacles obstacles = new Obstacles();
  private boolean isShared;
  private int clauses;

  private SharedRules() {}

  /** Returns null if the query shares no such rule, or would grow too long. */
  static @Nullable Program apart(Program query, TypeGraph graph, Budget budget) {
    SharedRules rules = new SharedRules();
    for (Rule rule : Rule.reachableFrom(query.flat().clauses())) {
      if (rule.bodies.stream().anyMatch(body -> comparesEntities(body, graph, budget))) {
        rules.comparing.add(rule);
      }
    }
    Body flat =
        rules.comparing.isEmpty() ? query.flat() : rules.copy(query.flat(), term -> term, budget);
    return rules.isShared && rules.clauses <= MOST_CLAUSES
        ? query.with(flat, query.elsewhere())
        : null;
  }

  private static boolean comparesEntities(Body body, TypeGraph graph, Budget budget) {
    return body.clauses().stream()
        .anyMatch(clause ->
            clause instanceof Clause.Call call
                && CallChecker.COMPARING.contains(call.function().name())
                && call.args().stream()
                    .allMatch(side ->
                        !(side instanceof Term.Constant(Object value)) || value instanceof Number)
                && call.args().stream()
                    .anyMatch(side ->
                        EntityKinds.of(graph.node(body, side), budget) != TxArithmetic.Kind.NONE)
                && !call.args().stream()
                    .allMatch(side -> EntityKinds.isAlwaysEntity(graph.node(body, side), budget)));
  }

  private Body copy(Body body, UnaryOperator<Term> terms, Budget budget) {
    List<Clause> copies = new ArrayList<>();
    for (Clause clause : body.clauses()) {
      Clause copy = clause.renamed(terms);
      copies.add(
          copy instanceof Clause.Use use
              ? new Clause.Use(use.text(), copy(use.rule(), budget), use.args(), use.negated())
              : copy);
    }
    return new Body(body.head(), copies, body.variables());
  }

  private Rule copy(Rule rule, Budget budget) {
    if (open.containsKey(rule) || clauses > MOST_CLAUSES || !leadsToComparison(rule, budget)) {
      return open.getOrDefault(rule, rule);
    }
    isShared |= !used.add(rule);
    Rule copy = new Rule(rule.name, obstacles);
    copy.required.or(rule.required);
    copy.guarded = rule.guarded;
    open.put(rule, copy);
    for (Body body : rule.bodies) {
      clauses += body.clauses().size();
      // The graph knows a constant by its identity.
      copy.bodies.add(
          copy(
              body,
              term -> term instanceof Term.Constant(Object value) ? new Term.Constant(value) : term,
              budget));
    }
    open.remove(rule);
    return copy;
  }

  private boolean leadsToComparison(Rule rule, Budget budget) {
    Set<Rule> reached =
        Rule.reachableFrom(rule.bodies.stream().flatMap(body -> body.clauses().stream()).toList());
    budget.work(1L + reached.size());
    return comparing.contains(rule) || !Collections.disjoint(comparing, reached);
  }
}
