package dev.varve.relay.store;

import com.carrotsearch.hppc.BitMixer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * A hash table of longs, with a stamp for each entry. It holds no objects, so the collector has
 * nothing to trace, and it grows a shard at a time, so no write stalls.
 *
 * <p>One thread at a time changes it. Any other may read without a lock, but may then miss an entry
 * that is being moved, or get its neighbour's value, and so must check what it finds.
 */
final class LongTable {
  /** Neither a key nor a value. */
  static final long NONE = 0;

  /** The most heap that an entry takes, just after its shard has grown. */
  static final int ENTRY_BYTES = 64;

  private static final int SHARDS = 64;
  private static final int VALUE = 1;
  private static final int STAMP = 2;
  private static final int WORDS = 3;
  private static final int FIRST_SLOTS = 4;
  private static final int SAMPLED = 64;

  private final AtomicReferenceArray<AtomicLongArray> shards = new AtomicReferenceArray<>(SHARDS);
  private final int[] sizes = new int[SHARDS];

  // Where the last sample ended.
  private int handShard;
  private int hand;

  LongTable() {
    clear();
  }

  long get(long key) {
    return word(key, VALUE);
  }

  long stamp(long key) {
    return word(key, STAMP);
  }

  /** Raises an entry's stamp, and tells whether there is one. Any thread may, as it may read. */
  boolean touch(long key, long stamp) {
    AtomicLongArray slots = shards.get(shardOf(key));
    int at = find(slots, key);
    boolean found = slots.get(at) == key;
    if (found && slots.get(at + STAMP) < stamp) {
      slots.setRelease(at + STAMP, stamp);
    }
    return found;
  }

  void put(long key, long value, long stamp) {
    int shard = shardOf(key);
    AtomicLongArray slots = shards.get(shard);
    if (slots.get(find(slots, key)) == NONE && ++sizes[shard] > slots.length() / WORDS / 4 * 3) {
      slots = doubled(slots);
      shards.set(shard, slots);
    }
    set(slots, find(slots, key), key, value, stamp);
  }

  void remove(long key) {
    int shard = shardOf(key);
    AtomicLongArray slots = shards.get(shard);
    int hole = find(slots, key);
    if (slots.get(hole) == NONE) {
      return;
    }
    sizes[shard]--;
    for (int at = next(slots, hole); slots.get(at) != NONE; at = next(slots, at)) {
      int displaced = Math.floorMod(at - home(slots, slots.get(at)), slots.length());
      if (displaced >= Math.floorMod(at - hole, slots.length())) {
        set(slots, hole, slots.get(at), slots.get(at + VALUE), slots.get(at + STAMP));
        hole = at;
      }
    }
    slots.set(hole, NONE);
  }

  void clear() {
    for (int shard = 0; shard < SHARDS; shard++) {
      shards.set(shard, new AtomicLongArray(FIRST_SLOTS * WORDS));
      sizes[shard] = 0;
    }
  }

  /** Returns the key with the lowest stamp among the next few but one, or {@link #NONE}. */
  long oldOtherThan(long spared) {
    long oldest = NONE;
    long lowest = Long.MAX_VALUE;
    for (int left = Math.min(SAMPLED, IntStream.of(sizes).sum()); left > 0; hand += WORDS) {
      if (hand >= shards.get(handShard).length()) {
        handShard = (handShard + 1) % SHARDS;
        hand = 0;
      }
      AtomicLongArray slots = shards.get(handShard);
      long key = slots.get(hand);
      left -= key == NONE ? 0 : 1;
      if (key != NONE && key != spared && slots.get(hand + STAMP) < lowest) {
        oldest = key;
        lowest = slots.get(hand + STAMP);
      }
    }
    return oldest;
  }

  private long word(long key, int word) {
    AtomicLongArray slots = shards.get(shardOf(key));
    int at = find(slots, key);
    long found = slots.get(at + word);
    return key != NONE && slots.get(at) == key ? found : NONE;
  }

  /** Returns where a key is, or else would go. */
  private static int find(AtomicLongArray slots, long key) {
    int at = home(slots, key);
    for (long met; (met = slots.get(at)) != key && met != NONE; ) {
      at = next(slots, at);
    }
    return at;
  }

  private static AtomicLongArray doubled(AtomicLongArray slots) {
    AtomicLongArray larger = new AtomicLongArray(2 * slots.length());
    for (int at = 0; at < slots.length(); at += WORDS) {
      long key = slots.get(at);
      if (key != NONE) {
        set(larger, find(larger, key), key, slots.get(at + VALUE), slots.get(at + STAMP));
      }
    }
    return larger;
  }

  private static void set(AtomicLongArray slots, int at, long key, long value, long stamp) {
    slots.setRelease(at + STAMP, stamp);
    slots.setRelease(at + VALUE, value);
    slots.setRelease(at, key);
  }

  private static int shardOf(long key) {
    return (int) (BitMixer.mix64(key) >>> Integer.SIZE) & (SHARDS - 1);
  }

  private static int home(AtomicLongArray slots, long key) {
    return ((int) BitMixer.mix64(key) & (slots.length() / WORDS - 1)) * WORDS;
  }

  private static int next(AtomicLongArray slots, int at) {
    return at + WORDS == slots.length() ? 0 : at + WORDS;
  }
}
