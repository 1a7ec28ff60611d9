package dev.varve.db;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.varve.index.run.Runs;
import dev.varve.model.Scan;
import dev.varve.runtime.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Holders} of the common values that queries test many entities for. Thread-safe.
 *
 * <p>Gathering them takes a scan of the value's whole history. That is done in the background, one
 * value at a time, once the tests made without them could have cost as much as the scan.
 */
final class Sieves {
  private static final Logger LOG = LoggerFactory.getLogger(Sieves.class);

  /** What fetching one family costs, in datoms scanned. */
  private static final int FAMILY_COST = 1024;

  /** A query itself catches up on at most this many transactions. */
  private static final int LONGEST_CATCH_UP = 1 << 16;

  private static final class Demand {
    long spent;
    long dueAt;
  }

  private final TieredDb source;
  private final long maxBytes;
  private final long leastDatoms;
  private final Cache<Key, Holders> kept;
  private final Cache<Key, Demand> demands =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1024).build();
  private final AtomicBoolean gathering = new AtomicBoolean();
  private final LongConsumer gatherTime;

  Sieves(TieredDb source, DbConfig config, Metrics metrics) {
    this.source = source;
    maxBytes = config.cacheBytes() / 8;
    leastDatoms = config.maxLookupDatoms() / 32;
    kept =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Key, Holders>weigher(
                (_, holders) -> Math.clamp(holders.heapBytes(), 0, Integer.MAX_VALUE))
            .build();
    gatherTime = metrics.timer("db_sieve", "Time to gather the holders of a common value");
    Policy.Eviction<Key, Holders> eviction = kept.policy().eviction().orElseThrow();
    metrics.gauge(
        "db_sieve_bytes",
        "Heap taken by the holders of common values",
        () -> (double) eviction.weightedSize().orElseThrow());
  }

  /** As {@link Db#sieve}, at a t that has been committed. */
  Sieve of(Key key, long t, int candidates) {
    Holders known = kept.getIfPresent(key);
    if (known != null && t - known.coversT() <= LONGEST_CATCH_UP) {
      return (t <= known.coversT() ? known : extend(key, known, t)).at(t);
    }
    if (candidates > 0
        && isWorthGathering(key, candidates)
        && gathering.compareAndSet(false, true)) {
      demands.invalidate(key);
      CompletableFuture<?> _ =
          source
              .host
              .spawnHeavy("db-sieve", () -> gather(key))
              .whenComplete((_, failure) -> {
                gathering.set(false);
                if (failure != null) {
                  LOG.warn(
                      "queries go on without the holders of a value of attribute {}",
                      key.id(),
                      failure);
                }
              });
    }
    return Sieve.OPEN;
  }

  private boolean isWorthGathering(Key key, int candidates) {
    Demand demand = demands.get(key, _ -> new Demand());
    synchronized (demand) {
      demand.spent += (long) candidates * FAMILY_COST;
      if (demand.spent < demand.dueAt) {
        return false;
      }
      Tiers now = source.tiers();
      long datoms =
          source.runs.get().estimate(new Runs.Read(scan(key), 0, now.indexedT(), false))
              + now.novelty().links(key.link(), now.indexedT(), (int) leastDatoms);
      demand.dueAt = datoms < leastDatoms ? 2 * demand.spent : datoms;
      return demand.spent >= demand.dueAt;
    }
  }

  private Holders gather(Key key) {
    long startNs = source.host.nowNs();
    Holders holders = extend(key, Holders.none(), source.tiers().t());
    gatherTime.accept(source.host.nowNs() - startNs);
    return holders;
  }

  private Holders extend(Key key, Holders known, long t) {
    Holders later =
        known.plus(
            source.scanner.history(scan(key), known.coversT(), t, List.of(), _ -> {}),
            t,
            maxBytes / 2);
    kept.asMap().merge(key, later, (old, _) -> old.coversT() > t ? old : later);
    return later;
  }

  private Scan scan(Key key) {
    int a = (int) key.id();
    return key.value() instanceof Long target && Datoms.isRef(a, source.tiers().schema())
        ? Scan.refsTo(target, a)
        : key.scan();
  }
}
