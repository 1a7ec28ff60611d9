package dev.varve.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.model.ErrorCode;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Find;
import dev.varve.query.ast.Steering;
import dev.varve.query.ast.Syntax;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Lanes;
import dev.varve.query.budget.PauseDebt;
import dev.varve.query.exec.Split;
import dev.varve.query.exec.Stage;
import dev.varve.query.parse.QueryParser;
import dev.varve.query.result.Distinctness;
import dev.varve.query.result.Page;
import dev.varve.query.result.Results;
import dev.varve.query.result.Watch;
import dev.varve.query.rows.Rows;
import dev.varve.query.rows.Slice;
import dev.varve.query.rows.Sorter;
import dev.varve.query.typing.Arguments;
import dev.varve.query.typing.Program;
import dev.varve.query.typing.TypedQuery;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Term;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one peer's queries, within the memory that they share. Thread-safe. */
public final class Datalog {
  private static final Logger LOG = LoggerFactory.getLogger(Datalog.class);
  private static final long SLOW_MS = 1000;
  private static final int MAX_CHARACTERS = 1 << 16;
  private static final int MAX_CACHED_CHARACTERS = 1 << 18;

  /** A typed clause takes about as much memory as so many parsed characters. */
  private static final int CLAUSE_CHARACTERS = 16;

  /** More than any stream can reach, and yet a few such numbers add up without overflow. */
  private static final long MOST_ROWS = 1L << 60;

  /**
   * How much of an answer is wanted, and what it may cost.
   *
   * @param skip rows to pass over, after the query's own {@code :offset}
   * @param rows the most rows, or fewer if the query has a lower {@code :limit}
   * @param spansPages whether to go on past that {@code :limit}, as several pages would
   */
  public record Limits(long skip, long rows, Duration timeout, long maxBytes, boolean spansPages) {
    public Limits(long skip, long rows, Duration timeout, long maxBytes) {
      this(skip, rows, timeout, maxBytes, false);
    }
  }

  private record Text(String query, @Nullable String rules) {}

  /** A program, and the text under which it is kept, if it is. */
  private record Parsed(@Nullable Text text, Program program) {}

  private final Budget.Shared shared;
  private final Steering steering;
  private final LongAdder slow;
  private final Cache<String, List<String>> inputs =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, List<String>>weigher((text, unused) -> text.length())
          .build();
  private final Cache<Text, Program> parsed =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<Text, Program>weigher(Datalog::weight)
          .build();

  /**
   * Starts with no query running.
   *
   * @param memory opens a share of the memory that all reads draw on
   * @param lanes how many long queries may run at once
   */
  public Datalog(Host host, Supplier<Allowance> memory, int lanes, Steering steering) {
    this(host, memory, lanes, steering, false);
  }

  /** Returns one that stops every query as too large that takes much work or memory. */
  public static Datalog forShortQueries(Host host, Supplier<Allowance> memory) {
    return new Datalog(host, memory, Math.max(1, host.cores() / 2), Steering.NONE, true);
  }

  private Datalog(
      Host host, Supplier<Allowance> memory, int lanes, Steering steering, boolean onlyShort) {
    Lanes shares = new Lanes(lanes);
    this.shared = new Budget.Shared(host, shares, new PauseDebt(host.nowNs()), memory, onlyShort);
    this.steering = steering;
    this.slow = host.metrics().counter("slow_queries", "Queries that ran for a second or more");
    host.metrics()
        .gauge(
            "query_waiting",
            "Long queries that wait for their turn",
            () -> (double) shares.waiting());
  }

  /**
   * Returns the entries of a query's {@code :in}, as they are written, such as {@code $} and {@code
   * [?x ...]}.
   */
  public List<String> inputs(Object query) {
    if (shared.onlyShort() && query instanceof String text && inputs.getIfPresent(text) == null) {
      // A first run parses, types and loads classes, which would hold up a relay's network thread.
      NonBlockingAttempt.beforeSlowWork();
    }
    return query instanceof String text ? inputs.get(text, Datalog::readInputs) : readInputs(query);
  }

