package dev.varve.tx;

/**
 * When each unique value and each family last changed, at the latest. It lets a writer's serial
 * stage trust what was read beforehand from an older database. For one thread.
 *
 * <p>They share the cells of a fixed table by hash, so nothing is ever removed, and a collision
 * only causes a needless read. It must see every transaction after the oldest plan's basis.
 */
public final class RecentChanges {
  private final long[] lastT;

  /** Makes a table of 2^{@code bits} cells. With 0 bits, any change spoils every earlier read. */
  public RecentChanges(int bits) {
    lastT = new long[1 << bits];
  }

  void changed(UniqueValue value, long t) {
    lastT[cell(value.hashCode())] = t;
  }

  void familyChanged(long family, long t) {
    lastT[cell(family)] = t;
  }

  long lastT(UniqueValue value) {
    return lastT[cell(value.hashCode())];
  }

  long lastTOfFamily(long family) {
    return lastT[cell(family)];
  }

  private int cell(long hash) {
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32) & (lastT.length - 1);
  }
}
