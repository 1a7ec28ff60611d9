package dev.varve.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Joins rows with a rule's answers or, for {@code not}, keeps the rows that have none. */
final class RuleStep implements Step {
  private final Budget budget;
  private final Fixpoint rules;
  private final Fixpoint.Table table;
  private final boolean negated;
  private final List<Term> known = new ArrayList<>();
  private final List<Term> asked = new ArrayList<>();

  /** A negation needs finished answers, so it takes a fixpoint that nothing else uses. */
  RuleStep(Context context, Fixpoint rules, Clause.Use use, BitSet knownParameters) {
    this.budget = context.budget();
    this.rules = rules;
    this.table = rules.table(use.rule(), knownParameters);
    this.negated = use.negated();
    for (int i = 0; i < use.args().size(); i++) {
      (knownParameters.get(i) ? known : asked).add(use.args().get(i));
    }
  }

  @Override
  public @Nullable Estimate ifNarrowing(@Nullable Object[] row) {
    return asked.isEmpty() ? new Estimate(0.5, 2 * PatternJoin.SEEK_COST) : null;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    double rows = table.estimate(question(sample.getFirst()));
    return new Estimate(rows, 2 * PatternJoin.SEEK_COST + rows);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    List<Fixpoint.Goal> goals = rows.stream().map(row -> table.goal(question(row))).toList();
    for (int i = 0; !negated && i < rows.size(); i++) {
      @Nullable Object[] row = rows.get(i);
      goals.get(i).await(answer -> join(row, answer, out), out, Rows.bytes(row));
    }
    rules.complete();
    for (int i = 0; negated && i < rows.size(); i++) {
      if (!goals.get(i).holds()) {
        out.add(rows.get(i));
      }
    }
  }

  @Override
  public List<String> describe() {
    List<String> lines = new ArrayList<>(rules.describeOnce(table));
    lines.addFirst(negated ? "anti-join" : "rule");
    return lines;
  }

  private List<Object> question(@Nullable Object[] row) {
    List<Object> values = new ArrayList<>(known.size());
    known.forEach(term -> values.add(Objects.requireNonNull(term.in(row))));
    return values;
  }

  private void join(@Nullable Object[] row, List<Object> answer, Rows.Out out) {
    budget.tick();
    @Nullable Object[] next = row.clone();
    for (int i = 0; i < asked.size(); i++) {
      if (!Rows.unify(next, asked.get(i), answer.get(i))) {
        return;
      }
    }
    out.add(next);
  }
}