  /**
   * Runs a query.
   *
   * @param query EDN text, or the data that it stands for
   * @param arguments one for each of {@link #inputs}. A database is a {@code Source}
   */
  public Answer run(Object query, List<@Nullable Object> arguments, Limits limits) {
    return run(query, arguments, limits, false);
  }

  /**
   * As {@link #run}, for an answer of any size that will be iterated once. It waits on disk if it
   * is large.
   */
  public Answer stream(Object query, List<@Nullable Object> arguments, Limits limits) {
    return run(query, arguments, limits, true);
  }

  /** Returns what {@link Answer#holdsEntities} would say, without running the query. */
  public BiPredicate<Integer, List<Integer>> entityColumns(
      Object query, List<@Nullable Object> arguments, Limits limits) {
    try (Budget budget = new Budget(shared, limits.timeout(), limits.maxBytes())) {
      Parsed ready = parsed(query, arguments);
      return typed(ready, new Arguments(ready.program(), arguments, budget))::holdsEntities;
    }
  }

  private Parsed parsed(Object query, List<@Nullable Object> arguments) {
    List<String> names = inputs(query);
    if (names.size() != arguments.size()) {
      throw new IllegalArgumentException(arguments.size() + " arguments for " + names);
    }
    Object rules = names.contains("%") ? arguments.get(names.indexOf("%")) : null;
    if (query instanceof String written && (rules == null || rules instanceof String)) {
      Text text = new Text(written, (String) rules);
      return new Parsed(text, parsed.get(text, unused -> parse(query, rules)));
    }
    return new Parsed(null, parse(query, rules));
  }

  private TypedQuery typed(Parsed query, Arguments arguments) {
    TypedQuery before = query.program().typed().get();
    TypedQuery typed = TypedQuery.of(query.program(), arguments);
    if (query.text() != null && (before == null || before.clauses() != typed.clauses())) {
      // The cache weighs an entry only when it is written.
      parsed.asMap().computeIfPresent(query.text(), (text, program) -> program);
    }
    return typed;
  }

  private static int weight(Text text, Program program) {
    TypedQuery typed = program.typed().get();
    return text.query().length()
        + String.valueOf(text.rules()).length()
        + (typed == null ? 0 : CLAUSE_CHARACTERS * typed.clauses());
  }

  private Answer run(
      Object query, List<@Nullable Object> arguments, Limits limits, boolean streamed) {
    Budget next = new Budget(shared, limits.timeout(), limits.maxBytes());
    while (true) {
      try (Budget budget = next) {
        Parsed ready = parsed(query, arguments);
        return budget.limited(() ->
            run(
                ready,
                new Arguments(ready.program(), arguments, budget),
                limits,
                streamed,
                budget));
      } catch (StackOverflowError e) {
        throw Budget.tooDeep(e);
      } catch (VarveException e) {
        Budget frugal = next.frugalAfter(e);
        if (frugal == null) {
          throw e;
        }
        next = frugal;
      }
    }
  }

  /** As {@link #inputs}, with nothing remembered. */
  public static List<String> readInputs(Object query) {
    return new QueryParser(brief(query))
        .inputs().stream()
            .map(form -> form instanceof Symbol(String name) ? name : Edn.print(form))
            .toList();
  }

  static Program parse(Object query, @Nullable Object rules) {
    return new QueryParser(query).parse(rules == null ? null : brief(rules));
  }

