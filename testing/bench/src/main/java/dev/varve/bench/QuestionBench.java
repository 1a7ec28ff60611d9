package dev.varve.bench;

import com.sun.management.ThreadMXBean;
import dev.varve.api.Basis;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.query.Datalog;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.tx.rules.TxRules;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Counts what each {@link Question} costs a peer, over real runs in memory. The store has few
 * adjusters but the full one's shape: as many runs, and as many open and closed claims for each
 * adjuster and party. Each query has a new peer, which has answered one about someone else.
 */
@Command(
    name = "questions",
    description = "Count what the standard load's Datalog reads cost cold.")
final class QuestionBench implements Callable<Integer> {
  private static final int FACTS_PER_OPEN_CLAIM = 10_000;
  private static final int FAN_IN = 6;
  private static final int SMALL_TIERS = 4;
  private static final int RUNS_PER_TIER = 3;
  private static final Datalog.Limits LIMITS =
      new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 64 << 20);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Option(names = "--open-claims", description = "Claims open at a time.")
  private int openClaims = 2500;

  @Option(
      names = "--large-runs",
      description = "Runs of the largest size. Twelve smaller ones follow.")
  private int largeRuns = 25;

  @Option(names = "--queries", description = "Of each kind, in each round.")
  private int queries = 200;

  @Option(names = "--rounds", description = "How often everything is measured.")
  private int rounds = 3;

  private final LocalNetwork network = new LocalNetwork();
  private final Host host = network.host("bench", Role.PEER, new Address("bench", 1), null);
  private final MemorySegments segments = new MemorySegments();
  private final List<RunRef> runs = new ArrayList<>();
  private final AtomicLong requests = new AtomicLong();
  private final SegmentReader counting =
      (batch, priority) -> {
        requests.addAndGet(batch.size());
        return segments.read(batch, priority);
      };

  @Override
  public Integer call() {
    StandardLoad load =
        StandardLoad.of(
            new Scale(
                1,
                openClaims,
                (long) openClaims * FACTS_PER_OPEN_CLAIM / Scale.MEAN_FACTS_PER_WRITE));
    write(load);
    System.out.printf(
        Locale.ROOT,
        "%d runs, of %.2f bytes a datom. Means for one query:%n",
        runs.size(),
        runs.stream().mapToDouble(RunRef::bytes).sum()
            / runs.stream().mapToLong(RunRef::datoms).sum());
    for (int round = 0; round < rounds; round++) {
      for (Question question : Question.values()) {
        for (boolean past : new boolean[] {false, true}) {
          measure(load, question, past, round);
        }
      }
    }

    return 0;
  }

  private void write(StandardLoad load) {
    List<Double> sizes = new ArrayList<>(Collections.nCopies(largeRuns, 1.0));
    for (int tier = 1; tier <= SMALL_TIERS; tier++) {
      sizes.addAll(Collections.nCopies(RUNS_PER_TIER, Math.pow(FAN_IN, -tier)));
    }
    double total = sizes.stream().mapToDouble(size -> size).sum();
    TieredDb source =
        TieredDb.empty(host, new DbConfig(1L << 30, 0, 1 << 18, 1 << 15, 1 << 17, 1 << 26));
    RunWriter writer = new RunWriter(host, segments, RunConfig.defaults());
    TxRules rules = new TxRules();
    double written = 0;
    for (double size : sizes) {
      written += size;
      List<Frame> frames = new ArrayList<>();
      for (long t = source.latest().t() + 1;
          t <= Math.round(load.past().lastT() * written / total);
          t++) {
        Tx tx = load.past().transaction(t);
        frames.add(
            rules.speculate(
                source.latest(),
                EmbeddedTarget.request(tx).withKey(null),
                "bench",
                host.wallMicros(),
                false));
        source.append(frames.getLast());
      }
      runs.add(
          writer.write(new SegmentId.Job(1, runs.size() + 1), frames, source.latest().schema()));
    }
  }

  private void measure(StandardLoad load, Question question, boolean past, int round) {

    Datalog datalog =
        new Datalog(
            host, TieredDb.empty(host, DbConfig.defaults()).latest()::allowance, 1, Steering.NONE);
    QueryChecker checker = new QueryChecker(load, new Checker(load, _ -> {}), _ -> {});
    long ticks = load.past().ticksAt(runs.getLast().lastT());
    long rows = 0;
    long[] sums = new long[6];
    for (int i = 0; i < queries; i++) {
      Db now = newPeer();
      Dice dice = new Dice((long) round * queries + i);
      Claim claim = load.readers().claim(dice, ticks);
      long t = past ? load.past().tOf(load.readers().tickInLife(dice, claim, ticks)) : now.t();
      ask(datalog, question, load, new Claim((claim.rank() + 1) % openClaims, 0), now.asOf(t));
      long[] before = counts();
      Target.Found found = ask(datalog, question, load, claim, now.asOf(t));
      long[] after = counts();
      Arrays.setAll(sums, k -> sums[k] + after[k] - before[k]);
      rows += found.rows().size();
      checker.check(question, claim, Basis.NEWEST.asOf(t), found);
    }
    System.out.printf(
        Locale.ROOT,
        "%-8s %-4s %5.1f rows %4.1f fetches %6.1f block requests %6.1f KB %6.2f ms of processor time (%.2f asking) %,6.0f KB allocated%n",
        question,
        past ? "past" : "now",
        rows / (double) queries,
        sums[0] / (double) queries,
        sums[1] / (double) queries,
        sums[2] / 1e3 / queries,
        sums[3] / 1e6 / queries,
        sums[4] / 1e6 / queries,
        sums[5] / 1e3 / queries);
  }

  private long[] counts() {
    long cpuNs = LongStream.of(THREADS.getAllThreadIds()).map(THREADS::getThreadCpuTime).sum();
    return new long[] {
      segments.reads(),
      requests.get(),
      segments.bytesRead(),
      cpuNs,
      THREADS.getCurrentThreadCpuTime(),
      THREADS.getTotalThreadAllocatedBytes()
    };
  }

  private Target.Found ask(
      Datalog datalog, Question question, StandardLoad load, Claim claim, Db db) {
    List<@Nullable Object> arguments =
        List.of(new Source.Facts(db, false), question.argument(load.people(), claim));
    return new Target.Found(db.t(), datalog.run(question.edn, arguments, LIMITS).toList());
  }

  private Db newPeer() {
    Runs opened = host.await(new RunOpener(host, counting, RunConfig.defaults()).open(runs));

    return new TieredDb(
            host, opened, () -> CompletableFuture.completedFuture(opened), DbConfig.defaults())
        .latest();
  }
}
