package dev.varve.query.exec;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.KeptPlan;
import dev.varve.query.ast.Probe;
import dev.varve.query.ast.Source;
import dev.varve.query.budget.Budget;
import dev.varve.query.result.Page;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * One place in a body's plan. When its first rows arrive it lets the {@link Planner} choose among
 * the clauses that are left and can run.
 */
public final class Stage implements Rows.Sink {
  private static final int KEPT_DOUBTS = 3;
  private static final double RECURSION_SHARE = 0.125;
  private static final int STEPS_PER_OPTION = 4;
  private static final int WORTH_THINNING = 64;
  private static final int UNTHINNED_BATCHES = 32;

  /**
   * What every stage of a body shares.
   *
   * @param rules the fixpoint whose table the body belongs to, if any
   * @param wanted the variables that the end of the body reads
   * @param lenient whether rows reach the end even though some clauses cannot run
   * @param depth 0 for the query's own body, and one more for each {@link Union} around it
   */
  public record Plan(
      Context context,
      @Nullable Fixpoint rules,
      BitSet wanted,
      Rows.Sink end,
      boolean lenient,
      @Nullable Page page,
      int depth) {
    private static final int TABLED = Integer.MAX_VALUE;

    Plan(Context context, @Nullable Fixpoint rules, BitSet wanted, Rows.Sink end, boolean lenient) {
      this(context, rules, wanted, end, lenient, null, TABLED);
    }

    Plan forPart(Budget budget, Rows.Sink partEnd) {
      Context own = new Context(context.named(), budget, context.steering(), context.bodies());
      return new Plan(own, null, wanted, partEnd, false, null, 0);
    }

    Plan inside(BitSet innerWanted, Rows.Sink innerEnd) {
      return new Plan(context, rules, innerWanted, innerEnd, false, null, depth + 1);
    }

    /** Tells whether its stages are told when the last row has come, and so may hold rows back. */
    boolean isToldOfTheEnd() {
      return depth == 0;
    }
  }

  private record Choice(Clause clause, Step step, Stage next, Rows.Out out) {}

  private record Doubt(@Nullable String failure, BitSet bound) {}

  /** The end of a plan that looks only for failures, which it passes to the end of this one. */
  private class OnlyFailures implements Rows.Sink {
    @Override
    public void accept(List<@Nullable Object[]> rows) {}

    @Override
    public final void fail(@Nullable Object[] row, VarveException failure) {
      plan.end().fail(row, failure);
    }
  }

  /** The end of the clauses that are asked about a failed row. */
  private final class Failing extends OnlyFailures {
    private final Clause failed;
    private final BitSet known;
    private final VarveException failure;

    Failing(Clause failed, BitSet known, VarveException failure) {
      this.failed = failed;
      this.known = known;
      this.failure = failure;
    }

    /** A rule is asked again with what those have bound, which its own clauses may then reject. */
    @Override
    public void accept(List<@Nullable Object[]> rows) {
      BitSet now = filled(failed, rows.getFirst());
      if (failed instanceof Clause.Use && !now.equals(known)) {
        lenient(new OnlyFailures(), List.of(failed), now, failed).accept(rows);
      } else {
        rows.forEach(row -> fail(row, failure));
      }
    }
  }

  private final Plan plan;
  private final List<Clause> left;
  private final BitSet bound;

  private final @Nullable Clause before;
  private final KeptPlan kept;
  private List<KeptPlan> keptBodies = List.of();

  private final Map<Doubt, Stage> doubts = new HashMap<>();
  private @Nullable Choice choice;
  private @Nullable Split split;
  private long rowsIn;
  private boolean paged;

  /** The count of rows from which thinning is tried again, after it has saved little. */
  private long thinFrom;

  public Stage(Plan plan, List<Clause> left, BitSet bound) {
    this(plan, left, bound, new KeptPlan());
  }

  public Stage(Plan plan, List<Clause> left, BitSet bound, KeptPlan kept) {
    this(plan, left, bound, kept, null);
  }

  private Stage(
      Plan plan, List<Clause> left, BitSet bound, KeptPlan kept, @Nullable Clause before) {
    this.kept = kept;
    this.plan = plan;
    this.left = left;
    this.bound = bound;
    this.before = before;
  }

  /**
   * Lets the first stage of a query that has just one first row hand its work to several threads.
   */
  public void allow(Split parts) {
    split = parts;
  }

  long rowsIn() {
    return rowsIn;
  }

  @Override
  public void accept(List<@Nullable Object[]> rows) {
    rowsIn += rows.size();
    Page page = plan.page();
    if (page != null && page.isKeyIn(bound) && page.saves(rows.size(), left)) {
      paged = true;
      page.feed(rows, this::run);
    } else {
      run(rows);
    }
  }

