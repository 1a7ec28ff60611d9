package dev.varve.query.ast;

import dev.varve.query.budget.Budget;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the spelling of a decimal, such as 1.5 or 1.50, from depending on the plan. It is filled
 * while a query is typed, and any thread may read it then.
 */
public final class Spellings {
  /** The variables of a clause whose spelling may show in what it gives. */
  private final IdentityHashMap<Clause, BitSet> spellingsRead = new IdentityHashMap<>();

  /** The variables of a rule's use that a data pattern beside it will spell, whichever is first. */
  private final IdentityHashMap<Clause, BitSet> spelledByPatterns = new IdentityHashMap<>();

  /** Notes a body, once the rules that it uses have theirs. */
  public void add(Body body, Predicate<Term.Variable> mayBeDecimal, Budget budget) {
    for (Clause clause : body.clauses()) {
      List<Term> args =
          switch (clause) {
            case Clause.Pattern unused -> List.of();
            case Clause.Call call -> call.binding() == null ? List.of() : call.args();
            case Clause.Use use -> use.args();
          };
      for (Term arg : args) {
        if (arg instanceof Term.Variable variable && mayBeDecimal.test(variable)) {
          boolean runsAnyTime =
              clause instanceof Clause.Use use
                  && body.clauses().stream()
                      .anyMatch(other ->
                          other instanceof Clause.Pattern && other.slots().get(variable.slot()))
                  && !readsSpelling(budget, use, variable, new HashSet<>());
          (runsAnyTime ? spelledByPatterns : spellingsRead)
              .computeIfAbsent(clause, unused -> new BitSet())
              .set(variable.slot());
        }
      }
    }
  }

  /**
   * Tells whether a clause has to wait for some others, since they could still give a decimal that
   * it reads another spelling. It takes the clause as it was typed, and as it runs.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean waits(Clause typed, Clause running, List<Clause> left) {
    BitSet read = spellingsRead.get(typed);
    return read != null
        && left.stream().anyMatch(other -> other != running && other.binds().intersects(read));
  }

  /** Returns a rule's answer for a term, with no say in the spelling if a data pattern has that. */
  Object answer(Clause use, Term term, Object value) {
    BitSet spelled = spelledByPatterns.get(use);
    return spelled != null && term instanceof Term.Variable variable && spelled.get(variable.slot())
        ? Ordering.coarsest(value)
        : value;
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
}
