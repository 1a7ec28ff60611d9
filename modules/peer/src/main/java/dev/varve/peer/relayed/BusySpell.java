package dev.varve.peer.relayed;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a peer that calls again and again for the same things, on a database that would fit its
 * cache, follow the feed for a while. What it holds then stays current with no call, and it runs
 * its queries itself. It still gets what it lacks from the relays. Thread-safe.
 */
final class BusySpell {
  /**
   * So many such calls within the time start a spell: three times a peer's rate in the usual load.
   */
  private static final int CALLS = 250;

  private static final long WITHIN_NS = Duration.ofMillis(500).toNanos();

  /** A peer that is still busy starts the next spell at once, with all that it holds. */
  private static final long LENGTH_NS = Duration.ofMinutes(2).toNanos();

  /** An overloaded peer has no time to load the engine, and can shed only reads that call. */
  private static final long CALM_NS = Duration.ofMinutes(1).toNanos();

  /** A datom takes about twice this, and a peer seldom reads all of them. */
  private static final int CACHE_BYTES_PER_DATOM = 12;

  private final Host host;
  private final Relays relays;
  private final Direct direct;
  private final Runnable handOver;
  private final Supplier<Db> newest;
  private final long mostDatoms;
  private volatile @Nullable TieredDb own;
  private volatile Runnable wake = () -> {};
  private volatile long startNs;
  private volatile long crowdedNs;
  private CompletableFuture<Unit> starting = Unit.done();

  // A race only loses a count.
  private final int[] queries = new int[16];
  private int calls;
  private long countedFromNs;

  /** Takes what brings all that the peer holds into its own database. That may block. */
  BusySpell(
      Host host,
      Relays relays,
      Direct direct,
      Runnable handOver,
      Supplier<Db> newest,
      long cacheBytes) {
    this.host = host;
    this.relays = relays;
    this.direct = direct;
    this.handOver = handOver;
    this.newest = newest;
    mostDatoms = cacheBytes / CACHE_BYTES_PER_DATOM;
    countedFromNs = host.nowNs();
    crowdedNs = countedFromNs - CALM_NS;
    host.metrics()
        .gauge("peer_busy", "1 while it follows the feed to save calls", () -> isOn() ? 1 : 0);
  }

  /** Takes what has the peer's position move with its own feed, once a spell has started. */
  void onStart(Runnable action) {
    wake = action;
  }

  /** Tells whether the peer's cache is still to be handed to its own database. */
  synchronized boolean isStarting() {
    return !starting.isDone();
  }

  boolean isOn() {
    return own != null;
  }

  /** Returns the database that follows the feed, during a spell in which it has reached t. */
  @Nullable TieredDb reaching(long t) {
    TieredDb db = own;
    return db != null && db.tiers().t() >= t ? db : null;
  }

  /** Counts a call for a history that the peer had before. */
  void countRepeat() {
    if (++calls >= CALLS) {
      review();
    }
  }

  /** Counts a query that a relay has answered, if it is one of the last few again. */
  void countQuery(int hash) {
    int slot = hash & (queries.length - 1);
    if (queries[slot] == hash) {
      countRepeat();
    }
    queries[slot] = hash;
  }

  /**
   * Ends a spell that has run its length, or is overloaded. The caller keeps {@link Direct} open
   * until then. For one thread.
   */
  void endIfDue() {
    long nowNs = host.nowNs();
    if (isOn() && relays.queue.isCrowded()) {
      crowdedNs = nowNs;
      own = null;
    } else if (isOn() && nowNs - startNs > LENGTH_NS) {
      own = null;
    }
  }

  private synchronized void review() {
    if (calls < CALLS) {
      return;
    }
    long nowNs = host.nowNs();
    if (isCalm() && nowNs - countedFromNs < WITHIN_NS && !isOn() && starting.isDone()) {
      starting = host.spawn(this::startIfSmall);
    }
    calls = 0;
    countedFromNs = nowNs;
  }

  private boolean isCalm() {
    long nowNs = host.nowNs();
    if (relays.queue.isCrowded() || relays.queue.isHeldUp()) {
      crowdedNs = nowNs;
    }
    return nowNs - crowdedNs >= CALM_NS;
  }

  private Unit startIfSmall() {
    Db db = newest.get();
    boolean fits = db.estimate(Scan.all(Index.EAVT)) <= mostDatoms;
    TieredDb reached = fits && isCalm() ? direct.reaching(db.t()) : null;
    if (reached != null && isCalm()) {
      startNs = host.nowNs();
      own = reached;
      wake.run();
      handOver.run();
    }
    return Unit.UNIT;
  }
}
