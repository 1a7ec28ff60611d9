package dev.varve.peer.relayed;

import dev.varve.model.Ids;

/**
 * The entities that were lately found to hold unique values, by the values' hashes. An entry may be
 * out of date, or after a race another value's, so the caller checks it against the entity.
 */
final class LikelyHolders {
  private static final int BUCKET_BITS = 15;

  /** Each bucket has two hashes, the later first, and each is followed by its entity. */
  private final long[] slots = new long[4 << BUCKET_BITS];

  /** Returns an entity, or {@link Ids#NONE}. */
  long get(long hash) {
    int at = bucketOf(hash);
    return slots[at] == hash ? slots[at + 1] : slots[at + 2] == hash ? slots[at + 3] : Ids.NONE;
  }

  void put(long hash, long e) {
    int at = bucketOf(hash);
    if (slots[at] != hash) {
      slots[at + 2] = slots[at];
      slots[at + 3] = slots[at + 1];
    }
    slots[at] = hash;
    slots[at + 1] = e;
  }

  private static int bucketOf(long hash) {
    return 4 * (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }
}
