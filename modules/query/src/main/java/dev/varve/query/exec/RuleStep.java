package dev.varve.query.exec;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.budget.Budget;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Joins rows with a rule's answers or, for {@code not}, keeps the rows that have none. */
final class RuleStep implements Step {
  /** Each use of a {@link Union} has a plan of its own, so nesting them multiplies the plans. */
  private static final int DEEPEST_UNION = 3;

  private static final int FIRST_RECURSIVE_ROWS = 32;

  private final Stage.Plan plan;
  private final Budget budget;
  private final Clause.Use use;
  private final BitSet knownParameters;

  private final List<Term> known = new ArrayList<>();
  private final List<Term> asked = new ArrayList<>();
  private final boolean last;
  private final Failures failures;
  private final IntFunction<KeptPlan> kept;
  private @Nullable Fixpoint rules;
  private @Nullable Union union;

  /** How many rows are answered together. A recursive rule may hold many answers for each. */
  private int together;

  /** Takes whether no other clause of the body is left to run. */
  RuleStep(
      Stage.Plan plan,
      Clause.Use use,
      BitSet knownParameters,
      boolean last,
      Failures failures,
      IntFunction<KeptPlan> kept) {
    this.kept = kept;
    this.failures = failures;
    this.plan = plan;
    this.budget = plan.context().budget();
    this.use = use;
    this.knownParameters = knownParameters;
    this.last = last;
    this.together = use.rule().isRecursive() ? FIRST_RECURSIVE_ROWS : Rows.BATCH;
    for (int i = 0; i < use.args().size(); i++) {
      (knownParameters.get(i) ? known : asked).add(use.args().get(i));
    }
  }

  @Override
  public @Nullable Estimate ifNarrowing(@Nullable Object[] row) {
    return known.size() == use.args().size() ? new Estimate(0.5, 2 * PatternJoin.SEEK_COST) : null;
  }

  @Override
  public Estimate estimate(List<@Nullable Object[]> sample) {
    double rows = table().estimate(question(sample.getFirst()));
    return new Estimate(rows, 2 * PatternJoin.SEEK_COST + rows);
  }

  @Override
  public void run(List<@Nullable Object[]> rows, Rows.Out out) {
    if (isUnion()) {
      if (union == null) {
        union = new Union(plan, use.rule(), knownParameters, this, out, kept);
      }
      union.run(rows, this::question);
      return;
    }
    for (int from = 0, to; from < rows.size(); from = to) {
      to = Math.min(rows.size(), from + together);
      long grownBytes = askTable(rows.subList(from, to), out);
      if (grownBytes > budget.bufferBytes() * 2) {
        together = Math.max(1, together / 2);
      } else if (grownBytes < budget.bufferBytes() / 4 && to - from == together) {
        together = Math.min(Rows.BATCH, together * 4);
      }
    }
  }

  @Override
  public List<String> describe() {
    List<String> lines =
        new ArrayList<>(union != null ? union.describe() : rules().describeOnce(table()));
    lines.addFirst(use.negated() ? "anti-join" : "rule");
    return lines;
  }

  void join(@Nullable Object[] row, Body.Outcome answer, Rows.Out out) {
    budget.tick();
    @Nullable Object[] next = row.clone();
    for (int i = 0; i < asked.size(); i++) {
      Object value = answer.values().get(i);
      if (value != null
          && !Rows.unify(
              next, asked.get(i), plan.context().bodies().answer(use, asked.get(i), value))) {
        return;
      }
    }
    if (answer.failure() == null) {
      out.add(next);
    } else {
      failures.accept(next, answer.failure());
    }
  }

  /** Only inside a table must rows wait for answers. A negation needs finished ones even there. */
  private Fixpoint rules() {
    if (rules == null) {
      Fixpoint around = use.negated() ? null : plan.rules();
      rules = around != null ? around : new Fixpoint(plan.context());
    }
    return rules;
  }

  private Fixpoint.Table table() {
    return rules().table(use.rule(), knownParameters);
  }

  /** A query that asks for all of a recursive rule's answers tables only the uses inside it. */
  private boolean isUnion() {
    return !asked.isEmpty()
        && (use.rule().isRecursive()
            ? known.isEmpty() && plan.depth() == 0
            : plan.depth() < DEEPEST_UNION);
  }

  /** Returns how much memory the goals took. */
  private long askTable(List<@Nullable Object[]> rows, Rows.Out out) {
    Fixpoint.Table table = table();
    boolean tailCall = last && table.isAnsweredAsIs(plan.end(), asked);
    List<Fixpoint.Goal> goals = new ArrayList<>();
    long before = rules().heldBytes();
    for (@Nullable Object[] row : rows) {
      List<Object> question = question(row);
      if (use.negated()) {
        goals.add(table.goal(question));
      } else if (!(tailCall && table.carryOn(row, question))) {
        table.goal(question).await(answer -> join(row, answer, out), out, Rows.bytes(row));
      }
    }
    long grownBytes = rules().complete() - before;
    for (int i = 0; i < goals.size(); i++) {
      VarveException failure = goals.get(i).failure();
      if (failure != null) {
        failures.accept(rows.get(i), failure);
      } else if (!goals.get(i).holds()) {
        out.add(rows.get(i));
      }
    }
    return grownBytes;
  }

  private List<Object> question(@Nullable Object[] row) {
    List<Object> values = new ArrayList<>(known.size());
    known.forEach(term -> values.add(Objects.requireNonNull(term.in(row))));
    return values;
  }
}
