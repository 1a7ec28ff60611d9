package dev.varve.db;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.model.Scan;
import dev.varve.runtime.Metrics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Holders} of the common values that queries test many entities for. Thread-safe.
 *
 * <p>They are fetched from the runs once the tests made without them could have cost as much. A
 * query that would spend that much alone waits for them.
 */
final class Sieves {
  private static final Logger LOG = LoggerFactory.getLogger(Sieves.class);

  /** What testing one entity costs, in datoms scanned. */
  private static final int TEST_COST = 1024;

  /** A query itself catches up on at most this many transactions. */
  private static final int LONGEST_CATCH_UP = 1 << 16;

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
  private final Cache<Key, Holders> kept;
  private final Cache<Key, Demand> demands =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1024).build();
  private final LongConsumer fetchTime;

  /** Bounds the heap that fetches take. */
  private final Semaphore fetches = new Semaphore(2);

  Sieves(TieredDb source, DbConfig config, Metrics metrics) {
    this.source = source;
    long maxBytes = config.cacheBytes() / 8;
    eraBytes = maxBytes / 4 * 3;
    leastDatoms = config.maxLookupDatoms() / 32;
    kept =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Key, Holders>weigher(
                (_, holders) -> Math.clamp(holders.heapBytes(), 0, Integer.MAX_VALUE))
            .build();
    fetchTime = metrics.timer("db_sieve", "Time to fetch the holders of a common value");
    Policy.Eviction<Key, Holders> eviction = kept.policy().eviction().orElseThrow();
    metrics.gauge(
        "db_sieve_bytes",
        "Heap taken by the holders of common values",
        () -> (double) eviction.weightedSize().orElseThrow());
  }

  /** As {@link Db#sieve}, at a t that has been committed. */
  Sieve of(Key key, long t, int candidates) {
    Holders known = kept.getIfPresent(key);
    if (known == null || isFarBehind(known, t)) {
      Holders start = known == null ? Holders.NONE : known;
      long indexedT = source.tiers().indexedT();
      known =
          repaid(
              key,
              candidates,
              start.coversT(),
              indexedT,
              false,
              later -> keep(key, start.plus(later, eraBytes)));
      if (known == null) {
        return Sieve.OPEN;
      }
    }
    Holders holders = t <= known.coversT() ? known : caughtUp(key, known, t);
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

  private boolean isFarBehind(Holders holders, long t) {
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
    Demand demand = demands.get(key, _ -> new Demand());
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
      waits = saving >= demand.cost;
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

  private Holders caughtUp(Key key, Holders known, long t) {
    Holding later = Holding.empty(known.coversT(), t);
    source
        .scanner
        .history(scan(key), known.coversT(), t, List.of(), _ -> {})
        .forEachRemaining(datom -> later.see(datom.e(), datom.added()));
    return keep(key, known.plus(List.of(later), eraBytes));
  }

  private Holders keep(Key key, Holders holders) {
    kept.put(key, holders);
    return holders;
  }

  private Scan scan(Key key) {
    int a = (int) key.id();
    return key.value() instanceof Long target && Datoms.isRef(a, source.tiers().schema())
        ? Scan.refsTo(target, a)
        : key.scan();
  }
}
