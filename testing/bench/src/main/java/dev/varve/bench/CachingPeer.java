package dev.varve.bench;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.Pull;
import dev.varve.db.PullPattern;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.model.Frame;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentReader;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One of {@link CacheBench}'s peers, with a count of what it asks of storage. */
final class CachingPeer {
  static final String HEADING =
      "peer: block requests a read (steady, after a flush, after a large merge); KB a read (same);"
          + " % of reads by fetches (0, 1, 2, 3 or more); us a read (p50, mean, p99)";
  private static final PullPattern WHOLE_CLAIM = PullPattern.parse(ClaimsSchema.WHOLE_CLAIM);

  /** What becomes of cached families when a new root arrives. */
  enum OnRoot {
    EXTEND,
    /** The root is not adopted, and novelty grows. */
    IGNORE,
    /** They are dropped, as they would be if they were tied to a root. Blocks stay. */
    FORGET
  }

  /** The first second after a flush or after a large merge, or any other time. */
  enum Moment {
    STEADY,
    FLUSHED,
    MERGED
  }

  private static final class Counts {
    long reads;
    long requests;
    long bytes;
  }

  private final String name;
  private final Host host;
  private final DbConfig config;
  private final OnRoot onRoot;
  private final RunOpener opener;
  private final AtomicLong fetches = new AtomicLong();
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final Map<Moment, Counts> counts = new EnumMap<>(Moment.class);
  private final long[] readsByFetches = new long[4];
  private final Histogram timesNs = new Histogram(3);
  private TieredDb db;

  CachingPeer(
      String name,
      Host host,
      SegmentReader storage,
      long familyBytes,
      long blockBytes,
      OnRoot onRoot,
      List<RunRef> runs) {
    this.name = name;
    this.host = host;
    this.onRoot = onRoot;
    this.config = DbConfig.defaults().withCacheBytes(familyBytes);
    SegmentReader counting =
        (batch, priority) -> {
          fetches.incrementAndGet();
          requests.addAndGet(batch.size());
          return storage
              .read(batch, priority)
              .thenApply(replies -> {
                replies.forEach(reply ->
                    reply.blocks().forEach(block -> bytes.addAndGet(block.payload().length)));
                return replies;
              });
        };
    RunConfig runConfig = RunConfig.defaults();
    this.opener =
        new RunOpener(
            host, counting, runConfig.withCaches(blockBytes, runConfig.filterCacheBytes()));
    this.db = open(host, opener, runs, config);
  }

  void append(Frame frame) {
    db.append(frame);
  }

  void adopt(List<RunRef> runs) {
    if (onRoot == OnRoot.EXTEND) {
      db.adopt(host.await(opener.open(runs)));
    } else if (onRoot == OnRoot.FORGET) {
      db = open(host, opener, runs, config);
    }
  }

  /** A read is also charged with the manifests and filters fetched since the one before. */
  Map<?, ?> read(Object claim, long t, Moment moment) {
    fetches.set(0);
    long startNs = System.nanoTime();
    Db then = db.latest().asOf(t);
    Map<?, ?> answer = Objects.requireNonNull(Pull.pull(then, WHOLE_CLAIM, then.resolve(claim)));
    timesNs.recordValue(System.nanoTime() - startNs);
    readsByFetches[(int) Math.min(3, fetches.get())]++;
    Counts now = counts.computeIfAbsent(moment, _ -> new Counts());
    now.reads++;
    now.requests += requests.getAndSet(0);
    now.bytes += bytes.getAndSet(0);
    return answer;
  }

  void forgetCounts() {
    counts.clear();
    Arrays.fill(readsByFetches, 0);
    timesNs.reset();
  }

  String report() {
    return "%s: %s; %s; %s; %s"
        .formatted(
            name,
            row(
                "%.2f",
                counts.values().stream().map(count -> count.requests / (double) count.reads)),
            row("%.1f", counts.values().stream().map(count -> count.bytes / 1e3 / count.reads)),
            row(
                "%.1f",
                Arrays.stream(readsByFetches)
                    .mapToObj(reads -> 100.0 * reads / timesNs.getTotalCount())),
            row(
                "%.0f",
                Stream.of(
                    timesNs.getValueAtPercentile(50) / 1e3,
                    timesNs.getMean() / 1e3,
                    timesNs.getValueAtPercentile(99) / 1e3)));
  }

  private static String row(String format, Stream<Double> figures) {
    return figures.map(format::formatted).collect(Collectors.joining(" "));
  }

  private static TieredDb open(Host host, RunOpener opener, List<RunRef> runs, DbConfig config) {
    return new TieredDb(host, host.await(opener.open(runs)), () -> opener.open(runs), config);
  }
}
