package dev.varve.relay;

import dev.varve.db.history.Key;
import java.util.Collection;
import org.roaringbitmap.RoaringBitmap;

/**
 * The families that held ones refer to, each of which is handed out once for loading. Thread-safe.
 *
 * <p>Such families, like parties, tend to be born together. So where two lie in one short stretch,
 * the whole stretch is handed out, which costs one range of EAVT.
 */
final class ReferredFamilies {
  private static final int STRETCH_BITS = 5;

  private final RoaringBitmap waiting = new RoaringBitmap();
  private final RoaringBitmap taken = new RoaringBitmap();

  synchronized void add(Collection<Key> families) {
    for (Key family : families) {
      if (!taken.contains((int) family.id())) {
        waiting.add((int) family.id());
      }
    }
  }

  /**
   * Hands out families to load.
   *
   * @param lone whether to include those with no neighbour, which may otherwise yet get one
   */
  synchronized RoaringBitmap take(boolean lone) {
    RoaringBitmap next = lone ? waiting.clone() : new RoaringBitmap();
    long lastStretch = -1;
    for (int family : waiting.toArray()) {
      long stretch = Integer.toUnsignedLong(family) >> STRETCH_BITS;
      if (stretch == lastStretch) {
        next.add(stretch << STRETCH_BITS, (stretch + 1) << STRETCH_BITS);
      }
      lastStretch = stretch;
    }
    next.andNot(taken);
    waiting.andNot(next);
    taken.or(next);
    return next;
  }

  synchronized void clear() {
    waiting.clear();
    taken.clear();
  }
}
