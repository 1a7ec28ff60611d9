package dev.varve.peer.relayed;

import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.HeapBudget;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * The table of a {@link HistoryStore}: a fixed number of entries, found by their keys' hashes, with
 * no object for any. One thread at a time may change it.
 *
 * <p>Any thread may read an entry meanwhile, as under a sequence lock. It takes the {@link
 * #version}, reads what it wants, and believes that only if the entry {@link #stillHas} the
 * version. No version is used twice. Fences keep that order, since atomic arrays take long to
 * compile.
 */
final class Entries {
  /** No entry. The first is never used. */
  static final int NONE = 0;

  /** The version of an entry that is free or being changed. */
  static final long CLOSED = 0;

  static final int MOST_USES = 3;

  private static final int VERSION = 0;
  private static final int HASH = 1;
  private static final int COVERS = 2;
  private static final int PLACE = 3;
  private static final int COUNTS_FROM = 4;
  private static final int USES = 5;

  /** The next entry of the bucket, or the next free one. */
  private static final int NEXT = 6;

  private static final int KEY_ID = 7;
  private static final int FIELDS = 8;

  /** For the bucket, the object's reference and the places in the store's queues. */
  private static final int OTHER_BYTES = 24;

  private final long[] fields;
  private final int[] buckets;
  private final @Nullable Held[] objects;
  private final long heapBytes;
  private int firstFree = NONE;

  /** Takes a power of two, which is one more than the entries. */
  Entries(int capacity) {
    fields = new long[capacity * FIELDS];
    buckets = new int[capacity];
    objects = new Held[capacity];
    heapBytes = heapBytes(capacity);
    for (int id = capacity - 1; id > NONE; id--) {
      set(id, NEXT, firstFree);
      firstFree = id;
    }
  }

  static long heapBytes(int capacity) {
    return HeapBudget.footprint((long) capacity * FIELDS * Long.BYTES)
        + (long) capacity * OTHER_BYTES;
  }

  long heapBytes() {
    return heapBytes;
  }

  int capacity() {
    return objects.length;
  }

  boolean isFull() {
    return firstFree == NONE;
  }

  /** Returns the entry of a hash. Beside a change to its bucket, that may be none or another. */
  int find(long hash) {
    int id = buckets[bucketOf(hash)];
    for (int left = capacity(); id != NONE && get(id, HASH) != hash; left--) {
      id = left > 0 ? (int) get(id, NEXT) : NONE;
    }
    return id;
  }

  /**
   * Adds a closed entry, whose uses count once the store has taken in so many bytes. Unless that is
   * 0, it is on probation.
   */
  int add(long hash, long countsFromBytes) {
    int id = firstFree;
    firstFree = (int) get(id, NEXT);
    set(id, HASH, hash);
    set(id, COUNTS_FROM, countsFromBytes);
    set(id, USES, 0);
    set(id, NEXT, buckets[bucketOf(hash)]);
    buckets[bucketOf(hash)] = id;
    return id;
  }

  /** Adds a copy of another table's entry. */
  int addFrom(Entries other, int from) {
    int id = add(other.hash(from), other.get(from, COUNTS_FROM));
    set(id, USES, other.get(from, USES));
    name(id, other.keyId(from));
    open(id, other.version(from), other.coversT(from), other.place(from), other.object(from));
    return id;
  }

  /** Frees a closed entry. */
  void remove(int id) {
    int bucket = bucketOf(hash(id));
    int before = buckets[bucket];
    if (before == id) {
      buckets[bucket] = (int) get(id, NEXT);
    } else {
      while (get(before, NEXT) != id) {
        before = (int) get(before, NEXT);
      }
      set(before, NEXT, get(id, NEXT));
    }
    set(id, NEXT, firstFree);
    firstFree = id;
  }

  /** Comes before any change to an entry's content or its pages. */
  void close(int id) {
    set(id, VERSION, CLOSED);
    VarHandle.storeStoreFence();
    objects[id] = null;
  }

  /** Gives a closed entry its content: an object, or else a place in pages. */
  void open(int id, long version, long coversT, long place, @Nullable Held object) {
    set(id, COVERS, coversT);
    set(id, PLACE, place);
    objects[id] = object;
    VarHandle.releaseFence();
    set(id, VERSION, version);
  }

  void name(int id, long keyId) {
    set(id, KEY_ID, keyId);
  }

  long keyId(int id) {
    return get(id, KEY_ID);
  }

  /** Says that the same content is complete up to a later t. */
  void extend(int id, long coversT) {
    set(id, COVERS, coversT);
  }

  long version(int id) {
    long version = get(id, VERSION);
    VarHandle.acquireFence();
    return version;
  }

  boolean stillHas(int id, long version) {
    VarHandle.acquireFence();
    return version(id) == version;
  }

  long hash(int id) {
    return get(id, HASH);
  }

  long coversT(int id) {
    return get(id, COVERS);
  }

  long place(int id) {
    return get(id, PLACE);
  }

  @Nullable Held object(int id) {
    return objects[id];
  }

  boolean isOnProbation(int id) {
    return get(id, COUNTS_FROM) > 0;
  }

  void endProbation(int id) {
    set(id, COUNTS_FROM, 0);
  }

  /** For any thread. A race only miscounts. */
  void countUse(int id, long takenBytes) {
    long uses = get(id, USES);
    // Both are negative if it counts. A second branch would first be taken when the cache is full,
    // and every read's code would then be compiled again.
    if (((uses - MOST_USES) & (get(id, COUNTS_FROM) - takenBytes - 1)) < 0) {
      set(id, USES, uses + 1);
    }
  }

  /** Takes one of an entry's uses away, if it has any. */
  boolean spendUse(int id) {
    long uses = get(id, USES);
    set(id, USES, Math.max(0, uses - 1));
    return uses > 0;
  }

  private int bucketOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (capacity() - 1);
  }

  private long get(int id, int field) {
    return fields[id * FIELDS + field];
  }

  private void set(int id, int field, long value) {
    fields[id * FIELDS + field] = value;
  }
}
