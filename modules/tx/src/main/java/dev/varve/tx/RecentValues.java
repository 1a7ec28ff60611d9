package dev.varve.tx;

/**
 * When each unique value last changed hands, at the latest. It lets a writer's serial stage trust
 * the lookups that were made beforehand on an older database. For one thread.
 *
 * <p>Values share the cells of a fixed table by hash, so nothing is ever removed, and a collision
 * only causes a needless lookup. It must see every transaction after the oldest plan's basis.
 */
public final class RecentValues {
  private final long[] lastT;

  /** Makes a table of 2^{@code bits} cells. With 0 bits, any unique change spoils every lookup. */
  public RecentValues(int bits) {
    lastT = new long[1 << bits];
  }

  void changed(UniqueValue value, long t) {
    lastT[cell(value)] = t;
  }

  boolean changedAfter(UniqueValue value, long t) {
    return lastT[cell(value)] > t;
  }

  private int cell(UniqueValue value) {
    return (int) (value.hashCode() * 0x9E3779B97F4A7C15L >>> 32) & (lastT.length - 1);
  }
}
