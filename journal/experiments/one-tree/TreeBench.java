package dev.varve.bench.replay;

import dev.varve.bench.StandardReads;
import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Tree;
import dev.varve.index.run.TreeReader;
import dev.varve.index.run.TreeStore;
import dev.varve.index.run.TreeWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.oracle.Dice;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import dev.varve.storage.SegmentId;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Plays the same three minutes at 3,000 tx/s to runs and to trees, and counts the last one.
 *
 * <pre>
 * TreeBench (RECORDING | OPEN_CLAIMS:FLUSHES) (runs | LEAF_BYTES:SMALL_LEAF_BYTES)...
 * </pre>
 */
public final class TreeBench {
  /** The tree's job takes 12 s of writes, which is the most that keeps under a million facts. */
  static final int FLUSHES_A_JOB = 4;
  static final int FLUSHES = 60;
  static final int COUNTED_FLUSHES = 20;
  static final int PEERS = 3;
  static final boolean DATALOG = !Boolean.getBoolean("noDatalog");

  static Recording recording;
  static Shape shape;
  static int first;
  static int endSecond;

  public static void main(String[] args) throws Exception {
    Host host = new LocalNetwork().host("bench", Role.PEER, new Address("bench", 1), null);
    int[] size = args[0].contains(":") ? numbers(args[0]) : null;
    recording = size == null
        ? Recording.load(Path.of(args[0]))
        : Recording.make(new Shape(size[0], 3000, size[1], size[1] + FLUSHES + 2));
    shape = recording.shape();
    first = shape.joiningFlush();
    endSecond = (first + FLUSHES) * Shape.FLUSH_SECONDS + 1;
    System.out.printf("%d open claims, %.1f to %.1f million datoms%n",
        shape.openClaims(), datoms(first) / 1e6, datoms(first + FLUSHES) / 1e6);
    RunOpener opener = new RunOpener(host, recording.storage(), RunConfig.defaults());
    Map<Integer, Runs> opened = new HashMap<>();
    for (int flush = first; flush <= first + FLUSHES; flush++) {
      opened.put(flush, opener.open(recording.root(flush)).join());
    }
    for (int i = 1; i < args.length; i++) {
      if (args[i].equals("runs")) {
        runs(opened.get(first).schema());
      } else {
        tree(host, opened, numbers(args[i]), i == args.length - 1);
      }
    }
    System.exit(0);
  }

  static void runs(Schema schema) {
    Map<Long, List<RunRef>> levels = recording.roots().stream().flatMap(List::stream).distinct()
        .collect(Collectors.groupingBy(run -> run.lastT() - run.afterT(), TreeMap::new, Collectors.toList()));
    Indexing indexing = new Indexing(new InlineHost(), new MemorySegments(), RunConfig.defaults(), 6);
    long[] levelNs = new long[3];
    for (int flush = 1; flush <= 36; flush++) {
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      indexing.flush(frames(first + flush - 1, first + flush), schema);
      levelNs[flush == 36 ? 2 : flush % 6 == 0 ? 1 : 0] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    }
    double datoms = datoms(first + 36) - datoms(first);
    System.out.printf("%nruns: stored %.2f bytes a datom; written %s bytes a datom, by level;"
            + " CPU %.2f us a datom for a flush and two merges, of which %.2f for the second merge%n",
        recording.root(first + FLUSHES).stream().mapToDouble(RunRef::bytes).sum() / datoms(first + FLUSHES),
        levels.values().stream().map(runs -> "%.1f".formatted(
            runs.stream().mapToDouble(RunRef::bytes).sum() / runs.stream().mapToLong(RunRef::datoms).sum())).toList(),
        LongStream.of(levelNs).sum() / 1e3 / datoms, (levelNs[2] - levelNs[1] / 5.0) / 1e3 / datoms);
    double[] landed = new double[2];
    for (int flush = first + FLUSHES - 35; flush <= first + FLUSHES; flush++) {
      Set<SegmentId.Job> merged = new HashSet<>();
      RunRef newest = recording.root(flush).getLast();
      if (flush % 6 == 0) {
        merged.add(newest.job());
      }
      landed[0] += landing(Roots.of(recording), flush, segment -> merged.contains(segment.job())) / 36;
      landed[1] += landing(Roots.of(recording), flush, segment -> segment.job().equals(newest.job())) / 36;
    }
    System.out.printf("  claims that land on a segment that this root rewrote %.1f%%, or added %.1f%%%n", landed[0], landed[1]);
    if (DATALOG) {
      report("families", new Replay(recording, Setup.defaults(shape, true), PEERS).until(endSecond));
    }
    report("families, no Datalog", new Replay(recording, Setup.defaults(shape, false), PEERS).until(endSecond));
  }

