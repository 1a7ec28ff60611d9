package dev.varve.relay.store;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.Follower;
import dev.varve.feed.Head;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import java.time.Instant;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * A relay's database: runs and novelty as any follower has them, and the recently written families
 * in a {@link FamilyStore}. Thread-safe.
 *
 * <p>Every family in the store is complete up to the newest t at least, at all times. It may start
 * out ahead, from a {@link CacheRestore}. These rules, applied under this object's lock, keep it
 * so:
 *
 * <ol>
 *   <li>A transaction is added to the families that it touches before its t is published.
 *   <li>A family enters at its birth, or with a fetched history that is first brought up to date.
 *   <li>The store is emptied before a jump, since the frames that are jumped over never reach it.
 * </ol>
 */
public final class RelayDb implements LiveDb {
  /** Families that were written once while absent are forgotten when there are this many. */
  private static final int MOST_WRITTEN_ONCE = 1 << 20;

  /** Why a family is loaded. */
  public enum Reason {
    /** It was written before the relay started. It pushes out no other. */
    RECENT,
    WRITTEN,
    NAMED
  }

  public final TieredDb tiered;
  public final FamilyStore families;
  public final StampCache stamps;

  public final NamedFamilies named = new NamedFamilies();

  /** One write is most likely a late change to a closed record, which is no reason to load it. */
  private final RoaringBitmap writtenOnce = new RoaringBitmap();

  private final RoaringBitmap tooLarge = new RoaringBitmap();
  private final RoaringBitmap passedOver = new RoaringBitmap();
  private RoaringBitmap wanted = new RoaringBitmap();
  private volatile int jumps;

  /** As in {@link Head}. It is raised before the transaction is published. */
  private volatile long sharedT;

  public RelayDb(TieredDb tiered, FamilyStore families, Host host) {
    this.tiered = tiered;
    this.families = families;
    stamps = new StampCache(host.heapBytes() / 2, tiered.latest().t());
    sharedT = tiered.latest().t();
    Metrics metrics = host.metrics();
    metrics.gauge(
        "relay_families", "Families held outside the heap", () -> (double) families.size());
    metrics.gauge(
        "relay_family_bytes", "Memory that they take", () -> (double) families.usedBytes());
    metrics.gauge(
        "relay_stamps_lacking",
        "The oldest transactions, whose instants and authors are not in memory",
        () -> (double) Math.max(0, stamps.firstT() - 1));
  }

  @Override
  public Db latest() {
    return tiered.latest();
  }

  @Override
  public synchronized void append(Frame frame) {
    try {
      PackedDatoms datoms = PackedDatoms.of(frame);
      if (Ids.family(datoms.e(0)) == Ids.SCHEMA_FAMILY) {
        sharedT = frame.t();
      }
      addToFamilies(datoms, tiered.latest().nextFamily());
      stamps.add(frame.t(), frame.instantMicros(), datoms);
      tiered.append(frame);
    } catch (RuntimeException | Error e) {
      // The frame will come again, and some families have it already.
      forgetFamilies();
      throw e;
    }
  }

  @Override
  public synchronized void adopt(Runs runs) {
    if (runs.indexedT() > tiered.latest().t()) {
      forgetFamilies();
      stamps.startAfter(runs.indexedT());
      sharedT = runs.indexedT();
    }
    tiered.adopt(runs);
  }

  @Override
  public long indexedT() {
    return tiered.indexedT();
  }

  @Override
  public long noveltyDatoms() {
    return tiered.noveltyDatoms();
  }

  @Override
  public long noveltyBytes() {
    return tiered.noveltyBytes();
  }

  /** Returns the head for a reply, given a view of this database. */
  public Head head(Follower.View view) {
    Db db = view.db();
    return new Head(view.position(), db.nextFamily() - 1, db.schema().t(), sharedT);
  }

  /** Counts the times that the store has been emptied. */
  public int jumps() {
    return jumps;
  }

