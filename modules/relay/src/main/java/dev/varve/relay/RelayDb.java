package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.runtime.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A relay's database: runs and novelty as any follower has them, and the recently written families
 * in a {@link FamilyStore}. Thread-safe.
 *
 * <p>Every family in the store is complete up to the newest t, at all times. These rules, applied
 * under this object's lock, keep it so:
 *
 * <ol>
 *   <li>A transaction is added to the families that it touches before its t is published.
 *   <li>A family enters at its birth, or with a fetched history that is first brought up to date.
 *   <li>The store is emptied before a jump, since the frames that are jumped over never reach it.
 * </ol>
 */
final class RelayDb implements LiveDb {
  /** Families that were written once while absent are forgotten when there are this many. */
  private static final int MOST_WRITTEN_ONCE = 1 << 20;

  final TieredDb tiered;
  final FamilyStore families;

  /** Null unless the store lies in a file that peers read. */
  final @Nullable SharedHistories shared;

  /** One write is most likely a late change to a closed record, which is no reason to load it. */
  private final RoaringBitmap writtenOnce = new RoaringBitmap();

  private final RoaringBitmap tooLarge = new RoaringBitmap();
  private RoaringBitmap wanted = new RoaringBitmap();
  private volatile int jumps;

  RelayDb(TieredDb tiered, FamilyStore families, @Nullable SharedCache file, Metrics metrics) {
    this.tiered = tiered;
    this.families = families;
    shared = file == null ? null : new SharedHistories(file, tiered);
    metrics.gauge(
        "relay_families", "Families held outside the heap", () -> (double) families.size());
    metrics.gauge(
        "relay_family_bytes", "Memory that they take", () -> (double) families.usedBytes());
  }

  @Override
  public Db latest() {
    return tiered.latest();
  }

  @Override
  public synchronized void append(Frame frame) {
    try {
      addToFamilies(PackedDatoms.of(frame), tiered.latest().nextFamily());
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

  /** Counts the times that the store has been emptied. */
  int jumps() {
    return jumps;
  }

  /** Returns a key's history up to t at least, or null if that takes a fetch. */
  @Nullable History peek(Key key, long t) {
    History held = key.kind() == Key.Kind.FAMILY ? families.read(key.id()) : null;
    return held != null ? held : tiered.peek(key, t);
  }

  /** Returns, and forgets, the families that are being written while they are absent. */
  synchronized RoaringBitmap takeWanted() {
    RoaringBitmap taken = wanted;
    wanted = new RoaringBitmap();
    return taken;
  }

  synchronized boolean isFull() {
    return families.isNearlyFull();
  }

  synchronized void markTooLarge(long family) {
    tooLarge.add((int) family);
  }

  /**
   * Offers a family's history up to {@code coversT}, which must not be past the newest t.
   *
   * @param written whether it has just been written. If not, it is the first to make room again
   */
  void offer(long family, History fetched, long coversT, boolean written) {
    History held = hold(family, fetched, coversT, written);
    if (held != null && shared != null) {
      shared.noteHeld(family, held);
    }
  }

  /** Takes note of a key's history up to t, which was sent to a peer. */
  void noteAnswered(Key key, History history, long t) {
    if (shared != null) {
      shared.noteAnswered(
          key, history, t, key.kind() == Key.Kind.FAMILY && families.holds(key.id()));
    }
  }

  /**
   * Puts a family in the file's table, if it is held or has a small history up to {@code coversT}.
   */
  synchronized void share(long family, @Nullable History fetched, long coversT) {
    if (shared != null && !families.share(family) && fetched != null) {
      shared.share(family, fetched, coversT);
    }
  }

  /**
   * Shows the file's readers a position. It must be called before the relay's replies show that
   * position, and before its novelty is dropped.
   */
  synchronized void publish(Position position, @Nullable FeedWriter writer, boolean warm) {
    Db newest = tiered.latest();
    if (shared != null && newest.t() == position.t()) {
      shared.publish(
          newest,
          new Status(position, newest.nextFamily() - 1, indexedT(), noveltyDatoms(), writer, warm));
    }
  }

  /** Returns the history with which the family has entered the store, or null if it has not. */
  private synchronized @Nullable History hold(
      long family, History fetched, long coversT, boolean written) {
    if (families.holds(family) || (!written && families.isNearlyFull())) {
      return null;
    }
    History history = tiered.caughtUp(Key.family(family), fetched, coversT);
    if (history == null) {
      wanted.add((int) family);
    } else if (history.isGiant() || !families.put(family, history)) {
      markTooLarge(family);
      return null;
    } else if (!written) {
      families.demote(family);
    }
    return history;
  }

  private void addToFamilies(PackedDatoms datoms, long firstNew) {
    for (int first = 0, end; first < datoms.size(); first = end) {
      end = datoms.endOfFamily(first);
      if (!Ids.isOrdinary(datoms.e(first))) {
        continue;
      }
      long family = Ids.family(datoms.e(first));
      if (family >= firstNew || families.holds(family)) {
        Layer layer = Layer.of(datoms, first, end);
        if (!families.append(family, layer)) {
          markTooLarge(family);
        } else if (shared != null) {
          shared.noteHeld(family, History.of(List.of(layer)));
        }
      } else if (!tooLarge.contains((int) family) && !writtenOnce.checkedAdd((int) family)) {
        writtenOnce.remove((int) family);
        wanted.add((int) family);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
  private void forgetFamilies() {
    if (shared != null) {
      shared.clear();
    }
    families.clear();
    jumps++;
  }

  /** Bounds the memory of single writes. */
  synchronized void forgetOldWrites() {
    if (writtenOnce.getLongCardinality() > MOST_WRITTEN_ONCE) {
      writtenOnce.clear();
    }
  }
}