  static void tree(Host host, Map<Integer, Runs> opened, int[] sizes, boolean last) {
    TreeStore store = new TreeStore();
    TreeWriter writer = new TreeWriter(store, sizes[0], sizes[1]);
    Map<Integer, Tree> trees = new ConcurrentHashMap<>();
    Tree tree = writer.load(host, recording.storage(), recording.root(first), opened.get(first));
    if (last) {
      recording.storage().delete(recording.storage().jobs().join());
    }
    trees.put(first, tree);
    Function<Boolean, Roots> roots = drops -> (_, config, metered) -> {
      TreeReader reader = new TreeReader(metered.apply(store), config.blockCacheBytes(), drops && sizes[0] <= 8192);
      return flush -> CompletableFuture.completedFuture(reader.open(trees.get(flush), opened.get(flush)));
    };
    IntUnaryOperator cadence = flush -> flush - Math.floorMod(flush - first, FLUSHES_A_JOB);
    Setup plain = Setup.defaults(shape, false).adopting(cadence);
    Map<String, Replay> replays = new LinkedHashMap<>();
    if (DATALOG) {
      replays.put("families", new Replay(shape, recording::frame, roots.apply(true), Setup.defaults(shape, true).adopting(cadence), PEERS));
    }
    replays.put("families, no Datalog", new Replay(shape, recording::frame, roots.apply(true), plain, PEERS));
    replays.put("segments only, no Datalog", new Replay(shape, recording::frame, roots.apply(false),
        plain.withCaches(0, plain.db().cacheBytes() + plain.runs().blockCacheBytes()), PEERS));
    long[] before = null;
    for (int flush = first + FLUSHES_A_JOB; flush <= first + FLUSHES; flush += FLUSHES_A_JOB) {
      int arrival = flush * Shape.FLUSH_SECONDS + 1;
      replays.values().forEach(replay -> replay.until(arrival));
      if (flush - FLUSHES_A_JOB == first + FLUSHES - COUNTED_FLUSHES) {
        before = totals(store, writer);
      }
      tree = writer.merge(tree, frames(flush - FLUSHES_A_JOB, flush));
      trees.put(flush, tree);
      if (flush < first + FLUSHES) {
        replays.values().forEach(replay -> replay.until(arrival + 1));
      }
      trees.remove(flush - FLUSHES_A_JOB);
      store.collect();
    }
    System.out.printf("%ntree with leaves of %d and %d: stored %.2f bytes a datom in %d segments%n",
        sizes[0], sizes[1], store.bytesStored() / (double) datoms(first + FLUSHES), store.segmentsStored());
    written("jobs of 12 s", before, totals(store, writer), first + FLUSHES - COUNTED_FLUSHES, first + FLUSHES);
    long job = FLUSHES / FLUSHES_A_JOB;
    System.out.printf("  claims that land on a leaf that this root rewrote %.1f%%, on a directory %.1f%%%n",
        landing(roots.apply(false), first + FLUSHES, id -> id.job().number() == job && id.part() == 0),
        landing(roots.apply(false), first + FLUSHES, id -> id.job().number() == job && id.part() == 1));
    replays.forEach((name, replay) -> report(name, replay.until(endSecond)));
    before = totals(store, writer);
    writer.merge(tree, frames(first + FLUSHES, first + FLUSHES + 1));
    written("a job of 3 s", before, totals(store, writer), first + FLUSHES, first + FLUSHES + 1);
  }

