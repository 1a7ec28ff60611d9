package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.index.run.PackedDatoms;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.Metrics;
import java.util.BitSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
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
 *
 * <p>If the store is shared, its table also has small histories, which are not extended. One enters
 * when it has been brought up to date, and leaves before the t of a change to it is published.
 */
final class RelayDb implements LiveDb {
  /** Families that were written once while absent are forgotten when there are this many. */
  private static final int MOST_WRITTEN_ONCE = 1 << 20;

  /** A history that takes more heap would not fit a record of the table. */
  private static final int MOST_SMALL_BYTES = 2 << 10;

  final TieredDb tiered;
  final FamilyStore families;

  /** Keys that a peer called for, which the table may lack. */
  final BlockingQueue<Key> answered = new ArrayBlockingQueue<>(4096);

  private final @Nullable SharedCache file;

  /** The topics of the small histories in the table. */
  private final BitSet sharedTopics = new BitSet();

  /** Held families whose small histories have yet to be shared. */
  private final RoaringBitmap entered = new RoaringBitmap();

  /** One write is most likely a late change to a closed record, which is no reason to load it. */
  private final RoaringBitmap writtenOnce = new RoaringBitmap();

  private final RoaringBitmap tooLarge = new RoaringBitmap();
  private RoaringBitmap wanted = new RoaringBitmap();
  private volatile int jumps;

  /** The newest value that the file's header has shown. */
  private Db published;

  RelayDb(TieredDb tiered, FamilyStore families, @Nullable SharedCache file, Metrics metrics) {
    this.tiered = tiered;
    this.families = families;
    this.file = file;
    published = tiered.latest();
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
      Schema before = tiered.schema();
      addToFamilies(PackedDatoms.of(frame), tiered.latest().nextFamily());
      tiered.append(frame);
      if (hasLostAnIndex(before)) {
        shareAnew();
      }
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
  synchronized void offer(long family, History fetched, long coversT, boolean written) {
    if (families.holds(family) || (!written && families.isNearlyFull())) {
      return;
    }
    History history = tiered.caughtUp(Key.family(family), fetched, coversT);
    if (history == null) {
      wanted.add((int) family);
    } else if (history.isGiant() || !families.put(family, history)) {
      markTooLarge(family);
    } else {
      enter(family);
      if (!written) {
        families.demote(family);
      }
    }
  }

  /** Notes a history that was sent to a peer, in case it belongs in the table. */
  void noteAnswered(Key key, History history) {
    if (file != null && (isHeld(key) || isSmall(key, history))) {
      answered.offer(key);
    }
  }

  /** Returns, and forgets, some of the families that have entered the store, newest first. */
  synchronized int[] takeEntered(int most) {
    int[] taken = new int[Math.min(most, entered.getCardinality())];
    for (int i = 0; i < taken.length; i++) {
      taken[i] = entered.last();
      entered.remove(taken[i]);
    }
    return taken;
  }

  /** Puts a key in the table if it is a held family, and tells whether it is. */
  synchronized boolean shareIfHeld(Key key) {
    return isHeld(key) && families.share(key.id());
  }

  /** Offers the table a history that was loaded as of a database value. */
  synchronized void share(Key key, History loaded, Db asOf) {
    // Changes to a value are not listed while its attribute has no index.
    if (file == null || isHeld(key) || asOf.schema().t() != tiered.schema().t()) {
      return;
    }
    History history =
        isSmall(key, loaded)
            ? tiered.caughtUp(key, loaded, Math.max(asOf.t(), loaded.lastT()))
            : null;
    if (history != null && isSmall(key, history)) {
      ByteWriter record = new ByteWriter(history.heapBytes());
      key.write(record);
      history.write(record);
      sharedTopics.set(key.topic());
      file.table.put(key.hash(), false, record);
    }
  }

  /**
   * Shows the file's readers a position, once the small histories that have changed are gone. It
   * must be called before the relay's replies show that position, and before its novelty is
   * dropped.
   */
  synchronized void publish(Position position, @Nullable FeedWriter writer, boolean warm) {
    Db newest = tiered.latest();
    if (file == null || newest.t() != position.t()) {
      return;
    }
    long[] changed = tiered.changedKeys(sharedTopics, published.t(), newest.t(), Integer.MAX_VALUE);
    if (changed == null) {
      shareAnew();
    } else {
      for (long hash : changed) {
        file.table.removeUnpaged(hash);
      }
    }
    Status status =
        new Status(position, newest.nextFamily() - 1, indexedT(), noveltyDatoms(), writer, warm);
    file.news.publish(tiered, published.t(), status, file.table.epoch());
    published = newest;
  }

  private boolean isHeld(Key key) {
    return key.kind() == Key.Kind.FAMILY && families.holds(key.id());
  }

  private boolean isSmall(Key key, History history) {
    Attribute attribute = key.kind() == Key.Kind.VALUE ? tiered.schema().attribute(key.id()) : null;
    return !history.isGiant()
        && history.heapBytes() <= MOST_SMALL_BYTES
        && (key.kind() == Key.Kind.FAMILY || (attribute != null && attribute.isUnique()));
  }

  /** Changes to the values of an attribute without an index are not listed. */
  private boolean hasLostAnIndex(Schema before) {
    Schema now = tiered.schema();
    return now.t() != before.t()
        && before.attributes().stream()
            .anyMatch(old -> Key.hasValueKeys(old) && !Key.hasValueKeys(now.attribute(old.id())));
  }

  private void shareAnew() {
    if (file != null) {
      file.table.clear();
      families.forEach(this::enter);
    }
  }

  private void enter(long family) {
    if (file != null) {
      entered.add((int) family);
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
        if (!families.append(family, Layer.of(datoms, first, end))) {
          markTooLarge(family);
        } else if (family >= firstNew) {
          enter(family);
        }
      } else if (!tooLarge.contains((int) family) && !writtenOnce.checkedAdd((int) family)) {
        writtenOnce.remove((int) family);
        wanted.add((int) family);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
  private void forgetFamilies() {
    if (file != null) {
      file.table.clear();
    }
    families.clear();
    entered.clear();
    jumps++;
  }

  /** Bounds the memory of single writes. */
  synchronized void forgetOldWrites() {
    if (writtenOnce.getLongCardinality() > MOST_WRITTEN_ONCE) {
      writtenOnce.clear();
    }
  }
}