  private void run(List<@Nullable Object[]> rows) {
    if (choice == null) {
      choice = choose(rows);
    }
    if (choice == null) {
      plan.end().accept(rows);
      return;
    }
    if (split != null
        && rowsIn == 1
        && choice.clause() instanceof Clause.Pattern pattern
        && choice.step() instanceof PatternJoin join
        && split.ran(pattern, join, choice.next().left, bound, rows.getFirst())) {
      return;
    }
    choice
        .step()
        .run(
            before == null || rows.size() < WORTH_THINNING || rowsIn < thinFrom
                ? rows
                : thin(rows, before),
            choice.out());
    choice.out().flush();
  }

  /** Has each step from here on pass on the rows that it held back. */
  public void finish() {
    for (Choice each = choice; each != null; each = each.next().choice) {
      each.step().finish(each.out());
      each.out().flush();
    }
  }

  /** Describes the bodies of a rule. */
  static List<String> describe(List<Stage> bodies) {
    List<String> lines = new ArrayList<>();
    for (Stage body : bodies) {
      List<String> steps = body.describe();
      for (int i = 0; i < steps.size(); i++) {
        lines.add((i == 0 ? "- " : "  ") + steps.get(i));
      }
    }
    return lines;
  }

  /** Returns a line for each step that has run from here on. */
  public List<String> describe() {
    if (split != null && !split.describe().isEmpty()) {
      return split.describe();
    }
    List<String> lines = new ArrayList<>();
    Stage stage = this;
    for (; stage.choice != null; stage = stage.choice.next()) {
      List<String> how = stage.choice.step().describe();
      lines.add(
          stage.choice.clause().text()
              + "  "
              + how.getFirst()
              + (stage.paged ? ", until the page is full" : "")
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
   * Guesses how many rows one row becomes: as many as its most selective pattern finds or, if none
   * selects anything, as its largest has. If a recursion could select instead, it is taken to find
   * a share of that: it then runs before a whole scan, and after a pattern that selects.
   */
  OptionalDouble guessRows(List<@Nullable Object[]> sample) {
    List<Step.Estimate> estimates =
        left.stream()
            .filter(Clause.Pattern.class::isInstance)
            .map(clause -> step(clause).estimate(sample))
            .toList();
    DoubleStream rows = estimates.stream().mapToDouble(Step.Estimate::rows);
    if (!estimates.stream().allMatch(Step.Estimate::whole)) {
      return rows.min();
    }
    double share = left.stream().anyMatch(this::recursFromKnown) ? RECURSION_SHARE : 1;
    return rows.map(all -> all * share).max();
  }

  private boolean recursFromKnown(Clause clause) {
    return clause instanceof Clause.Use use
        && !use.negated()
        && use.slots().intersects(bound)
        && use.rule().isRecursive()
        && use.canRun(bound);
  }

  private @Nullable Choice choose(List<@Nullable Object[]> rows) {
    Context context = plan.context();
    Page page = plan.page();
    boolean forPage = page != null && !page.isKeyIn(bound) && page.saves(rows.size(), left);
    KeptPlan.Choice settled = kept.settled(forPage);
    if (settled != null) {
      return taking(settled, step(left.get(settled.place())));
    }
    List<Planner.Option> options = new ArrayList<>(left.size());
    for (Clause clause : left) {
      context.budget().work(STEPS_PER_OPTION);
      if (clause.canRun(bound)) {
        options.add(new Planner.Option(clause, step(clause)));
      }
    }
    if (options.isEmpty()) {
      if (!left.isEmpty() && !plan.lenient()) {
        throw VarveException.invalid(
            left.getFirst().text() + " needs a variable that no other clause binds");
      }
      return null;
    }
    Planner.Option first = options.getFirst();
    options.removeIf(option -> context.bodies().waits(option.clause(), left));

    if (options.isEmpty()) {
      options.add(first);
    }
    int forced = context.steering().next(options.size());
    List<Planner.Option> fit = page != null && forPage ? keying(page, options, rows) : options;
    Planner.Option best =
        forced >= 0 ? options.get(forced) : Planner.narrowing(fit, rows.getFirst());
    boolean estimated = forced >= 0 || best == null || left.stream().anyMatch(this::varies);
    best = best != null ? best : Planner.leastMultiplying(fit, rows, left, bound);
    return taking(
        kept.keep(placeOf(best.clause()), best.clause(), estimated, forPage), best.step());
  }

  /** Tells whether another run may price a clause otherwise, though no data were asked. */
  private boolean varies(Clause clause) {
    return clause instanceof Clause.Pattern pattern
        && (pattern.at(Probe.A) instanceof Term.Variable
            || plan.context().source(pattern.source()) instanceof Source.Tuples);
  }

  @SuppressWarnings("ReferenceEquality")
  private int placeOf(Clause clause) {
    int place = 0;
    while (left.get(place) != clause) {
      place++;
    }
    return place;
  }

  private Choice taking(KeptPlan.Choice chosen, Step step) {
    Clause clause = left.get(chosen.place());
    BitSet nowBound = clause.slots();
    nowBound.or(bound);
    keptBodies = chosen.bodies();
    Stage next = new Stage(plan, without(clause), nowBound, chosen.next(), clause);
    return new Choice(clause, step, next, new Rows.Out(plan.context().budget(), next));
  }

  /** Keeps only the steps that find a page's key for each row, so that the rest can stop early. */
  private static List<Planner.Option> keying(
      Page page, List<Planner.Option> options, List<@Nullable Object[]> rows) {
    List<Planner.Option> keying =
        options.stream()
            .filter(option ->
                page.isKeyIn(option.clause().slots())
                    && option.step().ifNarrowing(rows.getFirst()) != null)
            .toList();
    return keying.isEmpty() ? options : keying;
  }

  private Step step(Clause clause) {
    Step.Failures failures = (row, failure) -> doubt(clause, row, failure);
    Context context = plan.context();
    return switch (clause) {
      case Clause.Pattern pattern ->
          switch (context.source(pattern.source())) {
            case Source.Facts facts -> new PatternJoin(context, facts, pattern, left, bound, plan);
            case Source.Tuples tuples -> new TupleJoin(context.budget(), tuples, pattern);
          };
      case Clause.Call call -> new CallStep(plan, call, failures);
      case Clause.Use use ->
          new RuleStep(
              plan,
              use,
              use.known(bound),
              left.size() == 1,
              failures,
              body -> keptBodies.get(body));
    };
  }

  /**
   * A function has failed on a row, in a clause or in the rule that it uses. Another plan might
   * have dropped that row first, so the failure counts only if the clauses that are left accept it,
   * and then those of each caller.
   */
  private void doubt(Clause clause, @Nullable Object[] row, VarveException failure) {
    BitSet known = filled(clause, row);
    Doubt doubt = new Doubt(failure.getMessage(), known);
    Stage rest = doubts.get(doubt);
    if (rest == null) {
      rest = lenient(new Failing(clause, known, failure), without(clause), known, clause);
      if (doubts.size() < KEPT_DOUBTS) {
        doubts.put(doubt, rest);
      }
    }
    rest.accept(Collections.singletonList(row.clone()));
  }

  /**
   * Returns the variables that are bound here, with those of a clause that a row has values for.
   */
  private BitSet filled(Clause clause, @Nullable Object[] row) {
    BitSet known = (BitSet) bound.clone();
    clause.slots().stream().filter(slot -> row[slot] != null).forEach(known::set);
    return known;
  }

  private Stage lenient(Rows.Sink end, List<Clause> clauses, BitSet known, Clause failed) {
    BitSet wanted = failed.slots();
    wanted.or(plan.wanted());
    return new Stage(new Plan(plan.context(), plan.rules(), wanted, end, true), clauses, known);
  }

  @SuppressWarnings("ReferenceEquality")
  private List<Clause> without(Clause clause) {
    List<Clause> rest = new ArrayList<>(left);
    rest.removeIf(other -> other == clause);
    return rest;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean haveOneValue(List<@Nullable Object[]> rows, int slot) {
    Object first = rows.getFirst()[slot];
    return rows.stream().allMatch(row -> row[slot] == first);
  }

  /** Merges the rows of a batch that differ only in variables that nothing reads any more. */
  private List<@Nullable Object[]> thin(List<@Nullable Object[]> rows, Clause last) {
    BitSet spent = last.slots();
    spent.andNot(plan.wanted());
    left.forEach(later -> spent.andNot(later.slots()));
    if (spent.stream().allMatch(slot -> haveOneValue(rows, slot))) {
      return rows;
    }
    Map<List<@Nullable Object>, @Nullable Object[]> distinct = new LinkedHashMap<>();
    for (@Nullable Object[] row : rows) {
      @Nullable Object[] thinned = row.clone();
      for (int slot = spent.nextSetBit(0); slot >= 0; slot = spent.nextSetBit(slot + 1)) {
        thinned[slot] = null;
      }
      distinct.putIfAbsent(Rows.key(Arrays.asList(thinned)), thinned);
    }
    if (distinct.size() > rows.size() - rows.size() / 8) {
      thinFrom = rowsIn + (long) UNTHINNED_BATCHES * rows.size();
    }
    return new ArrayList<>(distinct.values());
  }
}
