package dev.varve.peer.relayed;

import dev.varve.db.history.Key;
import dev.varve.model.Ids;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The families that relays sent for unique values lately. An entry may be out of date, or another
 * value's, so the caller checks it against the family. Thread-safe.
 */
final class LikelyHolders {
  private static final int SLOT_BITS = 16;
  private static final long FAMILY_MASK = 0xFFFF_FFFFL;

  /** Each has the low half of a hash above a family. */
  private final AtomicLongArray slots = new AtomicLongArray(1 << SLOT_BITS);

  /** Returns the first member of a value's family, or {@link Ids#NONE}. */
  long get(Key value) {
    long entry = slots.get(slotOf(value));
    return entry != 0 && (entry & ~FAMILY_MASK) == value.hash() << Integer.SIZE
        ? Ids.of(entry & FAMILY_MASK, 0)
        : Ids.NONE;
  }

  void put(Key value, long family) {
    slots.set(slotOf(value), value.hash() << Integer.SIZE | family);
  }

  private static int slotOf(Key value) {
    return (int) (value.hash() >>> (Long.SIZE - SLOT_BITS));
  }
}
