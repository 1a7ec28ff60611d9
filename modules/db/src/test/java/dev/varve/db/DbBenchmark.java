package dev.varve.db;

import dev.varve.db.pull.Pull;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Times the hot paths of {@link TieredDb} on one thread, over real runs in memory, checking the
 * answers. Its arguments choose among: small, large, revisions, follow, writer.
 */
public final class DbBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Host host;
  private final SyntheticClaims load = new SyntheticClaims();
  private final RealStorage storage;

  private DbBenchmark(Host host) {
    this.host = host;
    this.storage = new RealStorage(host, RunConfig.defaults());
  }

  public static void main(String[] arguments) {
    for (String name : arguments) {
      try (Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null)) {
        DbBenchmark benchmark = new DbBenchmark(host);
        switch (name) {
          case "small" -> benchmark.claims(20_000, 8);
          case "large" -> benchmark.claims(3_000, 117);
          case "revisions" -> benchmark.revisions();
          case "follow" -> benchmark.follow();
          case "writer" -> benchmark.writer();
          default -> throw new IllegalArgumentException("there is no benchmark " + name);
        }
      }
    }
  }

  /** Reads claims chosen uniformly, so that few are in the processor's cache, and by a skew. */
  private void claims(int count, int parts) {
    TieredDb db = indexed(count, parts, DbConfig.defaults());
    Db now = db.latest();
    long reads = storage.segments.reads();
    long startNs = System.nanoTime();
    load.claims.forEach(claim -> read(now, claim, claim.latest()[1]));
    String name = 6 + 6 * parts + " facts";
    System.out.printf(
        "%s, first read: %.0f us and %.2f storage calls each; %.1f cached bytes a datom%n",
        name,
        (System.nanoTime() - startNs) / 1e3 / count,
        (storage.segments.reads() - reads) / (double) count,
        host.metrics().values().get("db_cache_bytes")
            / (count * (6 + 6.0 * parts + 2 * Math.ceilDiv(parts, 3))));
    double fetches = host.metrics().values().get("db_fetches");
    time(
        name + ", now",
        _ -> {
          SyntheticClaims.Claim claim = anyClaim();
          read(db.latest(), claim, claim.latest()[1]);
        });
    time(
        name + ", now, skewed",
        _ -> {
          // A log-uniform rank is Zipf's law with exponent 1.
          SyntheticClaims.Claim claim =
              load.claims.get((int) Math.pow(count, load.random.nextDouble()) - 1);
          read(db.latest(), claim, claim.latest()[1]);
        });
    time(
        name + ", as of its last change but one",
        _ -> {
          SyntheticClaims.Claim claim = anyClaim();
          long[] then = claim.sizes.get(claim.sizes.size() - 2);
          read(db.latest().asOf(then[0]), claim, then[1]);
        });
    startNs = System.nanoTime();
    System.gc();
    System.out.printf(
        "%s: %d MiB of heap live with the stored runs, full collection %d ms%n",
        name,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        (System.nanoTime() - startNs) / 1_000_000);
    check(db.indexedT() == now.t() && host.metrics().values().get("db_fetches") == fetches);
  }

  private void revisions() {
    int[] counts = {10, 100_000};
    for (int count : counts) {
      SyntheticClaims.Claim claim = load.open();
      IntStream.range(0, count).forEach(_ -> load.grow(claim, 0));
    }
    flush();
    Db db = storage.open(DbConfig.defaults()).latest();
    for (int i = 0; i < counts.length; i++) {
      SyntheticClaims.Claim claim = load.claims.get(i);
      int count = counts[i];
      long firstT = claim.sizes.getFirst()[0];
      time(
          "claim as of, " + count + " revisions",
          _ -> read(db.asOf(firstT + load.random.nextInt(count)), claim, 6));
      time(
          "one value as of, " + count + " revisions",
          _ -> {
            long t = firstT + load.random.nextInt(count);
            check(db.asOf(t).facts(claim.e, Ledger.AMOUNT).getFirst().t() == t);
          });
    }
  }

  /** Follows 3,000 tx/s at that pace, with a root every 3 s, and a third of the claims cached. */
  private void follow() {
    TieredDb db = indexed(30_000, 9, DbConfig.defaults());
    load.claims.subList(0, 10_000).forEach(claim -> read(db.latest(), claim, claim.latest()[1]));
    List<Map.Entry<List<Frame>, Runs>> periods = new ArrayList<>();
    for (int period = 0; period < 30; period++) {
      IntStream.range(0, 9000).forEach(_ -> load.grow(anyClaim(), 3));
      periods.add(Map.entry(List.copyOf(load.frames), flush()));
    }
    for (int period = 0; period < periods.size(); period++) {
      boolean paced = period >= periods.size() - 3;
      long appendNs = 0;
      List<Frame> frames = periods.get(period).getKey();
      for (int i = 0; i < frames.size(); i += 15) {
        List<Frame> arrived =
            frames.subList(i, i + 15).stream()
                .map(frame -> new Frame(frame.bytes().clone()))
                .toList();
        long startNs = cpuNs();
        arrived.forEach(db::append);
        appendNs += cpuNs() - startNs;
        LockSupport.parkNanos(paced ? 5_000_000 : 0);
      }
      double bytes = db.noveltyBytes() / (double) db.noveltyDatoms();
      long startNs = otherThreadsCpuNs();
      db.adopt(periods.get(period).getValue());
      while (db.noveltyBytes() > 0) {
        LockSupport.parkNanos(100_000);
      }
      if (paced) {
        System.out.printf(
            "following 3,000 tx/s: %.2f%% of a core appending, %.2f%% sweeping; novelty %.0f bytes a datom%n",
            appendNs / 3e7, (otherThreadsCpuNs() - startNs) / 3e7, bytes);
      }
    }
    long reads = storage.segments.reads();
    load.claims
        .subList(0, 10_000)
        .forEach(claim -> check(db.latest().nextMember(Ids.family(claim.e)) == claim.parts + 1));
    check(storage.segments.reads() == reads);
  }

  /** Does what the applying thread does for each transaction, with no help from a prefetcher. */
  private void writer() {
    TieredDb db = indexed(5_000, 51, DbConfig.defaults().withCacheBytes(1L << 30));
    load.claims.forEach(claim -> read(db.latest(), claim, claim.latest()[1]));
    for (int round = 0; round < 6; round++) {
      List<Runnable> steps = new ArrayList<>();
      for (int i = 0; i < 30_000; i++) {
        SyntheticClaims.Claim claim = anyClaim();
        BigDecimal amount = claim.amount;
        int members = claim.parts + 1;
        Frame frame = load.grow(claim, 3);
        steps.add(() -> {
          Db now = db.latest();
          long e = now.lookup(Ledger.NUMBER, claim.number);
          check(
              Values.compare(now.facts(e, Ledger.AMOUNT).getFirst().v(), amount) == 0
                  && now.nextMember(Ids.family(e)) == members);
          db.append(frame);
        });
      }
      long startNs = cpuNs();
      steps.forEach(Runnable::run);
      System.out.printf(
          "lookup, read and append: %.1f us a transaction%n", (cpuNs() - startNs) / 3e7);
      db.adopt(flush());
    }
  }

  /** Writes claims whose transactions interleave, as four runs. */
  private TieredDb indexed(int count, int parts, DbConfig config) {
    IntStream.range(0, count).forEach(_ -> load.open());
    for (int left = parts; left > 0; left -= 3) {
      int added = Math.min(3, left);
      load.claims.forEach(claim -> load.grow(claim, added));
      if (load.frames.size() > count * parts / 12) {
        flush();
      }
    }
    if (!load.frames.isEmpty()) {
      flush();
    }
    return storage.open(config);
  }

  private Runs flush() {
    Runs runs = storage.flush(load.frames, load.schema);
    load.frames.clear();
    return runs;
  }

  private SyntheticClaims.Claim anyClaim() {
    return load.claims.get(load.random.nextInt(load.claims.size()));
  }

  private static void read(Db db, SyntheticClaims.Claim claim, long facts) {
    long e = db.resolve(List.of(SyntheticClaims.NUMBER, claim.number));
    check(SyntheticClaims.facts(Pull.pull(db, SyntheticClaims.WHOLE_CLAIM, e)) == facts);
  }

  /** Reports the median of five seconds of the thread's processor time, after four to warm up. */
  private static void time(String name, IntConsumer operation) {
    double[] rates = new double[9];
    for (int second = 0; second < rates.length; second++) {
      int done = 0;
      long startNs = cpuNs();
      while (done % 1024 != 0 || cpuNs() - startNs < 1_000_000_000L) {
        operation.accept(done++);
      }
      rates[second] = done * 1e9 / (cpuNs() - startNs);
    }
    Arrays.sort(rates, 4, 9);
    System.out.printf("%s: %,.0f reads/s (%,.0f to %,.0f)%n", name, rates[6], rates[4], rates[8]);
  }

  private static long cpuNs() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static long otherThreadsCpuNs() {
    return Arrays.stream(THREADS.getAllThreadIds())
        .filter(id -> id != Thread.currentThread().threadId())
        .map(THREADS::getThreadCpuTime)
        .sum();
  }

  private static void check(boolean right) {
    if (!right) {
      throw new AssertionError("wrong answer");
    }
  }
}
