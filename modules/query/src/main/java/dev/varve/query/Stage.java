package dev.varve.query;

import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One place in a body's plan. When its first rows arrive it takes the cheapest of the clauses that
 * are left and can run, judged on a sample of those rows.
 */
final class Stage implements Rows.Sink {
  private static final int SAMPLE = 3;
  private static final int WORTH_THINNING = 64;

  /**
   * What every stage of a body shares.
   *
   * @param wanted the variables that the end of the body reads
   * @param lenient whether rows reach the end even though some clauses cannot run
   */
  record Plan(Context context, Fixpoint rules, BitSet wanted, Rows.Sink end, boolean lenient) {}

  private record Choice(Clause clause, Step step, Stage next, Rows.Out out) {}

  private final Plan plan;
  private final List<Clause> left;
  private final BitSet bound;

  /** The variables that the stage before was the last to need. */
  private final BitSet spent;

  private final Map<String, Stage> doubts = new HashMap<>();
  private @Nullable Choice choice;
  private long rowsIn;

  Stage(Plan plan, List<Clause> left, BitSet bound) {
    this(plan, left, bound, new BitSet());
  }

  private Stage(Plan plan, List<Clause> left, BitSet bound, BitSet spent) {
    this.plan = plan;
    this.left = left;
    this.bound = bound;
    this.spent = spent;
  }

  @Override
  public void accept(List<@Nullable Object[]> rows) {
    rowsIn += rows.size();
    if (choice == null) {
      choice = choose(rows);
    }
    if (choice == null) {
      plan.end().accept(rows);
      return;
    }
    choice
        .step()
        .run(spent.isEmpty() || rows.size() < WORTH_THINNING ? rows : thin(rows), choice.out());
    choice.out().flush();
  }

  /** Returns a line for each step that has run from here on. */
  List<String> describe() {
    List<String> lines = new ArrayList<>();
    Stage stage = this;
    for (; stage.choice != null; stage = stage.choice.next()) {
      List<String> how = stage.choice.step().describe();
      lines.add(
          stage.choice.clause().text()
              + "  "
              + how.getFirst()
              + ", "
              + stage.rowsIn
              + " -> "
              + stage.choice.next().rowsIn
              + " rows");
      how.stream().skip(1).forEach(line -> lines.add("  " + line));
    }
    stage.left.forEach(clause -> lines.add(clause.text() + "  not reached"));
    return lines;
  }

  /**
   * Returns what the cheapest clause that can run would do with these rows, or null if none can.
   */
  Step.@Nullable Estimate firstStep(List<@Nullable Object[]> sample, Predicate<Clause> considered) {
    return left.stream()
        .filter(clause -> considered.test(clause) && clause.canRun(bound))
        .map(clause -> step(clause).estimate(sample))
        .max(
            Comparator.comparingDouble(
                estimate -> estimate.rows() > 1 ? -estimate.rows() : Double.NEGATIVE_INFINITY))
        .orElse(null);
  }

  private @Nullable Choice choose(List<@Nullable Object[]> rows) {
    List<Clause> runnable = left.stream().filter(clause -> clause.canRun(bound)).toList();
    if (runnable.isEmpty()) {
      if (!left.isEmpty() && !plan.lenient()) {
        throw VarveException.invalid(
            left.getFirst().text() + " needs a variable that no other clause binds");
      }
      return null;
    }
    int size = Math.min(SAMPLE, rows.size());
    List<@Nullable Object[]> sample =
        IntStream.range(0, size).mapToObj(i -> rows.get(i * rows.size() / size)).toList();
    Clause best = runnable.getFirst();
    double lowest = Double.MAX_VALUE;
    for (int i = 0; runnable.size() > 1 && i < runnable.size(); i++) {
      double cost = step(runnable.get(i)).estimate(sample).cost();
      if (cost < lowest) {
        lowest = cost;
        best = runnable.get(i);
      }
    }
    Stage next = after(best);
    return new Choice(best, step(best), next, new Rows.Out(plan.context().budget(), next));
  }

  private Stage after(Clause clause) {
    List<Clause> rest = without(clause);
    BitSet nowBound = clause.slots();
    nowBound.or(bound);
    BitSet unneeded = clause.slots();
    unneeded.andNot(plan.wanted());
    rest.forEach(later -> unneeded.andNot(later.slots()));
    return new Stage(plan, rest, nowBound, unneeded);
  }

  private Step step(Clause clause) {
    Context context = plan.context();
    return switch (clause) {
      case Clause.Pattern pattern ->
          switch (context.source(pattern.source())) {
            case Source.Facts facts ->
                new PatternJoin(context.budget(), facts, pattern, left, bound);
            case Source.Tuples tuples -> new TupleJoin(context.budget(), tuples, pattern);
          };
      case Clause.Call call ->
          new CallStep(context, call, (row, failure) -> doubt(call, row, failure));
      case Clause.Use use ->
          new RuleStep(
              context, use.negated() ? new Fixpoint(context) : plan.rules(), use, use.known(bound));
    };
  }

  /**
   * A function has failed on a row. Another plan might have dropped that row first, so the failure
   * counts only if the clauses that are left accept it.
   */
  private void doubt(Clause.Call call, @Nullable Object[] row, VarveException failure) {
    Rows.Sink fail =
        _ -> {
          throw failure;
        };
    Stage rest = doubts.get(failure.getMessage());
    if (rest == null) {
      rest =
          new Stage(
              new Plan(plan.context(), plan.rules(), new BitSet(), fail, true),
              without(call),
              bound);
      if (doubts.size() < SAMPLE) {
        doubts.put(failure.getMessage(), rest);
      }
    }
    rest.accept(Collections.singletonList(row));
  }

  private List<Clause> without(Clause clause) {
    List<Clause> rest = new ArrayList<>(left);
    rest.remove(clause);
    return rest;
  }

  /** Merges the rows of a batch that differ only in variables that nothing reads any more. */
  private List<@Nullable Object[]> thin(List<@Nullable Object[]> rows) {
    Map<List<@Nullable Object>, @Nullable Object[]> distinct = new LinkedHashMap<>();
    for (@Nullable Object[] row : rows) {
      @Nullable Object[] thinned = row.clone();
      spent.stream().forEach(slot -> thinned[slot] = null);
      distinct.putIfAbsent(Arrays.asList(thinned), thinned);
    }
    return new ArrayList<>(distinct.values());
  }
}
