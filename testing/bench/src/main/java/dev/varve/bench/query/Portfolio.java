package dev.varve.bench.query;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Claims of four facts each, which open at a steady rate and keep their adjuster when they close.
 * The schema is plain: a unique number, an indexed status, a ref and a reserve.
 */
final class Portfolio {
  private static final int NUMBER = 128;
  private static final int STATUS = 129;
  private static final int ADJUSTER = 130;
  private static final int RESERVE = 131;
  private static final int KEY = 132;
  private static final Keyword OPEN = new Keyword("open");
  private static final Keyword CLOSED = new Keyword("closed");
  private static final int CLAIMS_PER_TX = 50;
  private static final int TXS_PER_FLUSH = 2500;
  private static final int SETUP_T = 2;
  private static final long ROUND_TRIP_NS = 1_200_000;
  private static final double BYTES_PER_NS = 0.145;

  /** Which claims are open at the end. */
  enum Layout {
    /** The newest. */
    CLUSTERED,
    /**
     * Lives are drawn from an exponential distribution, and a twentieth of the open claims never
     * close.
     */
    STRAGGLERS,
    /** Any, whatever their age. The rest close within a few transactions. */
    INTERLEAVED
  }

  final MemorySegments segments = new MemorySegments();
  final int adjusters;
  final long lastT;
  private final Host host;
  private final int[] closedAt;
  private final List<List<Integer>> claimsOf = new ArrayList<>();
  private final List<RunRef> runs = new ArrayList<>();
  private Schema schema = Schema.BUILT_IN;
  private long jobs;

  Portfolio(Host host, Layout layout, int claims, int open, int adjusters, int runCount) {
    this.host = host;
    this.adjusters = adjusters;
    lastT = openedAt(claims - 1);
    closedAt = new int[claims];
    SplittableRandom random = new SplittableRandom(1);
    Arrays.setAll(
        closedAt,
        i ->
            (int)
                Math.min(
                    lastT + 1,
                    openedAt(i) + 1 + life(layout, claims, open, random) / CLAIMS_PER_TX));
    IntStream.range(0, adjusters).forEach(_ -> claimsOf.add(new ArrayList<>()));
    write(runCount, random);
  }

  static long openedAt(int claim) {
    return SETUP_T + 1L + claim / CLAIMS_PER_TX;
  }

  /** Returns the numbers of an adjuster's open claims, in order. */
  List<Long> openClaims(int adjuster, long t) {
    return claimsOf.get(adjuster).stream()
        .filter(i -> openedAt(i) <= t && t < closedAt[i])
        .map(i -> (long) i)
        .toList();
  }

  /**
   * Opens a peer with nothing cached, whose reads take 1.2 ms and their bytes at 145 MB/s. It keeps
   * no blocks, since one holds a hundred of these claims and hardly one real claim.
   */
  Db open(Host peer) {
    RunConfig config = RunConfig.defaults();
    SegmentReader distant =
        (requests, priority) -> {
          long bytesBefore = segments.bytesRead();
          CompletableFuture<List<BlockRequest.Reply>> replies = segments.read(requests, priority);
          long waitNs =
              ROUND_TRIP_NS + (long) ((segments.bytesRead() - bytesBefore) / BYTES_PER_NS);
          return peer.delay(Duration.ofNanos(waitNs)).thenCompose(_ -> replies);
        };
    CompletableFuture<Runs> opened =
        new RunOpener(peer, distant, config.withCaches(0, config.filterCacheBytes())).open(runs);
    return new TieredDb(peer, peer.await(opened), () -> opened, DbConfig.defaults()).latest();
  }

  private static long life(Layout layout, int claims, int open, SplittableRandom random) {
    return switch (layout) {
      case CLUSTERED -> open;
      case STRAGGLERS ->
          random.nextInt(claims) < open / 20
              ? claims
              : (long) (0.95 * open * random.nextExponential());
      case INTERLEAVED ->
          random.nextInt(claims) < open ? claims : random.nextInt(5 * CLAIMS_PER_TX);
    };
  }

