package dev.varve.query.parse;

import dev.varve.model.Symbol;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.typing.Arguments;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Replaces each use of a rule that has one body, and is not recursive, by that body's clauses. The
 * planner can then order them among the caller's, as if they had been written there.
 */
final class Inliner {
  /** Rules that use each other twice over would double a query's length at every level. */
  private static final int MOST_CLAUSES = 64;

  private final List<Symbol> variables;
  private final List<Clause> clauses = new ArrayList<>();
  private int count;

  private Inliner(Body body) {
    variables = new ArrayList<>(body.variables());
    count = body.clauses().size();
  }

  /** Returns the body to run, without the grounded constants that count as arguments. */
  static Body flatten(Body body) {
    Inliner inliner = new Inliner(body);
    body.clauses().stream().filter(clause -> !Arguments.isGround(clause)).forEach(inliner::add);
    return inliner.result(body);
  }

  private Body result(Body written) {
    clauses.sort(Comparator.comparing(Clause::text));
    return new Body(written.head(), List.copyOf(clauses), List.copyOf(variables));
  }

  private void add(Clause clause) {
    if (clause instanceof Clause.Use use && canReplace(use)) {
      add(use.args(), use.rule().bodies.getFirst());
    } else {
      clauses.add(clause);
    }
  }

  private void add(List<Term> args, Body body) {
    count += body.clauses().size();
    Map<Term, Term> renamed = new HashMap<>();
    for (int i = 0; i < args.size(); i++) {
      if (!(args.get(i) instanceof Term.Blank)) {
        renamed.put(body.head().get(i), args.get(i));
      }
    }
    UnaryOperator<Term> rename =
        term ->
            term instanceof Term.Variable own
                ? renamed.computeIfAbsent(own, unused -> newVariable(own.name()))
                : term;
    body.clauses().forEach(inner -> add(inner.renamed(rename)));
  }

  private boolean canReplace(Clause.Use use) {
    Body body = use.rule().bodies.getFirst();
    return !use.negated()
        && use.rule().bodies.size() == 1
        && count + body.clauses().size() <= MOST_CLAUSES
        && Set.copyOf(body.head()).size() == body.head().size()
        && !use.rule().isRecursive();
  }

  private Term newVariable(Symbol name) {
    variables.add(name);
    return new Term.Variable(name, variables.size() - 1);
  }
}
