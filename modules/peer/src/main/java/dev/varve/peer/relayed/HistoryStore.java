package dev.varve.peer.relayed;

import com.carrotsearch.hppc.IntArrayDeque;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.memory.Hold;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Outlined;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps histories within a bound on the heap, where the collector does not copy them. Thread-safe,
 * and reading takes no lock.
 *
 * <p>A history lies packed in {@link Pages}, and a read copies it out. The copy serves later reads
 * until the next collection. A large history stays one object, which all its readers share and
 * count once.
 *
 * <p>It evicts as {@link dev.varve.runtime.flow.FifoCache} does, whose objects for each entry are
 * what it is here to avoid.
 */
final class HistoryStore {
  private static final int PROBATION_SHARE = 10;
  private static final int UNCOUNTED_SHARE = 50;

  private static final int LEAST_ENTRIES = 8;
  private static final int MOST_ENTRIES = 1 << 26;

  /** With room for fewer, every history stays an object. */
  private static final int LEAST_SLABS = 4;

  /** What an object's records take, besides its layers and a looked-up value. */
  private static final int OBJECT_BYTES = 256;

  /** A read that meets so many changes to its entry is a miss. It never waits for one to end. */
  private static final int TRIES = 4;

  private static final int MOST_COPIES = 1024;

  /** A history as objects, which the collector frees in place of copying them. */
  private static final class Copy extends WeakReference<Held> {
    final long version;

    Copy(Held held, long version) {
      super(held);
      this.version = version;
    }
  }

  private final Pages pages;
  private final ByteWriter packed = new ByteWriter();

  /** Each key has a pair of slots, with the later copy first. A race only loses a copy. */
  private final @Nullable Copy[] copies;

  private volatile Entries entries = new Entries(LEAST_ENTRIES);
  private volatile long takenBytes;
  private IntArrayDeque probation = new IntArrayDeque();
  private IntArrayDeque main = new IntArrayDeque();
  private long probationBytes;
  private long objectBytes;
  private long maxBytes;
  private long lastVersion;

  HistoryStore(long maxBytes) {
    this.maxBytes = maxBytes;
    pages = new Pages(maxBytes);
    // Some collectors leave weak references until the heap is short, so even these are bounded.
    copies =
        new Copy[Integer.highestOneBit(Math.clamp(maxBytes / Hold.LARGE_BYTES, 2, MOST_COPIES))];
  }

  @Nullable Held get(Key key) {
    for (int tries = 0; tries < TRIES; tries++) {
      Entries table = entries;
      int id = table.find(key.hash());
      if (id == Entries.NONE) {
        return null;
      }
      Held held = read(table, id);
      if (held != null && held.key().equals(key)) {
        table.countUse(id, takenBytes);
        return held;
      }
    }
    return null;
  }

  /** Streams what is held, in no order. It copies each out in its turn, and counts no use. */
  synchronized Stream<Held> all() {
    long[] hashes = ids().mapToLong(entries::hash).toArray();
    return LongStream.of(hashes)
        .mapToObj(hash -> {
          Entries table = entries;
          return read(table, table.find(hash));
        })
        .filter(Objects::nonNull);
  }

