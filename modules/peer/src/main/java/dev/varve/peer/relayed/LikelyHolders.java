package dev.varve.peer.relayed;

import dev.varve.model.Ids;

/**
 * The entities that were lately found to hold unique values, by the values' hashes. An entry may be
 * out of date, or after a race another value's, so the caller checks it against the entity.
 */
final class LikelyHolders {
  private static final int SLOT_BITS = 15;

  /** Each hash is followed by its entity. */
  private final long[] slots = new long[2 << SLOT_BITS];

  /** Returns an entity, or {@link Ids#NONE}. */
  long get(long hash) {
    int slot = slotOf(hash);
    return slots[slot] == hash ? slots[slot + 1] : Ids.NONE;
  }

  void put(long hash, long e) {
    int slot = slotOf(hash);
    slots[slot + 1] = e;
    slots[slot] = hash;
  }

  private static int slotOf(long hash) {
    return 2 * (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
