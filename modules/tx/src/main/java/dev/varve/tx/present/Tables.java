package dev.varve.tx.present;

/**
 * Tables whose cells cannot be rehashed, each eight times the size of the one before, up to a total
 * size. So a small database pays for little.
 */
final class Tables {
  private static final int GROWTH_BITS = 3;
  private static final int LEAST_CELLS = 64;

  private final int mostCells;
  private volatile long[][] newestFirst = {};
  private int growthsLeft;
  private long filled;

  Tables(long bytes) {
    mostCells = Math.clamp(bytes / Long.BYTES * 7 / 8, LEAST_CELLS, 1 << 30);
    while (mostCells >> (GROWTH_BITS * growthsLeft) >= LEAST_CELLS * LEAST_CELLS) {
      growthsLeft++;
    }
    grow();
  }

  long[][] newestFirst() {
    return newestFirst;
  }

  /** Counts entries of the newest table, and starts another if that is full. Not thread-safe. */
  void count(int entries, long capacity) {
    filled += entries;
    if (filled > capacity && growthsLeft > 0) {
      growthsLeft--;
      filled = 0;
      grow();
    }
  }

  private void grow() {
    long[][] before = newestFirst;
    long[][] more = new long[before.length + 1][];
    more[0] = new long[mostCells >> (GROWTH_BITS * growthsLeft)];
    System.arraycopy(before, 0, more, 1, before.length);
    newestFirst = more;
  }
}
