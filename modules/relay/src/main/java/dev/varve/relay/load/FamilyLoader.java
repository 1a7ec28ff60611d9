package dev.varve.relay.load;

import dev.varve.feed.Follower;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.relay.store.FamilyHeader;
import dev.varve.relay.store.FamilyRecord;
import dev.varve.relay.store.NamedFamilies;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a relay's store of families from the runs, in the background. A relay is asked for its
 * coldest open claim about once in half an hour, so filling on demand would never converge.
 *
 * <p>At a start with nothing to restore, and after a jump, it loads the families that were written
 * most recently, and the small ones that those name. It takes what it can from its {@link
 * Siblings}. After that it loads those that are written or named while absent. It does so at random
 * moments, so that all relays do not ask one storage node for a family at once.
 */
public final class FamilyLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FamilyLoader.class);

  /** Few claims that were written in the last sixth of the recent past have closed since. */
  private static final int RECENT_PER_LATEST = 6;

  private static final Duration PACE = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_STEP = Duration.ofMillis(500);

  /** A relay that has loaded nothing for so long is most likely cut off from storage. */
  private static final Duration STALL = Duration.ofSeconds(3);

  /** More than the store takes for a datom, on average. */
  private static final int BYTES_PER_DATOM = 24;

  /** In one step. Peers that make no read still ask for the news. */
  private static final int FEW_READS = 100;

  private static final int FAMILIES_PER_FETCH = 512;
  private static final int MOST_WORKERS = 16;
  private static final int HEAP_PER_WORKER = 128 << 20;

  /** One computes while another waits for storage. More would starve the feed and the compiler. */
  private static final int WORKERS_PER_CORE = 2;

  /** A search of an old run ends once so many families have had next to no recent ones. */
  private static final int MOST_STALE_FAMILIES = 1 << 15;

  private static final int STALE_PER_RECENT = 16;

  private final Host host;
  private final RelayDb db;
  private final Siblings siblings;
  private final LongAdder copied;
  private final Follower follower;
  private final int maxDatoms;
  private final long recentTransactions;
  private final boolean restored;
  private final Loop loop;
  private final LongAdder loaded;
  private volatile int warmAfterJumps = -1;
  private volatile long stallsAtNs;
  private volatile long recoveredAtNs;
  private volatile boolean closed;

  /** Whether the whole database does. Families that are not recent are then worth keeping too. */
  private boolean allFits;

  private Runnable beforeWarm = () -> {};
  private LongSupplier reads = () -> 0;
  private long readsSeen;

  /**
   * Makes one that has yet to be started.
   *
   * @param restored whether the store began with all that a warm relay had
   */
  public FamilyLoader(
      Host host,
      RelayDb db,
      Siblings siblings,
      Follower follower,
      int maxDatoms,
      long recentTransactions,
      boolean restored) {
    this.host = host;
    this.db = db;
    this.siblings = siblings;
    this.copied =
        host.metrics()
            .counter("relay_copied_families", "Families taken from other relays while loading");
    this.follower = follower;
    this.maxDatoms = maxDatoms;
    this.recentTransactions = recentTransactions;
    this.restored = restored;
    this.recoveredAtNs = host.nowNs();
    this.stallsAtNs = host.nowNs() + (restored ? 0 : STALL.toNanos());
    this.loop = host.newLoop("relay-loader");
    this.loaded =
        host.metrics().counter("relay_loaded_families", "Families loaded in the background");
    host.metrics()
        .gauge(
            "relay_warm",
            "1 once the recently written families are loaded",
            () -> isWarm() ? 1 : 0);
  }

  /**
   * Starts loading once the database is live, since an import makes a relay jump all the time.
   *
   * @param allReads counts the requests that the relay has had
   * @param lastStep runs when the store has been filled, before it counts as warm
   */
  public void start(LongSupplier allReads, Runnable lastStep) {
    reads = allReads;
    beforeWarm = lastStep;
    loop.execute(this::step);
  }

  /** Tells whether the recently written families are loaded, and those that they name. */
  public boolean isWarm() {
    return warmAfterJumps == db.jumps() && !closed;
  }

  /** Tells whether it is on its way to being warm, and has lately got further. */
  public boolean isFilling() {
    return !isWarm() && host.nowNs() - stallsAtNs < 0;
  }

  /** Tells whether it is filling, or its peers may still be making up for that time. */
  public boolean isRecovering() {
    return isFilling() || host.nowNs() - recoveredAtNs < 0;
  }

  private void noteProgress() {
    stallsAtNs = host.nowNs() + STALL.toNanos();
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
  }

  private void step() {
    boolean hurries = false;
    try {
      if (isWarm()) {
        db.forgetOldWrites();
        new Load(db.takeWanted(), RelayDb.Reason.WRITTEN, 0).run();
        new Load(db.named.take(), RelayDb.Reason.NAMED, 0).run();
        hurries = loadStamps();
      } else if (follower.position().live()) {
        int jumps = db.jumps();
        if (!restored || jumps > 0) {
          warmUp();
        }
        beforeWarm.run();
        warmAfterJumps = jumps;
      }
    } catch (VarveException e) {
      LOG.info("Cannot load families for now: {}", e.getMessage());
    } finally {
      Duration pause = PACE.plusNanos(host.random().nextLong(PACE.toNanos()));
      loop.schedule(hurries ? Duration.ZERO : pause, this::step);
    }
  }

  /**
   * Takes a quarter of a core at most, since reads only get cheaper by it. While next to nobody
   * reads it takes all the cores, and then tells that it needs no pause.
   */
  private boolean loadStamps() {
    long readsBefore = readsSeen;
    readsSeen = reads.getAsLong();
    boolean isIdle = readsSeen - readsBefore < FEW_READS;
    long startNs = host.nowNs();
    boolean hasMore = true;
    while (hasMore && !closed && host.nowNs() - startNs < PACE.toNanos() / 2) {
      hasMore = db.stamps.loadEarlier(host, db.latest(), isIdle ? host.cores() : 1);
    }
    return hasMore && isIdle;
  }

  private void warmUp() {
    long startNs = host.nowNs();
    catchUp();
    Runs runs = db.tiered.runs();
    long recentT = runs.indexedT() - recentTransactions;
    long datoms = runs.estimate(new Runs.Read(Scan.all(Index.EAVT), 0, runs.indexedT(), false));
    allFits = datoms * BYTES_PER_DATOM < db.families.capacityBytes();
    // The last has those of a run that began earlier, which may be years of closed claims.
    List<RoaringBitmap> byAge =
        List.of(
            runs.familiesSurelyAfter(runs.indexedT() - recentTransactions / RECENT_PER_LATEST),
            runs.familiesSurelyAfter(recentT),
            runs.familiesAfter(recentT));
    loadTogether(byAge, RelayDb.Reason.RECENT, recentT);
    loadTogether(List.of(db.takeWanted()), RelayDb.Reason.WRITTEN, 0);
    loadTogether(List.of(db.named.take()), RelayDb.Reason.NAMED, 0);
    long tookNs = host.nowNs() - startNs;
    recoveredAtNs = host.nowNs() + 2 * tookNs;
    LOG.info(
        "Holding {} families in {} MiB, after {} ms of loading",
        db.families.size(),
        db.families.usedBytes() >> 20,
        tookNs / 1_000_000);
  }

  /** Peers leave a relay that is behind, so the feed has the cores while it has a backlog. */
  private void catchUp() {
    Position now = new Position(0, host.wallMicros(), false);
    long t;
    do {
      t = follower.position().t();
      host.await(follower.within(now, CATCH_UP_STEP, true));
      if (follower.position().t() == t) {
        return;
      }
      noteProgress();
    } while (now.isAfter(follower.position()));
  }

  /** Loads this relay's part of some sets, by when the others may have loaded the rest. */
  private void loadTogether(List<RoaringBitmap> sets, RelayDb.Reason reason, long recentT) {
    sets.forEach(families -> new Load(siblings.own(families), reason, recentT).runOnAllCores());
    sets.forEach(families -> new Load(families, reason, recentT).runOnAllCores());
  }

  /** The loading of a set of families, from the highest down. Several threads may run it. */
  private final class Load {
    private final RoaringBitmap left;
    private final RelayDb.Reason reason;
    private final long recentT;
    private final int jumps = db.jumps();

    /** Rises with each family that was last written before {@link #recentT}, and else falls. */
    private final AtomicInteger stale = new AtomicInteger();

    Load(RoaringBitmap families, RelayDb.Reason reason, long recentT) {
      this.left = db.lacking(families, reason);
      this.reason = reason;
      this.recentT = recentT;
    }

    void runOnAllCores() {
      if (!left.isEmpty()) {
        CompletableFuture<?>[] workers =
            new CompletableFuture<?>
                [Math.clamp(
                    host.heapBytes() / HEAP_PER_WORKER,
                    1,
                    Math.min(MOST_WORKERS, WORKERS_PER_CORE * host.cores()))];
        Arrays.setAll(workers, _ -> host.spawnHeavy("relay-warm-up", this::run));
        host.await(CompletableFuture.allOf(workers).thenApply(_ -> Unit.UNIT));
      }
    }

    Unit run() {
      for (RoaringBitmap some = next(); !some.isEmpty() && !hasEnded(); some = next()) {
        if (!isWarm()) {
          copy(some);
        }
        long t = db.indexedT();
        db.tiered
            .runs()
            .families(
                some,
                t,
                reason == RelayDb.Reason.NAMED
                    ? Math.min(maxDatoms, NamedFamilies.MOST_DATOMS)
                    : maxDatoms,
                (family, datoms) -> take(family, datoms, t));
        noteProgress();
      }
      return Unit.UNIT;
    }

    /** Takes out of some families those that their owner gives. */
    private void copy(RoaringBitmap some) {
      RoaringBitmap unasked = some.clone();
      for (CacheChunk chunk; !unasked.isEmpty() && (chunk = siblings.ask(unasked)) != null; ) {
        long coversT = chunk.coversT();
        chunk.forEach((whole, _) -> {
          FamilyHeader header = whole.header();
          boolean isHeld = !header.parts().isEmpty();
          if (isHeld || reason == RelayDb.Reason.RECENT) {
            count(header.lastT());
            some.remove((int) header.family());
          }
          if (isHeld) {
            db.offer(whole, Math.max(coversT, header.lastT()), reason);
            copied.increment();
          }
        });
        unasked.remove(chunk.below(), CacheChunk.TOP);
      }
    }

    private boolean hasEnded() {
      return closed
          || db.jumps() != jumps
          || stale.get() > MOST_STALE_FAMILIES
          || (reason == RelayDb.Reason.RECENT && db.families.isNearlyFull());
    }

    /** Returns the highest that are left, of one stripe. */
    private synchronized RoaringBitmap next() {
      RoaringBitmap some = new RoaringBitmap();
      left.reverseStream()
          .limit(FAMILIES_PER_FETCH)
          .takeWhile(family -> isWarm() || Siblings.stripe(family) == Siblings.stripe(left.last()))
          .forEach(some::add);
      left.andNot(some);
      return some;
    }

    private void take(long family, @Nullable List<Datom> datoms, long t) {
      if (datoms == null) {
        db.markTooLarge(family, reason);
        return;
      }
      PackedDatoms packed = PackedDatoms.of(datoms);
      if (count(packed.lastT()) || allFits) {
        db.offer(FamilyRecord.of(packed, db.tiered.schema()), t, reason);
      } else {
        db.passOver(family);
      }
      loaded.increment();
    }

    /** Counts a family by its last transaction, and tells whether that is recent. */
    private boolean count(long lastT) {
      int step = lastT > recentT ? -STALE_PER_RECENT : 1;
      stale.updateAndGet(count -> Math.max(0, count + step));
      return lastT > recentT;
    }
  }
}