  private void write(int runCount, SplittableRandom random) {
    RunWriter writer = new RunWriter(host, segments, RunConfig.defaults());
    Map<Long, List<Integer>> closing = new HashMap<>();
    List<Frame> frames = new ArrayList<>(List.of(definitions(), people()));
    List<RunRef> flushed = new ArrayList<>();
    for (long t = SETUP_T + 1; t <= lastT; t++) {
      List<Datom> datoms = new ArrayList<>();
      int first = (int) (t - SETUP_T - 1) * CLAIMS_PER_TX;
      for (int i = first; i < Math.min(closedAt.length, first + CLAIMS_PER_TX); i++) {
        int adjuster = random.nextInt(adjusters);
        claimsOf.get(adjuster).add(i);
        closing.computeIfAbsent((long) closedAt[i], _ -> new ArrayList<>()).add(i);
        datoms.add(new Datom(claim(i), NUMBER, (long) i, t, true));
        datoms.add(new Datom(claim(i), STATUS, OPEN, t, true));
        datoms.add(new Datom(claim(i), ADJUSTER, Ids.of(1L + adjuster, 0), t, true));
        datoms.add(new Datom(claim(i), RESERVE, random.nextLong(10_000_000), t, true));
      }
      for (int i : Objects.requireNonNullElse(closing.remove(t), List.<Integer>of())) {
        datoms.add(new Datom(claim(i), STATUS, OPEN, t, false));
        datoms.add(new Datom(claim(i), STATUS, CLOSED, t, true));
      }
      frames.add(frame(t, datoms));
      boolean endsRun = t >= lastT * (runs.size() + 1) / runCount;
      if (endsRun || frames.size() == TXS_PER_FLUSH) {
        flushed.add(writer.write(job(), frames, schema));
        frames = new ArrayList<>();
      }
      if (endsRun) {
        runs.add(writer.merge(job(), flushed, schema, RunWriter.Throttle.NONE));
        host.await(segments.delete(flushed.stream().map(RunRef::job).toList()));
        flushed = new ArrayList<>();
      }
    }
  }

  private Frame definitions() {
    List<Datom> datoms = new ArrayList<>();
    define(datoms, NUMBER, "claim/number", ValueType.LONG);
    define(datoms, STATUS, "claim/status", ValueType.KEYWORD);
    define(datoms, ADJUSTER, "claim/adjuster", ValueType.REF);
    define(datoms, RESERVE, "claim/reserve", ValueType.LONG);
    define(datoms, KEY, "adjuster/key", ValueType.LONG);
    datoms.add(new Datom(STATUS, BuiltIns.INDEX, true, 1, true));
    datoms.add(new Datom(NUMBER, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY, 1, true));
    datoms.add(new Datom(KEY, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY, 1, true));
    schema = schema.with(datoms);
    return frame(1, datoms);
  }

  private static void define(List<Datom> datoms, int a, String name, ValueType type) {
    datoms.add(new Datom(a, BuiltIns.IDENT, new Keyword(name), 1, true));
    datoms.add(new Datom(a, BuiltIns.VALUE_TYPE, BuiltIns.typeId(type), 1, true));
    datoms.add(new Datom(a, BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_ONE, 1, true));
  }

  private Frame people() {
    List<Datom> datoms = new ArrayList<>();
    for (long i = 0; i < adjusters; i++) {
      datoms.add(new Datom(Ids.of(1 + i, 0), KEY, i, SETUP_T, true));
    }
    return frame(SETUP_T, datoms);
  }

  private static Frame frame(long t, List<Datom> datoms) {
    datoms.add(new Datom(Ids.transaction(t), BuiltIns.TX_INSTANT, Instants.ofMicros(t), t, true));
    return Frame.of(t, t, datoms, Map.of(), 0);
  }

  private long claim(int i) {
    return Ids.of(1L + adjusters + i, 0);
  }

  private SegmentId.Job job() {
    return new SegmentId.Job(1, ++jobs);
  }
}
