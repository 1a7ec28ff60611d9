package dev.varve.tx.present;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The families that are kept, within a size. Any thread reads, and one at a time writes. */
final class Families {
  private static final int SAMPLED = 12;

  /** Fetching a family costs a round trip besides its bytes, which is worth about so many. */
  private static final int FETCH_BYTES = 2048;

  private static final int MARK_MASK = (1 << 25) - 1;

  private final long limitBytes;
  private final Map<Long, Family> byId = new ConcurrentHashMap<>();
  private final List<Family> all = new ArrayList<>();
  private final BitSet marks = new BitSet();
  private int hand;
  private volatile long bytes;

  Families(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  @Nullable Family get(long id) {
    return byId.get(id);
  }

  /** Is cheaper than {@link #get}, and may be wrong. For the thread that writes. */
  boolean probablyHas(long id) {
    return marks.get((int) id & MARK_MASK);
  }

  long bytes() {
    return bytes;
  }

  int size() {
    return byId.size();
  }

  /** Adds a family, in the place of any with its id. It is then to be {@link #used}. */
  void put(Family family) {
    Family replaced = byId.get(family.id);
    if (replaced != null) {
      remove(replaced);
    }
    family.place = all.size();
    all.add(family);
    marks.set((int) family.id & MARK_MASK);
    byId.put(family.id, family);
  }

  /** Weighs a family again, and makes room for it. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  void used(Family family, long t) {
    family.usedT = t;
    int weight = family.heapBytes();
    if (weight != family.countedBytes) {
      bytes += weight - family.countedBytes;
      family.countedBytes = weight;
      while (bytes > limitBytes) {
        remove(victim(t));
      }
    }
  }

  /** Picks, of a few, the one that has been idle the longest for what it would cost to fetch. */
  private Family victim(long t) {
    Family victim = all.getFirst();
    double worst = -1;
    for (int i = 0; i < SAMPLED; i++) {
      hand += 0x9E3779B9;
      Family family = all.get((int) ((Integer.toUnsignedLong(hand) * all.size()) >>> Integer.SIZE));
      double waste =
          (t - family.usedT) * (double) family.countedBytes / (family.countedBytes + FETCH_BYTES);
      if (waste > worst) {
        worst = waste;
        victim = family;
      }
    }
    return victim;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void remove(Family family) {
    byId.remove(family.id);
    marks.clear((int) family.id & MARK_MASK);
    bytes -= family.countedBytes;
    Family last = all.removeLast();
    if (family.place < all.size()) {
      last.place = family.place;
      all.set(last.place, last);
    }
  }
}
