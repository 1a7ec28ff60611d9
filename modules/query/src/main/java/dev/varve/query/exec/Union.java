package dev.varve.query.exec;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Rule;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a rule's bodies one after another and passes their answers straight on. Unlike a {@link
 * Fixpoint} it keeps none, so there may be any number, and one may come more than once.
 */
final class Union {
  /** The rows of a batch that ask the same question. */
  private static final class Askers {
    final List<Object> question;
    final List<@Nullable Object[]> rows = new ArrayList<>(1);

    Askers(List<Object> question) {
      this.question = question;
    }
  }

  private record Told(Askers askers, List<?> answer) {}

  private final Budget budget;
  private final Rule rule;
  private final int[] known;
  private final RuleStep step;
  private final Rows.Out out;
  private final List<Stage> stages = new ArrayList<>();

  Union(
      Stage.Plan outer,
      Rule rule,
      BitSet parameters,
      RuleStep step,
      Rows.Out out,
      IntFunction<KeptPlan> kept) {
    this.budget = outer.context().budget();
    this.rule = rule;
    this.known = parameters.stream().toArray();
    this.step = step;
    this.out = out;
    for (Body body : rule.bodies) {
      List<Term.Variable> asked = body.asked(parameters);
      Stage.Plan plan = outer.inside(Term.slots(asked), new End(asked));
      stages.add(
          new Stage(
              plan,
              outer.context().bodies().of(body),
              Rule.slots(body, parameters),
              kept.apply(stages.size())));
    }
  }

  void run(List<@Nullable Object[]> rows, Function<@Nullable Object[], List<Object>> question) {
    Map<List<?>, Askers> questions = new LinkedHashMap<>();
    for (@Nullable Object[] row : rows) {
      List<Object> values = question.apply(row);
      questions.computeIfAbsent(Rows.key(values), unused -> new Askers(values)).rows.add(row);
    }
    for (int i = 0; i < stages.size(); i++) {
      Body body = rule.bodies.get(i);
      Rows.Out first = new Rows.Out(budget, stages.get(i));
      questions.values().forEach(askers -> body.start(known, askers.question, askers, first::add));
      first.flush();
    }
  }

  List<String> describe() {
    return Stage.describe(stages);
  }

  private static Askers askersOf(@Nullable Object[] row) {
    return (Askers) Objects.requireNonNull(row[row.length - 1]);
  }

  /** The end of one body. */
  private final class End implements Rows.Sink {
    private final List<Term.Variable> asked;

    End(List<Term.Variable> asked) {
      this.asked = asked;
    }

    @Override
    public void accept(List<@Nullable Object[]> rows) {
      Set<Told> told = new HashSet<>();
      for (@Nullable Object[] row : rows) {
        Body.Outcome answer = Body.Outcome.of(row, asked, null);
        if (told.add(new Told(askersOf(row), Rows.key(answer.values())))) {
          tell(row, answer);
        }
      }
    }

    @Override
    public void fail(@Nullable Object[] row, VarveException failure) {
      tell(row, Body.Outcome.of(row, asked, failure));
    }

    private void tell(@Nullable Object[] row, Body.Outcome answer) {
      askersOf(row).rows.forEach(asker -> step.join(asker, answer, out));
    }
  }
}