  /** Returns, and forgets, the families that are being written while they are absent. */
  public synchronized RoaringBitmap takeWanted() {
    RoaringBitmap taken = wanted;
    wanted = new RoaringBitmap();
    return taken;
  }

  /** Returns those of some families that could be held and are not. */
  public synchronized RoaringBitmap lacking(RoaringBitmap some, Reason reason) {
    RoaringBitmap lacking = families.lacking(some);
    lacking.andNot(tooLarge);
    if (reason == Reason.RECENT) {
      lacking.andNot(passedOver);
    }
    lacking.remove((int) Ids.SCHEMA_FAMILY);
    return lacking;
  }

  /** Notes that a family was read in search of the recent ones, and is not one. */
  public synchronized void passOver(long family) {
    passedOver.add((int) family);
  }

  public synchronized boolean wasPassedOver(long family) {
    return passedOver.contains((int) family);
  }

  public synchronized void markTooLarge(long family, Reason reason) {
    if (reason == Reason.NAMED) {
      named.markLarge(family);
    } else {
      tooLarge.add((int) family);
    }
  }

  /** Returns a transaction's instant, or fails as not ready. Blocks. */
  public long instantOf(long t) {
    Db newest;
    // A family has a transaction a moment before the value does.
    synchronized (this) {
      newest = tiered.latest();
    }
    List<Datom> dated = t == 0 ? List.of() : newest.facts(Ids.transaction(t), BuiltIns.TX_INSTANT);
    if (dated.isEmpty()) {
      throw new VarveException(ErrorCode.NOT_READY, "this relay lacks transaction " + t);
    }
    return Instants.toMicros((Instant) dated.getFirst().v());
  }

  /** Offers a family's history up to {@code coversT}, which must not be past the newest t. */
  public synchronized void offer(FamilyRecord fetched, long coversT, Reason reason) {
    long family = fetched.header().family();
    if (families.holds(family) || (reason == Reason.RECENT && families.isNearlyFull())) {
      return;
    }
    Key key = Key.family(family);
    History later = tiered.caughtUp(key, History.EMPTY, coversT);
    if (later == null) {
      wanted.add((int) family);
      return;
    }
    Db newest = tiered.latest();
    FamilyRecord whole = fetched.plus(later, newest.schema());
    long usedT = reason == Reason.RECENT ? whole.header().lastT() : newest.t();
    if (later.isGiant() || !families.put(whole, usedT)) {
      markTooLarge(family, reason);
    } else if (reason != Reason.NAMED) {
      keepNamed(whole.header(), -1, newest.t());
    }
  }

  /**
   * Keeps the families that one came to name after some t, as if written now, or has them loaded.
   */
  private void keepNamed(FamilyHeader header, long afterT, long t) {
    for (FamilyHeader.Name name : header.names()) {
      if (name.t() > afterT && !families.touch(name.family(), t)) {
        named.add(name.family());
      }
    }
  }

  private void addToFamilies(PackedDatoms datoms, long firstNew) {
    for (int first = 0, end; first < datoms.size(); first = end) {
      end = datoms.endOfFamily(first);
      if (!Ids.isOrdinary(datoms.e(first))) {
        continue;
      }
      long family = Ids.family(datoms.e(first));
      if (family >= firstNew || families.holds(family)) {
        FamilyHeader held =
            families.append(datoms, first, end, tiered.schema(), family >= firstNew);
        if (held == null) {
          markTooLarge(family, Reason.WRITTEN);
        } else {
          keepNamed(held, held.lastT() - 1, held.lastT());
        }
      } else if (!tooLarge.contains((int) family) && !writtenOnce.checkedAdd((int) family)) {
        writtenOnce.remove((int) family);
        wanted.add((int) family);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
  private void forgetFamilies() {
    families.clear();
    passedOver.clear();
    jumps++;
  }

  /** Bounds the memory of single writes. */
  public synchronized void forgetOldWrites() {
    if (writtenOnce.getLongCardinality() > MOST_WRITTEN_ONCE) {
      writtenOnce.clear();
    }
  }
}
