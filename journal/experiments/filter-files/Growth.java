package dev.varve.bench.replay;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.index.run.Runs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.storage.SegmentId;
import dev.varve.tx.EncodedRequest;
import dev.varve.tx.Plan;
import dev.varve.tx.RecentChanges;
import dev.varve.tx.Stamp;
import dev.varve.tx.TxRules;
import dev.varve.tx.present.Present;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a transaction costs a writer as the store grows. Every size and every limit on memory is
 * divided by one number. Arguments: the divisor, then the full-size filters' limits in GiB.
 */
public final class Growth {
  private static final long GIB = 1L << 30;
  private static final long HEAP = 16 * GIB;
  private static final long LARGE_RUN = 204_800_000;
  private static final int WARMING = 2000;
  private static final int MEASURED = 6000;
  private static final int ROUNDS = 7;
  private static final long SLOW_NS = 3_000_000_000L;

  /**
   * In billions of facts, without the transactions' own. Each row is one load, since a load starts
   * to amend closed claims only a fifth of the way in.
   */
  private static final double[][] LOADS = {{4.5, 5, 5.5}, {20}, {44, 45, 50, 55}};

  private record Store(
      double billions, List<RunRef> capped, List<RunRef> merged, List<Frame> next, long settled) {}

  private final long divisor;
  private final double[] sizes;
  private final InlineHost host = new InlineHost();
  private final MemorySegments storage = new MemorySegments();
  private final RunWriter runWriter = new RunWriter(host, storage, RunConfig.defaults());
  private final Past past;
  private long jobs;

  /** The writer's steps for one transaction after another, on one thread. */
  private final class Writer {
    final InlineHost own = new InlineHost();
    final RunOpener opener;
    final Present live;
    final TxRules rules;
    final RecentChanges recent = new RecentChanges(16);
    long settled;

    Writer(List<RunRef> root, long settled, long heap, long filterBytes, boolean inFiles) {
      this.settled = settled;
      opener =
          new RunOpener(
              own,
              storage,
              RunConfig.defaults()
                  .withCaches(heap / 64, filterBytes)
                  .withPreloadedFilters()
                  .withFilterFiles(inFiles ? (1 << 20) / divisor : 0));
      Runs runs = own.await(opener.open(root));
      TieredDb db =
          new TieredDb(
              own,
              runs,
              () -> CompletableFuture.completedFuture(runs),
              DbConfig.defaults().withCacheBytes(heap / 16));
      live = new Present(db, runs, heap * 3 / 8, own);
      rules = new TxRules(live);
    }

    Frame commit(EncodedRequest request) {
      Db db = live.latest();
      Plan plan = rules.plan(db, request);
      fetch(db, rules.firstReads(db, plan));
      fetch(db, rules.secondReads(db, plan));
      rules.rehearse(db, plan, recent);
      Stamp stamp = new Stamp("bench", new Position(db.t(), settled, false), Long.MAX_VALUE / 2);
      Frame frame = rules.apply(db, plan, stamp, recent).frame();
      live.append(frame);
      settled = frame.instantMicros();
      return frame;
    }

    private void fetch(Db db, List<Scan> scans) {
      own.await(db.prefetch(scans));
      rules.keep(scans);
    }
  }

  private Growth(long divisor, double[] sizes) {
    this.divisor = divisor;
    this.sizes = sizes;
    long ticks = (long) (sizes[sizes.length - 1] * 1.1e9 + 1e9) / divisor / Scale.MEAN_FACTS_PER_WRITE;
    past = StandardLoad.of(new Scale(7, (int) (500_000 / divisor), ticks)).past();
  }

  public static void main(String[] args) {
    for (double[] sizes : LOADS) {
      report(new Growth(Long.parseLong(args[0]), sizes), args);
    }
  }

  private static void report(Growth growth, String[] args) {
    List<Store> stores = growth.build();
    for (int i = 0; i < 3; i++) {
      growth.measure(stores.getLast(), stores.getLast().merged, 16, i > 0);
    }
    for (String limit : Arrays.copyOfRange(args, 1, args.length)) {
      for (Store store : stores) {
        System.out.printf(
            "| %s | %s | %s | %s |%n",
            limit,
            store.billions,
            growth.measure(store, store.merged, Double.parseDouble(limit), false),
            growth.measure(store, store.merged, Double.parseDouble(limit), true));
      }
    }
  }

