package dev.varve.query.exec;

import dev.varve.model.VarveException;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Rule;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates rules on demand, each question once.
 *
 * <p>A goal is a rule with values for its known parameters. A row that needs a goal waits on it,
 * and is given each of its answers once, whenever that is found. So recursion ends as soon as no
 * goal has news, and only what the query asks about is ever derived.
 *
 * <p>Where a rule ends by calling itself, and passes the answers on as they are, no new goal is
 * made. The same goal carries on from the new values, so a chain of n links holds n answers, and
 * not those of every link.
 */
final class Fixpoint {
  private static final int ENTRY_BYTES = 96;

  /** A failure keeps its stack trace. */
  private static final int FAILURE_BYTES = 4096;

  /** One question to a rule, and its answers so far: the values of the other parameters. */
  final class Goal {
    private final Set<Object> seen = new HashSet<>();
    private final List<Body.Outcome> answers = new ArrayList<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private Set<List<?>> carriedOnFrom = Set.of();
    private boolean hasNews;
    private @Nullable VarveException failure;

    boolean holds() {
      return !answers.isEmpty();
    }

    /** Has each answer passed to a consumer, which writes to the given rows. */
    void await(Consumer<Body.Outcome> consumer, Rows.Out out, long heldBytes) {
      hold(ENTRY_BYTES + heldBytes);
      waiters.add(new Waiter(consumer, out));
      waitedOn.add(this);
      announce();
    }

    /** Returns a failure among its answers, or null. */
    @Nullable VarveException failure() {
      return failure;
    }

    private void answer(Body.Outcome answer) {
      List<?> key = Rows.key(answer.values());
      if (seen.add(answer.failure() == null ? key : new Failed(key))) {
        hold((answer.failure() == null ? ENTRY_BYTES : FAILURE_BYTES) + bytes(answer.values()));
        failure = failure == null ? answer.failure() : failure;
        answers.add(answer);
        announce();
      }
    }

    private void announce() {
      if (!hasNews && holds() && !waiters.isEmpty()) {
        hasNews = true;
        news.add(this);
      }
    }
  }

  private record Failed(List<?> key) {}

  /** The values from which a goal is to run its rule's bodies. */
  private record Start(Table table, Goal goal, List<Object> known) {}

  /** The end of one of a table's bodies. */
  private record End(Table table, List<Term.Variable> asked) implements Rows.Sink {
    @Override
    public void accept(List<@Nullable Object[]> rows) {
      rows.forEach(row -> goalOf(row).answer(Body.Outcome.of(row, asked, null)));
    }

    @Override
    public void fail(@Nullable Object[] row, VarveException failure) {
      goalOf(row).answer(Body.Outcome.of(row, asked, failure));
    }
  }

  private static final class Waiter {
    final Consumer<Body.Outcome> consumer;
    final Rows.Out out;
    int delivered;

    Waiter(Consumer<Body.Outcome> consumer, Rows.Out out) {
      this.consumer = consumer;
      this.out = out;
    }
  }

  /** The goals of one rule that have the same parameters known. */
  final class Table {
    private final Rule rule;
    private final int[] known;
    private final List<Stage> stages = new ArrayList<>();
    private final Map<List<?>, Goal> goals = new HashMap<>();

    private Table(Rule rule, BitSet parameters) {
      this.rule = rule;
      this.known = parameters.stream().toArray();
      for (Body body : rule.bodies) {
        List<Term.Variable> asked = body.asked(parameters);
        Stage.Plan plan =
            new Stage.Plan(context, Fixpoint.this, Term.slots(asked), new End(this, asked), false);
        context.budget().work(body.clauses().size());
        stages.add(new Stage(plan, context.bodies().of(body), Rule.slots(body, parameters)));
      }
    }

    Goal goal(List<Object> values) {
      List<?> key = Rows.key(values);
      Goal goal = goals.get(key);
      if (goal == null) {
        hold(3L * ENTRY_BYTES + bytes(values));
        goal = new Goal();
        goals.put(key, goal);
        unstarted.add(new Start(this, goal, values));
      }
      return goal;
    }

    /** Tells whether some terms of a use become, unchanged, an answer of this same table. */
    @SuppressWarnings("ReferenceEquality")
    boolean isAnsweredAsIs(Rows.Sink end, List<Term> terms) {
      return end instanceof End(Table table, List<Term.Variable> asked)
          && table == this
          && !asked.isEmpty()
          && asked.equals(terms)
          && Set.copyOf(asked).size() == asked.size();
    }