  /** Parsing is not timed, so what is parsed must be short. */
  private static Object brief(Object textOrData) {
    if ((textOrData instanceof String text ? text.length() : Rows.bytes(textOrData) / 8)
        > MAX_CHARACTERS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "a query and its rules have at most "
              + MAX_CHARACTERS
              + " characters each: pass data as arguments");
    }
    return textOrData;
  }

  private Answer run(
      Parsed ready, Arguments arguments, Limits limits, boolean streamed, Budget budget) {
    Program query = ready.program();
    Find find = limits.spansPages() ? query.find().withoutLimit() : query.find();
    TypedQuery typed = typed(ready, arguments);
    Context context = new Context(arguments.named(), budget, steering, typed.prepare(arguments));
    List<Answer.Puller> pullers = pullers(context, find);
    Body body = typed.body();
    long start = Math.min(find.offset(), MOST_ROWS) + Math.min(limits.skip(), MOST_ROWS);
    long end =
        start
            + Math.min(
                Math.min(limits.rows(), find.limit()), find.shape().isSingle() ? 1 : MOST_ROWS);
    boolean oneFirstRow = (streamed || find.aggregates()) && arguments.makeOneRow();
    boolean mayRepeat =
        find.aggregates() && !(oneFirstRow && Distinctness.isCertain(context, body, typed.bound()));
    List<Watch> watches = new ArrayList<>(0);
    BitSet wanted = Term.slots(body.head());
    for (Watch watch : typed.watches()) {
      if (!watch.isProved(context, body)) {
        watches.add(watch);
        watch.addTo(wanted);
      }
    }
    Results results =
        new Results(
            find,
            body,
            budget,
            column -> count(context, column),
            mayRepeat,
            watches,
            end + 1,
            streamed || start > 0);

    Page page = steering.uses(Steering.Method.PAGE, true) ? results.page() : null;
    Stage.Plan plan = new Stage.Plan(context, null, wanted, results, false, page, 0);
    Stage first = new Stage(plan, context.bodies().of(body), typed.bound(), typed.plan());
    if (oneFirstRow && (find.aggregates() || end >= MOST_ROWS)) {
      first.allow(new Split(plan, results));
    }
    Slice slice;
    try {
      arguments.rows(body.variables().size(), new Rows.Out(budget, first));
      first.finish();
      Sorter sorted = results.finish();
      slice =
          streamed
              ? Slice.streamed(sorted, start, end, budget)
              : Slice.whole(sorted, start, end, budget);
    } catch (VarveException e) {
      var unused = logIfSlow(first, budget, "failed with " + e.code().label());
      throw e;
    }
    return new Answer(
        query, slice, budget, pullers, logIfSlow(first, budget, "found its rows"), typed);
  }

  /**
   * Returns the plan, which a stage describes only once. Arguments may be personal, and stay out.
   */
  private Supplier<List<String>> logIfSlow(Stage first, Budget budget, String outcome) {
    long ms = TimeUnit.NANOSECONDS.toMillis(budget.elapsedNs());
    if (ms < SLOW_MS) {
      return first::describe;
    }
    List<String> plan = first.describe();
    slow.increment();
    LOG.info("A slow query {} after {} ms:\n  {}", outcome, ms, String.join("\n  ", plan));
    return () -> plan;
  }

  private static List<Answer.Puller> pullers(Context context, Find find) {
    List<Answer.Puller> pullers = new ArrayList<>();
    for (int i = 0; i < find.columns().size(); i++) {
      if (find.columns().get(i) instanceof Find.Pulled pulled) {
        Db db = Syntax.at("pull", () -> context.database(pulled.source()));
        PullPattern pattern =
            PullPattern.parse(Inputs.normalPattern(argument(context, pulled.pattern()), 0));
        // Pulling nothing still checks the pattern's attributes.
        Pull.pullMany(db, pattern);
        pullers.add(new Answer.Puller(i, db, pattern));
      }
    }
    return pullers;
  }

  private static @Nullable Long count(Context context, Find.Aggregated column) {
    if (column.count() == null) {
      return null;
    }
    if (Inputs.normal(argument(context, column.count()), 0) instanceof Long count && count >= 0) {
      return count;
    }
    throw VarveException.invalid(column.text() + ": the count is a whole number, 0 or more");
  }

  /** Returns a constant as it is, and for a name the argument given. */
  private static Object argument(Context context, Object form) {
    Object value = form instanceof Symbol name ? context.named().get(name) : form;
    if (value == null) {
      throw VarveException.invalid(form + " is not in :in");
    }
    return value;
  }
}