  /** Returns null if the entry is closed, or changes meanwhile. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Held read(Entries table, int id) {
    long version = table.version(id);
    if (version == Entries.CLOSED) {
      return null;
    }
    long coversT = table.coversT(id);
    long place = table.place(id);
    Held held = table.object(id);
    held = held != null ? held : copyOf(table.hash(id), version);
    byte[] bytes = held != null ? null : pages.read(pageOf(place), lengthOf(place));
    // A table that has been replaced is told of no change.
    if (!table.stillHas(id, version) || table != entries) {
      return null;
    }
    if (held == null) {
      held = Outlined.call(() -> unpack(Objects.requireNonNull(bytes), coversT));
      keepCopy(held, version);
    }
    return held.coversT() == coversT ? held : new Held(held.key(), held.history(), coversT);
  }

  private static Held unpack(byte[] bytes, long coversT) {
    ByteReader in = new ByteReader(bytes);
    return new Held(Key.read(in), History.readInPlace(in), coversT);
  }

  private @Nullable Held copyOf(long hash, long version) {
    Copy copy = copies[slotOf(hash)];
    copy = copy != null && copy.version == version ? copy : copies[slotOf(hash) + 1];
    return copy != null && copy.version == version ? copy.get() : null;
  }

  private void keepCopy(Held held, long version) {
    int slot = slotOf(held.key().hash());
    copies[slot + 1] = copies[slot];
    copies[slot] = new Copy(held, version);
  }

  private int slotOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (copies.length - 2);
  }

  /**
   * Keeps a history, unless as long a one of its key is held. Its stages are {@link Outlined},
   * since a cache that fills takes one new branch after another, and each has its unit compiled
   * again.
   *
   * @param trusted whether a newcomer skips probation
   */
  synchronized void put(Held held, boolean trusted) {
    History history = held.history();
    int id = entries.find(held.key().hash());
    boolean isHeld = id != Entries.NONE && isOf(id, held.key());
    long heldT = entries.coversT(id);
    if (isHeld && (held.coversT() <= heldT || (history.lastT() <= heldT && !history.isGiant()))) {
      entries.extend(id, Math.max(heldT, held.coversT()));
      entries.countUse(id, takenBytes);
    } else {
      Outlined.run(() -> admit(held, trusted || isHeld));
    }
  }

  private void admit(Held held, boolean trusted) {
    long asObject = Outlined.call(() -> pack(held)) ? 0 : sizeOf(held);
    long bytes = asObject + Pages.sizeOf(packed.size());
    boolean isProven = trusted || bytes() + bytes <= capacity() - capacity() / PROBATION_SHARE;
    if (entries.isFull()) {
      Outlined.run(this::grow);
    }
    if (Outlined.call(() -> makeRoom(asObject, packed.size(), isProven ? 0 : bytes))) {
      Outlined.run(() -> enter(held, asObject, isProven));
    }
  }

