package dev.varve.db;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.lists.Holders;
import dev.varve.db.lists.Spans;
import dev.varve.db.lists.Tenures;
import dev.varve.db.novelty.Tiers;
import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.flow.FifoCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Holders} of the common values that queries test many entities for. Thread-safe.
 *
 * <p>They are fetched from the runs once the tests made without them could have cost as much. A
 * query that would spend a good part of that alone waits for them. They still have to be asked
 * about every entity of a list, and for past dates they leave some tests to be made. Once all this
 * has cost as much as a scan of the value's history, that is made in the background, and its {@link
 * Spans} take the holders' place if there is room.
 */
public final class Sieves {
  private static final Logger LOG = LoggerFactory.getLogger(Sieves.class);

  /** What testing one entity costs, in datoms scanned. */
  private static final int TEST_COST = 1024;

  /** What bitmaps are charged for an entity that needs no test, and the many sieved out with it. */
  private static final int SIEVING_COST = 16;

  /** The same at a past date, where some need a test. */
  private static final int DOUBT_COST = 128;

  /** A query waits for a fetch that costs up to so many times its own tests. */
  private static final int WORTH_WAITING = 8;

  /** A query itself catches up on at most this many transactions. */
  private static final int LONGEST_CATCH_UP = 1 << 16;

  /** And on at most so many datoms, since every query that arrives meanwhile does so too. */
  private static final int MOST_CHANGES = 1 << 14;

  private static final int MOST_CHANGED_BYTES = 2 << 20;

  /** Values are kept as keys, by their number, so a longer one gets no sieve. */
  private static final int MOST_VALUE_BYTES = 1 << 10;

  /** What the want of a value's holders has cost, and the fetch that is under way. */
  private static final class Demand {
    long spent;
    long cost;
    long dueAt;
    @Nullable CompletableFuture<@Nullable Holders> fetching;
  }

