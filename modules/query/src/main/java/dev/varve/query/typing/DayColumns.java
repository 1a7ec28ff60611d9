package dev.varve.query.typing;

import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Rule;
import dev.varve.query.value.Term;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the variables that the function {@code date} makes in every row, through rules too. */
public final class DayColumns {
  private record Parameter(Rule rule, int position) {}

  private DayColumns() {}

  public static boolean holdsDays(Body query, Term variable) {
    return makes(query, variable, Set.of()) && makes(query, variable, otherParameters(query));
  }

  /** Rules may be recursive, so a parameter holds days until one of its bodies shows otherwise. */
  private static Set<Parameter> otherParameters(Body query) {
    Set<Rule> rules = Rule.reachableFrom(query.clauses());
    Set<Parameter> others = new HashSet<>();
    int before;
    do {
      before = others.size();
      for (Rule rule : rules) {
        for (Body body : rule.bodies) {
          for (int i = 0; i < body.head().size(); i++) {
            if (!makes(body, body.head().get(i), others)) {
              others.add(new Parameter(rule, i));
            }
          }
        }
      }
    } while (others.size() > before);
    return others;
  }

  private static boolean makes(Body body, Term variable, Set<Parameter> others) {
    return body.clauses().stream().anyMatch(clause -> makes(clause, variable, others));
  }

  private static boolean makes(Clause clause, Term variable, Set<Parameter> others) {
    if (clause instanceof Clause.Call call) {
      return call.function().name().equals("date")
          && new Binding.Scalar(variable).equals(call.binding());
    }
    return clause instanceof Clause.Use use
        && !use.negated()
        && IntStream.range(0, use.args().size())
            .anyMatch(i ->
                use.args().get(i).equals(variable)
                    && !others.contains(new Parameter(use.rule(), i)));
  }
}