  /**
   * Leaves its record in {@link #packed}, and tells whether it has one. If not, it stays an object.
   */
  private boolean pack(Held held) {
    packed.truncate(0);
    if (held.history().heapBytes() + held.key().valueHeapBytes() < Hold.LARGE_BYTES && hasSlabs()) {
      held.key().write(packed);
      held.history().write(packed);
    }
    return packed.size() > 0;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
  private void enter(Held held, long asObject, boolean isProven) {
    long bytes = asObject + Pages.sizeOf(packed.size());
    int id = entries.find(held.key().hash());
    if (id == Entries.NONE) {
      takenBytes += bytes;
      id = entries.add(held.key().hash(), isProven ? 0 : takenBytes + maxBytes / UNCOUNTED_SHARE);
      (isProven ? main : probation).addLast(id);
    } else {
      empty(id);
    }
    entries.name(id, held.key().id());
    probationBytes += entries.isOnProbation(id) ? bytes : 0;
    objectBytes += asObject;
    if (asObject > 0) {
      entries.open(id, ++lastVersion, held.coversT(), 0, held);
    } else {
      long place = place(pages.write(packed.buffer(), packed.size()), packed.size());
      entries.open(id, ++lastVersion, held.coversT(), place, null);
      keepCopy(held, lastVersion);
    }
  }

  /** Takes an entry that has the key's hash, which tells the kind. */
  private boolean isOf(int id, Key key) {
    return key.kind() == Key.Kind.VALUE
        ? Objects.requireNonNull(read(entries, id)).key().equals(key)
        : entries.keyId(id) == key.id();
  }

  /** Frees what is over a new bound at once, and keeps the rest. */
  synchronized void resize(long newMaxBytes) {
    maxBytes = newMaxBytes;
    var unused = makeRoom(0, 0, 0);
  }

  /** Returns what the histories take. */
  synchronized long bytes() {
    return pages.usedBytes() + objectBytes;
  }

  /** Returns the heap that is within the bound: free pages and the table too. */
  synchronized long heapBytes() {
    return pages.heapBytes() + objectBytes + entries.heapBytes();
  }

  /**
   * Makes the store keep its bound with an object, or a record of some length, added. Nothing is
   * evicted for an object that could never fit.
   *
   * @param onProbation what is to be added to the queue of probation
   * @return whether there is room
   */
  private boolean makeRoom(long asObject, int length, long onProbation) {
    if (asObject > 0 && asObject > maxBytes - Entries.heapBytes(LEAST_ENTRIES)) {
      var unused = makeRoom(0, 0, 0);
      return false;
    }
    // Readers could otherwise keep this going, by using entries as fast as it passes over them.
    long reprieves = (long) Entries.MOST_USES * size();
    while (size() > 0 && !pages.fitIn(roomForPages(asObject), length)) {
      boolean isCrowded = probationBytes + onProbation > capacity() / PROBATION_SHARE;
      pass(main.isEmpty() || (isCrowded && !probation.isEmpty()), reprieves-- > 0);
      if (size() < entries.capacity() / 4 && entries.capacity() > LEAST_ENTRIES) {
        replaceTable(entries.capacity() / 2);
      }
    }
    pages.shrinkTo(Math.max(0, roomForPages(asObject)), this::moveBelow);
    return pages.fitIn(roomForPages(asObject), length);
  }

  /** Returns how high {@link #bytes} can get beside the present table. */
  private long capacity() {
    return objectBytes + (hasSlabs() ? pages.capacityOf(roomForPages(0)) : roomForPages(0));
  }

  private boolean hasSlabs() {
    return maxBytes >= LEAST_SLABS * pages.slabBytes();
  }

  private long roomForPages(long moreBytes) {
    return maxBytes - entries.heapBytes() - objectBytes - moreBytes;
  }

  /**
   * Evicts the oldest entry of a queue, or sends it to the main queue's end if it has been used.
   */
  private void pass(boolean ofProbation, boolean mayStay) {
    int id = (ofProbation ? probation : main).removeFirst();
    if (mayStay && entries.spendUse(id)) {
      probationBytes -= ofProbation ? sizeOf(id) : 0;
      entries.endProbation(id);
      main.addLast(id);
    } else {
      empty(id);
      entries.remove(id);
    }
  }

  private void empty(int id) {
    long bytes = sizeOf(id);
    boolean isObject = entries.object(id) != null;
    probationBytes -= entries.isOnProbation(id) ? bytes : 0;
    entries.close(id);
    if (isObject) {
      objectBytes -= bytes;
    } else {
      pages.free(pageOf(entries.place(id)));
    }
  }

  private void grow() {
    if (entries.capacity() < MOST_ENTRIES) {
      replaceTable(2 * entries.capacity());
    } else {
      pass(!probation.isEmpty(), false);
    }
  }

  private void replaceTable(int capacity) {
    Entries next = new Entries(capacity);
    probation = copy(probation, next);
    main = copy(main, next);
    entries = next;
  }

  private IntArrayDeque copy(IntArrayDeque queue, Entries into) {
    IntArrayDeque copy = new IntArrayDeque(queue.size());
    for (int id : queue.toArray()) {
      copy.addLast(into.addFrom(entries, id));
    }
    return copy;
  }

  private void moveBelow(int limit) {
    for (int id : ids().toArray()) {
      long place = entries.place(id);
      if (entries.object(id) == null && pages.reaches(pageOf(place), limit)) {
        entries.close(id);
        long moved = place(pages.move(pageOf(place), limit), lengthOf(place));
        entries.open(id, ++lastVersion, entries.coversT(id), moved, null);
      }
    }
  }

  private int size() {
    return probation.size() + main.size();
  }

  private IntStream ids() {
    return IntStream.concat(IntStream.of(probation.toArray()), IntStream.of(main.toArray()));
  }

  private long sizeOf(int id) {
    Held object = entries.object(id);
    return object != null ? sizeOf(object) : Pages.sizeOf(lengthOf(entries.place(id)));
  }

  /** A large history is mostly one array. */
  private static long sizeOf(Held object) {
    return HeapBudget.footprint(
        (long) OBJECT_BYTES + object.history().heapBytes() + object.key().valueHeapBytes());
  }

  private static long place(int page, int length) {
    return (long) page << Integer.SIZE | length;
  }

  private static int pageOf(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  private static int lengthOf(long place) {
    return (int) place;
  }
}
