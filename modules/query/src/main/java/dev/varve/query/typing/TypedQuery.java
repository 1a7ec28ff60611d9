package dev.varve.query.typing;

import dev.varve.model.Symbol;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Spellings;
import dev.varve.query.ast.Syntax;
import dev.varve.query.builtin.Conversion;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query as the {@link TypeChecker} has rewritten it, with the conversions that each run applies
 * to its inputs before it reads a row. It holds no database, and any number of threads may run it.
 *
 * @param arguments for each variable of {@code :in}, the variables that are filled from it
 * @param bound all of those
 * @param names the constants that may name entities, by identity
 * @param lists for each pattern on a list of tuples, by identity, how its terms are filled
 * @param varying the bodies that have such constants or patterns
 * @param mixture null unless only a row can tell whether an entity meets a keyword
 */
public record TypedQuery(
    Body body,
    Map<Term, List<Copy>> arguments,
    BitSet bound,
    Map<Term, Conversion> names,
    Map<Clause, TypedList> lists,
    List<Body> varying,
    Spellings spellings,
    TypeGraph graph,
    Assumptions assumptions,
    Marking.@Nullable Mixture mixture,
    KeptPlan plan) {
  /** A variable that holds an input in one type. */
  record Copy(Term.Variable variable, Conversion conversion) {}

  /**
   * Tells whether it is worth keeping. It holds some arguments, and its graph grows with their
   * parts.
   */
  public boolean isSmall() {
    return assumptions.areSmall() && graph.isSmall();
  }

  /** Looks up the names, and converts the lists of tuples, for one run. */
  public void prepare(Context context, Map<Term, List<Object>> given) {
    for (Body each : varying) {
      List<Clause> clauses = new ArrayList<>(each.clauses().size());
      for (Clause clause : each.clauses()) {
        Clause ready = Syntax.at(clause.text(), () -> prepared(context, clause, given));
        context.bodies().replace(clause, ready);
        clauses.add(ready);
      }
      context.bodies().put(each, clauses);
    }
  }

  /** Returns it with a body that has been prepared already, and serves one run. */
  TypedQuery with(Body ready, Spellings itsSpellings) {
    return new TypedQuery(
        ready,
        arguments,
        bound,
        Map.of(),
        Map.of(),
        List.of(),
        itsSpellings,
        graph,
        assumptions,
        null,
        new KeptPlan());
  }

  private Clause prepared(Context context, Clause clause, Map<Term, List<Object>> given) {
    TypedList list = lists.get(clause);
    if (list != null) {
      Symbol name = new Symbol("$ " + context.named().size());
      context.named().put(name, list.convert(context, given));
      return new Clause.Pattern(clause.text(), name, ((Clause.Pattern) clause).terms());
    }
    return clause.renamed(term -> {
      Conversion name = names.get(term);
      return name == null
          ? term
          : new Term.Constant(name.apply(context, ((Term.Constant) term).value()));
    });
  }
}