  private final TieredDb source;
  private final long eraBytes;
  private final long leastDatoms;
  private final FifoCache<Key, Tenures> kept;
  private final Cache<Key, Demand> demands =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1024).build();
  private final Cache<Key, Demand> doubts =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1024).build();
  private final LongConsumer fetchTime;

  private final LongAdder scanned;
  private final Semaphore scans = new Semaphore(1);

  /** Bounds the heap that fetches take. */
  private final Semaphore fetches = new Semaphore(2);

  public Sieves(TieredDb source, DbConfig config, Metrics metrics) {
    this.source = source;
    long maxBytes = config.sieveBytes();
    eraBytes = maxBytes / 4 * 3;
    leastDatoms = config.maxLookupDatoms() / 32;
    kept =
        new FifoCache<>(
            maxBytes,
            held -> Math.clamp(held.heapBytes() + MOST_VALUE_BYTES, 0, Integer.MAX_VALUE),
            (unused, unused2) -> {});
    scanned = metrics.counter("db_spans", "Common values whose whole history was scanned");
    fetchTime = metrics.timer("db_sieve", "Time to fetch the holders of a common value");
    metrics.gauge(
        "db_sieve_bytes",
        "Heap taken by the holders of common values",
        () -> (double) kept.bytes());
  }

  /** As {@link Db#sieve}, at a t that has been committed. */
  public Sieve of(Key key, long t, int candidates) {
    if (key.valueHeapBytes() > MOST_VALUE_BYTES) {
      return Sieve.OPEN;
    }
    Tenures tenures = kept.get(key);
    if (tenures instanceof Spans spans) {
      if (spans.canReach(t) && !isFarBehind(spans, t) && catchUp(key, spans, t)) {
        return spans.at(t);
      }
      kept.remove(key);
    }
    Holders known = tenures instanceof Holders holders ? holders : null;
    if (known != null && candidates > 0) {
      scanIfRepaid(key, (long) candidates * (t < known.coversT() ? DOUBT_COST : SIEVING_COST));
    }
    Holders reached = known == null || isFarBehind(known, t) ? null : caughtUp(key, known, t);
    long indexedT = source.tiers().indexedT();
    if (reached == null && (known == null || known.coversT() < indexedT)) {
      Holders start = known == null ? Holders.NONE : known;
      Holders fetched =
          repaid(
              key,
              candidates,
              start.coversT(),
              indexedT,
              false,
              later -> keep(key, start.plus(later, eraBytes)));
      reached = fetched == null ? null : caughtUp(key, fetched, t);
    }
    if (reached == null) {
      return Sieve.OPEN;
    }
    Holders holders = reached;
    Holders.Era era = holders.eraOf(t);
    Holders finer =
        era == null || !era.coarse() || era.lastT() > source.tiers().indexedT()
            ? null
            : repaid(
                key,
                candidates,
                era.afterT(),
                era.lastT(),
                true,
                eras -> keep(key, holders.refined(eras, eraBytes)));
    return (finer != null && t <= finer.coversT() ? finer : holders).at(t);
  }

  private boolean isFarBehind(Tenures holders, long t) {
    return Math.min(t, source.tiers().indexedT()) - holders.coversT() > LONGEST_CATCH_UP;
  }

  /** Fetches a stretch's holdings if they are due, and returns null unless it waited for them. */
  private @Nullable Holders repaid(
      Key key,
      int candidates,
      long afterT,
      long upToT,
      boolean byEra,
      Function<List<Holding>, Holders> use) {
    if (candidates == 0) {
      return null;
    }
    long saving = (long) candidates * TEST_COST;
    Demand demand = demands.get(key, unused -> new Demand());
    Runs.Read read = new Runs.Read(scan(key), afterT, upToT, false);
    CompletableFuture<@Nullable Holders> fetching;
    boolean starts;
    boolean waits;
    synchronized (demand) {
      demand.spent += saving;
      fetching = demand.fetching;
      starts = fetching == null;
      if (fetching == null) {
        if (!isDue(demand, key, read) || !fetches.tryAcquire()) {
          return null;
        }
        fetching = new CompletableFuture<>();
        demand.fetching = fetching;
      }
      waits = saving * WORTH_WAITING >= demand.cost;
    }
    if (starts) {
      fetch(key, read, byEra, use, fetching);
    }
    return waits ? source.host.await(fetching.thenApply(Optional::ofNullable)).orElse(null) : null;
  }

  private boolean isDue(Demand demand, Key key, Runs.Read read) {
    if (demand.spent < demand.dueAt) {
      return false;
    }
    Tiers now = source.tiers();
    Runs runs = source.runs.get();
    long datoms =
        runs.estimate(new Runs.Read(read.scan(), 0, now.indexedT(), false))
            + now.novelty().links(key.link(), now.indexedT(), (int) leastDatoms);
    demand.cost = runs.holdingsCost(read);
    demand.dueAt = datoms < leastDatoms ? 2 * demand.spent : demand.cost;
    return demand.spent >= demand.dueAt;
  }

  private void fetch(
      Key key,
      Runs.Read read,
      boolean byEra,
      Function<List<Holding>, Holders> use,
      CompletableFuture<@Nullable Holders> done) {
    long startNs = source.host.nowNs();
    source
        .runs
        .read(runs -> runs.holdings(read, byEra))
        .thenApply(use)
        .whenComplete((holders, failure) -> {
          demands.invalidate(key);
          fetches.release();
          fetchTime.accept(source.host.nowNs() - startNs);
          if (failure != null) {
            LOG.warn(
                "queries go on without the holders of a value of attribute {}", key.id(), failure);
          }
          done.complete(holders);
        });
  }

  private void scanIfRepaid(Key key, long cost) {
    Demand demand = doubts.get(key, unused -> new Demand());
    long t = source.tiers().indexedT();
    synchronized (demand) {
      demand.spent += cost;
      if (demand.spent < demand.dueAt) {
        return;
      }
      demand.cost = source.runs.get().estimate(new Runs.Read(scan(key), 0, t, false));
      demand.dueAt = demand.spent < demand.cost ? demand.cost : 2 * demand.spent;
      if (demand.spent < demand.cost || !hasRoomForSpans() || !scans.tryAcquire()) {
        return;
      }
    }
    source
        .host
        .spawnHeavy(
            "db-spans",
            () -> {
              Spans spans = new Spans(t, eraBytes / 3);
              spans.fill(source.scanner.history(scan(key), 0, t, List.of(), null), t);
              // A long scan ends far behind a busy log.
              long laterT = source.tiers().t();
              spans.fill(source.scanner.history(scan(key), t, laterT, List.of(), null), laterT);
              kept.merge(key, spans, (unused, newer) -> newer);
              scanned.increment();
              return spans;
            })
        .whenComplete((unused, failure) -> {
          doubts.invalidate(key);
          scans.release();
          if (failure != null) {
            LOG.warn(
                "queries go on without the spans of a value of attribute {}", key.id(), failure);
          }
        });
  }

  /** Counts the families in the runs, since a restore leaves a wide gap below the last one. */
  private long families() {
    return source.runs.get().familiesAfter(0).getLongCardinality();
  }

  private boolean hasRoomForSpans() {
    long taken = kept.values().filter(Spans.class::isInstance).mapToLong(Tenures::heapBytes).sum();
    return taken + Spans.heapBytesFor(families()) <= eraBytes;
  }

  /** Returns null if too much has changed. */
  private @Nullable Holders caughtUp(Key key, Holders known, long t) {
    if (t <= known.coversT()) {
      return known;
    }
    List<Datom> changes = changes(key, known.coversT(), t);
    if (changes == null) {
      return null;
    }
    Holding later = Holding.empty(known.coversT(), t);
    changes.forEach(datom -> later.see(datom.e(), datom.added()));
    return keep(key, known.plus(List.of(later), eraBytes));
  }

  /** Tells whether the spans now reach t. */
  private boolean catchUp(Key key, Spans spans, long t) {
    long afterT = spans.coversT();
    if (afterT >= t) {
      return true;
    }
    List<Datom> changes = changes(key, afterT, t);
    if (changes != null) {
      long bytesBefore = spans.heapBytes();
      spans.extend(changes, t);
      if (spans.heapBytes() != bytesBefore) {
        kept.merge(key, spans, (unused, newer) -> newer);
      }
    }
    return changes != null;
  }

  /**
   * Returns a value's datoms in a stretch, each entity's in order of time, unless they are many.
   */
  private @Nullable List<Datom> changes(Key key, long afterT, long t) {
    Tiers now = source.tiers();
    long sweptT = Math.clamp(now.sweptT(), afterT, t);
    List<Datom> recent =
        sweptT == t
            ? new ArrayList<>()
            : now.novelty().linked().get((int) key.id())
                ? now.novelty().readUpTo(key, sweptT, t, MOST_CHANGES, MOST_CHANGED_BYTES)
                : null;
    if (recent == null) {
      return null;
    }
    recent.sort(Index.EAVT.historyOrder());
    if (afterT < sweptT) {
      NonBlockingAttempt.beforeSlowWork();
      List<Runs.Read> read = List.of(new Runs.Read(scan(key), afterT, sweptT, false));
      Runs.Fetched indexed =
          source.host.await(source.runs.read(runs -> runs.fetch(read, MOST_CHANGES))).getFirst();
      if (!indexed.complete()) {
        return null;
      }
      recent.addAll(0, indexed.datoms());
    }
    return recent;
  }

  private Holders keep(Key key, Holders holders) {
    kept.merge(key, holders, (old, next) -> old instanceof Spans ? old : next);
    return holders;
  }

  private Scan scan(Key key) {
    int a = (int) key.id();
    return key.value() instanceof Long target && Datoms.isRef(a, source.tiers().schema())
        ? Scan.refsTo(target, a)
        : key.scan();
  }
}