    /** Has a row's goal carry on from some values, unless those have a goal to wait on. */
    boolean carryOn(@Nullable Object[] row, List<Object> values) {
      List<?> key = Rows.key(values);
      if (goals.containsKey(key)) {
        return false;
      }
      Goal goal = goalOf(row);
      if (goal.carriedOnFrom.isEmpty()) {
        goal.carriedOnFrom = new HashSet<>();
      }
      if (goal.carriedOnFrom.add(key)) {
        hold(ENTRY_BYTES + bytes(values));
        unstarted.add(new Start(this, goal, values));
      }
      return true;
    }

    /**
     * Guesses how many answers a goal has, from the data patterns that each body could start with.
     */
    double estimate(List<Object> values) {
      double rows = 0;
      for (int i = 0; i < stages.size(); i++) {
        List<@Nullable Object[]> sample = new ArrayList<>(1);
        rule.bodies.get(i).start(known, values, this, sample::add);
        rows +=
            sample.isEmpty()
                ? 0
                : Math.max(2, stages.get(i).guessRows(sample).orElse(known.length > 0 ? 4 : 1e6));
      }
      return rows;
    }
  }

  private record Question(Rule rule, BitSet known) {}

  private final Context context;
  private final Map<Question, Table> tables = new LinkedHashMap<>();
  private final Set<Table> described = new HashSet<>();
  private final List<Goal> waitedOn = new ArrayList<>();
  private final Deque<Goal> news = new ArrayDeque<>();
  private List<Start> unstarted = new ArrayList<>();
  private boolean running;
  private long heldBytes;

  Fixpoint(Context context) {
    this.context = context;
  }

  Table table(Rule rule, BitSet known) {
    return tables.computeIfAbsent(new Question(rule, known), unused -> new Table(rule, known));
  }

  /**
   * Describes a table the first time that it is asked to, since a recursive one contains itself.
   */
  List<String> describeOnce(Table table) {
    return described.add(table) ? Stage.describe(table.stages) : List.of();
  }

  /**
   * Completes every goal and tells every waiter. From inside a rule it leaves that to the outer
   * call.
   *
   * @return the memory that the goals came to hold
   */
  long complete() {
    if (running) {
      return heldBytes;
    }
    running = true;
    while (!unstarted.isEmpty() || !news.isEmpty()) {
      startGoals();
      deliver();
    }
    running = false;
    waitedOn.forEach(goal -> goal.waiters.clear());
    waitedOn.clear();
    long mostBytes = heldBytes;
    if (heldBytes > context.budget().tableBytes() / 2) {
      tables.values().forEach(table -> table.goals.clear());
      hold(-heldBytes);
    }
    return mostBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  private static Goal goalOf(@Nullable Object[] row) {
    return (Goal) Objects.requireNonNull(row[row.length - 1]);
  }

  private void startGoals() {
    Map<Table, List<Start>> byTable = new LinkedHashMap<>();
    unstarted.forEach(
        start -> byTable.computeIfAbsent(start.table(), unused -> new ArrayList<>()).add(start));
    unstarted = new ArrayList<>();
    byTable.forEach((table, starts) -> {
      for (int i = 0; i < table.stages.size(); i++) {
        Body body = table.rule.bodies.get(i);
        Rows.Out out = new Rows.Out(context.budget(), table.stages.get(i));
        starts.forEach(start -> body.start(table.known, start.known(), start.goal(), out::add));
        out.flush();
      }
    });
  }

  /** Waiters and answers may be added meanwhile, so both are walked by index. */
  private void deliver() {
    Set<Rows.Out> written = new LinkedHashSet<>();
    for (Goal goal = news.poll(); goal != null; goal = news.poll()) {
      goal.hasNews = false;
      for (int i = 0; i < goal.waiters.size(); i++) {
        Waiter waiter = goal.waiters.get(i);
        context.budget().tick();
        while (waiter.delivered < goal.answers.size()) {
          waiter.consumer.accept(goal.answers.get(waiter.delivered++));
        }
        written.add(waiter.out);
      }
    }
    written.forEach(Rows.Out::flush);
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    context.budget().hold(bytes);
  }

  /** Counts a list of values as a row, which leaves out the arguments that all rows share. */
  private static long bytes(List<?> values) {
    return 24 + Rows.rowBytes(values.toArray());
  }
}