  /** Runs the load once, and keeps both kinds of root at each size. */
  private List<Store> build() {
    Writer writer = new Writer(List.of(), Position.NEVER, 2 * GIB, GIB, false);
    List<Store> stores = new ArrayList<>();
    List<RunRef> capped = new ArrayList<>();
    List<RunRef> merged = new ArrayList<>();
    List<Frame> frames = new ArrayList<>();
    long datoms = 0;
    long facts = 0;
    for (long t = 1; stores.size() < sizes.length || stores.getLast().next.size() < WARMING + MEASURED; t++) {
      Frame frame = writer.commit(request(t));
      stores.stream().filter(s -> s.next.size() < WARMING + MEASURED).forEach(s -> s.next.add(frame));
      frames.add(frame);
      datoms += frame.datomCount();
      facts += frame.datomCount() - 4;
      if (datoms < LARGE_RUN / divisor) {
        continue;
      }
      Schema schema = writer.live.latest().schema();
      if (stores.size() < sizes.length && facts * divisor >= sizes[stores.size()] * 1e9) {
        List<RunRef> small = smallRuns(frames, schema);
        stores.add(
            new Store(
                sizes[stores.size()], concat(capped, small), concat(merged, small), new ArrayList<>(), writer.settled));
      }
      capped.add(runWriter.write(job(), frames, schema));
      merged.add(capped.getLast());
      for (int left = capped.size(), tier = 0; left % 4 == 0 && tier < 3; left /= 4, tier++) {
        List<RunRef> four = merged.subList(merged.size() - 4, merged.size());
        RunRef run = runWriter.merge(job(), List.copyOf(four), schema, RunWriter.Throttle.NONE);
        four.clear();
        merged.add(run);
      }
      writer.live.adopt(writer.own.await(writer.opener.open(merged)));
      frames = new ArrayList<>();
      datoms = 0;
    }
    return stores;
  }

  /** Stands for the tiers below the large size, which hold seven or eight runs on average. */
  private List<RunRef> smallRuns(List<Frame> frames, Schema schema) {
    List<RunRef> runs = new ArrayList<>();
    int[] ends = {0, 16, 32, 48, 52, 56, 60, 62, 64};
    for (int i = 1; i < ends.length; i++) {
      List<Frame> part = frames.subList(frames.size() * ends[i - 1] / 64, frames.size() * ends[i] / 64);
      runs.add(runWriter.write(job(), part, schema));
    }
    return runs;
  }

  /** Returns the runs, the requests of a transaction, and its least processor time in µs. */
  private String measure(Store store, List<RunRef> root, double filterGib, boolean inFiles) {
    List<EncodedRequest> requests = store.next.stream().map(frame -> request(frame.t())).toList();
    long leastNs = Long.MAX_VALUE;
    long asked = 0;
    for (int round = 0; round < ROUNDS && (round == 0 || leastNs < SLOW_NS); round++) {
      Writer writer = new Writer(root, store.settled, HEAP / divisor, (long) (filterGib * GIB / divisor), inFiles);
      requests.subList(0, WARMING).forEach(writer::commit);
      long before = storage.requests();
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      List<Frame> made = requests.subList(WARMING, requests.size()).stream().map(writer::commit).toList();
      leastNs = Math.min(leastNs, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs);
      asked = storage.requests() - before;
      if (!made.equals(store.next.subList(WARMING, requests.size()))) {
        throw new AssertionError("a writer with little memory made other transactions");
      }
    }
    return "%d | %.2f | %.0f".formatted(root.size(), (double) asked / MEASURED, leastNs / 1e3 / MEASURED);
  }

  private EncodedRequest request(long t) {
    Tx tx = past.transaction(t);
    return EncodedRequest.of(new TxRequest(tx.data(), tx.key(), tx.user(), null));
  }

  private SegmentId.Job job() {
    return new SegmentId.Job(1, ++jobs);
  }

  private static List<RunRef> concat(List<RunRef> older, List<RunRef> newer) {
    List<RunRef> all = new ArrayList<>(older);
    all.addAll(newer);
    return all;
  }
}
