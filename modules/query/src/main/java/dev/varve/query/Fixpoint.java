package dev.varve.query;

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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates rules on demand, each question once.
 *
 * <p>A goal is a rule with values for its known parameters. A row that needs a goal waits on it,
 * and is given each of its answers once, whenever that is found. So recursion ends as soon as no
 * goal has news, and only what the query asks about is ever derived.
 */
final class Fixpoint {
  private static final int ENTRY_BYTES = 96;

  /** One question to a rule, and its answers so far: the values of the other parameters. */
  final class Goal {
    private final Table table;
    private final List<Object> known;
    private final Set<List<Object>> seen = new HashSet<>();
    private final List<List<Object>> answers = new ArrayList<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean hasNews;

    private Goal(Table table, List<Object> known) {
      this.table = table;
      this.known = known;
    }

    boolean holds() {
      return !answers.isEmpty();
    }

    /** Has each answer passed to a consumer, which writes to the given rows. */
    void await(Consumer<List<Object>> consumer, Rows.Out out, long heldBytes) {
      hold(ENTRY_BYTES + heldBytes);
      waiters.add(new Waiter(consumer, out));
      waitedOn.add(this);
      announce();
    }

    private void answer(List<Object> values) {
      if (seen.add(values)) {
        hold(ENTRY_BYTES + Rows.bytes(values));
        answers.add(values);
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

  private static final class Waiter {
    final Consumer<List<Object>> consumer;
    final Rows.Out out;
    int delivered;

    Waiter(Consumer<List<Object>> consumer, Rows.Out out) {
      this.consumer = consumer;
      this.out = out;
    }
  }

  /** The goals of one rule that have the same parameters known. */
  final class Table {
    private final Rule rule;
    private final int[] known;
    private final List<Stage> stages = new ArrayList<>();
    private final Map<List<Object>, Goal> goals = new HashMap<>();

    private Table(Rule rule, BitSet parameters) {
      this.rule = rule;
      this.known = parameters.stream().toArray();
      for (Body body : rule.bodies) {
        List<Term.Variable> asked =
            IntStream.range(0, body.head().size())
                .filter(i -> !parameters.get(i))
                .mapToObj(body.head()::get)
                .toList();
        Stage.Plan plan =
            new Stage.Plan(
                context,
                Fixpoint.this,
                Term.slots(asked),
                rows -> rows.forEach(row -> answer(row, asked)),
                false);
        context.budget().work(body.clauses().size());
        stages.add(new Stage(plan, body.clauses(), Rule.slots(body, parameters)));
      }
    }

    Goal goal(List<Object> values) {
      Goal goal = goals.get(values);
      if (goal == null) {
        hold(3L * ENTRY_BYTES + Rows.bytes(values));
        goal = new Goal(this, values);
        goals.put(values, goal);
        unstarted.add(goal);
      }
      return goal;
    }

    /**
     * Guesses how many answers a goal has, from the data patterns that each body could start with.
     */
    double estimate(List<Object> values) {
      double rows = 0;
      for (int i = 0; i < stages.size(); i++) {
        List<@Nullable Object[]> sample =
            start(rule.bodies.get(i), List.of(new Goal(this, values)));
        rows +=
            sample.isEmpty()
                ? 0
                : Math.max(2, stages.get(i).guessRows(sample).orElse(known.length > 0 ? 4 : 1e6));
      }
      return rows;
    }

    List<String> describe() {
      List<String> lines = new ArrayList<>();
      for (Stage stage : stages) {
        List<String> steps = stage.describe();
        for (int i = 0; i < steps.size(); i++) {
          lines.add((i == 0 ? "- " : "  ") + steps.get(i));
        }
      }
      return lines;
    }

    /** Returns a row for each goal, with the goal itself in one slot more than the body has. */
    private List<@Nullable Object[]> start(Body body, List<Goal> started) {
      List<@Nullable Object[]> rows = new ArrayList<>(started.size());
      for (Goal goal : started) {
        @Nullable Object[] row = new Object[body.variables().size() + 1];
        row[row.length - 1] = goal;
        if (IntStream.range(0, known.length)
            .allMatch(i -> Rows.unify(row, body.head().get(known[i]), goal.known.get(i)))) {
          rows.add(row);
        }
      }
      return rows;
    }

    private static void answer(@Nullable Object[] row, List<Term.Variable> asked) {
      List<Object> values = new ArrayList<>(asked.size());
      asked.forEach(variable ->
          values.add(Objects.requireNonNullElse(Given.plain(variable.in(row)), Given.Nil.NIL)));
      ((Goal) Objects.requireNonNull(row[row.length - 1])).answer(values);
    }
  }

  private record Question(Rule rule, BitSet known) {}

  private final Context context;
  private final Map<Question, Table> tables = new LinkedHashMap<>();
  private final Set<Table> described = new HashSet<>();
  private final List<Goal> waitedOn = new ArrayList<>();
  private final Deque<Goal> news = new ArrayDeque<>();
  private List<Goal> unstarted = new ArrayList<>();
  private boolean running;
  private long heldBytes;

  Fixpoint(Context context) {
    this.context = context;
  }

  Table table(Rule rule, BitSet known) {
    return tables.computeIfAbsent(new Question(rule, known), _ -> new Table(rule, known));
  }

  /**
   * Describes a table the first time that it is asked to, since a recursive one contains itself.
   */
  List<String> describeOnce(Table table) {
    return described.add(table) ? table.describe() : List.of();
  }

  /**
   * Completes every goal and tells every waiter. From inside a rule it leaves that to the outer
   * call.
   */
  void complete() {
    if (running) {
      return;
    }
    running = true;
    while (!unstarted.isEmpty() || !news.isEmpty()) {
      startGoals();
      deliver();
    }
    running = false;
    waitedOn.forEach(goal -> goal.waiters.clear());
    waitedOn.clear();
    if (heldBytes > context.budget().maxBytes() / 16) {
      tables.values().forEach(table -> table.goals.clear());
      hold(-heldBytes);
    }
  }

  private void startGoals() {
    Map<Table, List<Goal>> byTable = new LinkedHashMap<>();
    unstarted.forEach(
        goal -> byTable.computeIfAbsent(goal.table, _ -> new ArrayList<>()).add(goal));
    unstarted = new ArrayList<>();
    byTable.forEach((table, goals) -> {
      for (int i = 0; i < table.stages.size(); i++) {
        Rows.Out out = new Rows.Out(context.budget(), table.stages.get(i));
        table.start(table.rule.bodies.get(i), goals).forEach(out::add);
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
}
