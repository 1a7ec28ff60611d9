package dev.varve.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives each use of a rule a copy of its own, if a constant in it meets several types. The constant
 * then takes the type of that use, as if the rule had been written out there.
 */
final class RuleCopies {
  private static final int CLAUSE_BYTES = 512;

  /** Rules that use each other twice over double at every level. Past this, uses share a rule. */
  private static final int MOST_CLAUSES = 4096;

  private final Set<Given> varying;
  private final Budget budget;
  private final Obstacles obstacles = new Obstacles();
  private final Map<Rule, Set<Rule>> reached = new HashMap<>();
  private int clauses;

  private RuleCopies(Set<Given> varying, Budget budget) {
    this.varying = varying;
    this.budget = budget;
  }

  /** Takes a set of constants by identity. Returns nothing if no rule has one. */
  static Optional<Program> of(Program query, Set<Given> varying, Budget budget) {
    if (varying.isEmpty()) {
      return Optional.empty();
    }
    RuleCopies copies = new RuleCopies(varying, budget);
    Body own = query.body();
    List<Clause> clauses =
        own.clauses().stream()
            .map(clause -> copies.redirect(clause, _ -> false, Map.of()))
            .toList();
    Body body = new Body(own.head(), clauses, own.variables());
    return copies.clauses == 0
        ? Optional.empty()
        : Optional.of(
            new Program(
                query.find(),
                query.inputs(),
                body,
                Inliner.flatten(body),
                query.bound(),
                Rule.reachableFrom(clauses),
                query.passed()));
  }

  /**
   * The rules of one recursion are copied together, and their uses of each other stay within it.
   */
  private Clause redirect(Clause clause, Predicate<Rule> recurs, Map<Rule, Rule> recursion) {
    if (!(clause instanceof Clause.Use use)) {
      return clause;
    }
    Rule rule = use.rule();
    if (recurs.test(rule)) {
      rule = copy(rule, recursion);
    } else if (clauses < MOST_CLAUSES && reachedFrom(rule).stream().anyMatch(this::varies)) {
      rule = copy(rule, new HashMap<>());
    }
    return new Clause.Use(use.text(), rule, use.args(), use.negated());
  }

  private Rule copy(Rule rule, Map<Rule, Rule> recursion) {
    Rule made = recursion.get(rule);
    if (made != null) {
      return made;
    }
    Rule copy = new Rule(rule.name, obstacles);
    copy.required.or(rule.required);
    recursion.put(rule, copy);
    Predicate<Rule> recurs = used -> reachedFrom(used).contains(rule);
    for (Body body : rule.bodies) {
      clauses += body.clauses().size();
      budget.hold((long) CLAUSE_BYTES * body.clauses().size());
      List<Clause> own =
          body.clauses().stream()
              .map(clause -> redirect(clause.renamed(this::copy), recurs, recursion))
              .toList();
      copy.bodies.add(new Body(body.head(), own, body.variables()));
    }
    return copy;
  }

  /** The mark tells {@link Typing} that the constant has fitted some other use. */
  private Term copy(Term term) {
    return term instanceof Term.Constant(Given given) && varying.contains(given)
        ? new Term.Constant(
            new Given(given.raw(), given.raw(), false, true, Given.Kind.CLOSED, null))
        : term;
  }

  /** Includes the rule itself. */
  private Set<Rule> reachedFrom(Rule rule) {
    Set<Rule> rules =
        reached.computeIfAbsent(
            rule, _ -> Rule.reachableFrom(List.of(new Clause.Use("", rule, List.of(), false))));
    budget.work(rules.size());
    return rules;
  }

  private boolean varies(Rule rule) {
    return rule.bodies.stream()
        .flatMap(body -> body.clauses().stream())
        .flatMap(RuleCopies::arguments)
        .anyMatch(term -> term instanceof Term.Constant(Given given) && varying.contains(given));
  }

  private static Stream<Term> arguments(Clause clause) {
    return switch (clause) {
      case Clause.Pattern _ -> Stream.empty();
      case Clause.Call call -> call.args().stream();
      case Clause.Use use -> use.args().stream();
    };
  }
}