  static long[] totals(TreeStore store, TreeWriter writer) {
    return new long[] {store.bytesWritten.sum(), writer.cpuNs.sum(), store.segmentsWritten.sum()};
  }

  static void written(String name, long[] before, long[] after, int fromFlush, int toFlush) {
    double datoms = datoms(toFlush) - datoms(fromFlush);
    System.out.printf("  %s: written %.0f bytes a datom, CPU %.1f us a datom, %.0f segments/s%n", name,
        (after[0] - before[0]) / datoms, (after[1] - before[1]) / 1e3 / datoms,
        (after[2] - before[2]) / (double) ((toFlush - fromFlush) * Shape.FLUSH_SECONDS));
  }

  /** Returns the percentage of whole-claim reads that, with no cache, need one of some segments. */
  static double landing(Roots roots, int flush, Predicate<SegmentId> wanted) {
    InlineHost host = new InlineHost();
    boolean[] landed = {false};
    CompletableFuture<Runs> root = roots.reader(host, RunConfig.defaults().withCaches(0, 1 << 30).withPreloadedFilters(),
        storage -> (batch, priority) -> {
          landed[0] |= batch.stream().anyMatch(request -> wanted.test(request.segment()));
          return storage.read(batch, priority);
        }).apply(flush);
    Db db = new TieredDb(host, root.join(), () -> root, DbConfig.defaults().withCacheBytes(0)).latest();
    StandardReads reads = new StandardReads(host, shape.load(), db::allowance);
    Dice dice = new Dice(flush);
    int count = 0;
    for (int made = 0; made < 500; ) {
      StandardReads.Read read = reads.draw(dice, db.t());
      if (read.kind() == StandardReads.Kind.CLAIM) {
        landed[0] = false;
        reads.answer(read, db.asOf(read.t())).run();
        count += landed[0] ? 1 : 0;
        made++;
      }
    }
    return count / 5.0;
  }

  static void report(String name, Traffic all) {
    Traffic counted = all.between(endSecond - COUNTED_FLUSHES * Shape.FLUSH_SECONDS, endSecond);
    Traffic claims = counted.of(Cause.CLAIM);
    System.out.printf("  %-26s a claim: %.2f rounds, %.2f messages, %.2f requests, %.1f KB, %.0f us, %.0f%% hits;"
            + " any read: %.2f rounds, %.2f messages, %.2f requests, %.1f KB%n",
        name, claims.perRead(Count.ROUNDS), claims.perRead(Count.MESSAGES), claims.perRead(Count.REQUESTS),
        claims.perRead(Count.BYTES) / 1e3, claims.perRead(Count.CPU_NS) / 1e3, 100 * claims.perRead(Count.HITS),
        counted.perRead(Count.ROUNDS), counted.perRead(Count.MESSAGES), counted.perRead(Count.REQUESTS), counted.perRead(Count.BYTES) / 1e3);
  }

  static List<Frame> frames(int afterFlush, int lastFlush) {
    return LongStream.rangeClosed(shape.tAt(afterFlush * Shape.FLUSH_SECONDS) + 1, shape.tAt(lastFlush * Shape.FLUSH_SECONDS))
        .mapToObj(recording::frame).toList();
  }

  static long datoms(int flush) {
    return recording.root(flush).stream().mapToLong(RunRef::datoms).sum();
  }

  static int[] numbers(String text) {
    return Stream.of(text.split(":")).mapToInt(Integer::parseInt).toArray();
  }
}
