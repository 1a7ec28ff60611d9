package dev.varve.relay.store;

import org.roaringbitmap.RoaringBitmap;

/**
 * The families that held ones refer to and the store lacks. The small ones, such as parties, are to
 * be loaded, so that they can be sent along. Thread-safe.
 */
public final class NamedFamilies {
  /** A family that takes more heap is not sent unasked. */
  public static final int MOST_BYTES = 4 << 10;

  /** A family with more is not loaded for being named. */
  public static final int MOST_DATOMS = 512;

  private final RoaringBitmap large = new RoaringBitmap();
  private RoaringBitmap waiting = new RoaringBitmap();

  public synchronized void add(long family) {
    if (!large.contains((int) family)) {
      waiting.add((int) family);
    }
  }

  synchronized void markLarge(long family) {
    large.add((int) family);
  }

  /** Returns, and forgets, those to load. */
  public synchronized RoaringBitmap take() {
    RoaringBitmap taken = waiting;
    waiting = new RoaringBitmap();
    return taken;
  }
}
