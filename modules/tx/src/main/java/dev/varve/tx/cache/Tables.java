package dev.varve.tx.cache;

import java.util.concurrent.Executor;

/**
 * Tables whose cells cannot be rehashed, each eight times the size of the one before, up to a total
 * size. So a small database pays for little.
 *
 * <p>Clearing a gigabyte takes a third of a second, so a large table is made in the background, and
 * the one before it fills a little further meanwhile.
 */
final class Tables {
  private static final int GROWTH_BITS = 3;
  private static final int LEAST_CELLS = 64;
  private static final int MOST_CELLS_AT_ONCE = 1 << 19;

  private final int mostCells;
  private final Executor background;
  private volatile Table[] newestFirst = {};
  private volatile boolean growing;
  private int growthsLeft;
  private long filled;

  Tables(long bytes, Executor background) {
    this.background = background;
    mostCells = Math.clamp(bytes / Long.BYTES * 7 / 8, LEAST_CELLS, 1 << 30);
    while (mostCells >> (GROWTH_BITS * growthsLeft) >= LEAST_CELLS * LEAST_CELLS) {
      growthsLeft++;
    }
    grow(mostCells >> (GROWTH_BITS * growthsLeft));
  }

  long bytes() {
    long cells = 0;
    for (Table table : newestFirst) {
      cells += table.cells();
    }
    return cells * Long.BYTES;
  }

  int mostCells() {
    return mostCells;
  }

  Table[] newestFirst() {
    return newestFirst;
  }

  /** Counts entries of the newest table, and starts another if that is full. Not thread-safe. */
  void count(int entries, long capacity) {
    filled += entries;
    if (filled > capacity && growthsLeft > 0 && !growing) {
      growthsLeft--;
      filled = 0;
      growing = true;
      int cells = mostCells >> (GROWTH_BITS * growthsLeft);
      if (cells <= MOST_CELLS_AT_ONCE) {
        grow(cells);
      } else {
        background.execute(() -> grow(cells));
      }
    }
  }

  private void grow(int cells) {
    Table[] before = newestFirst;
    Table[] more = new Table[before.length + 1];
    more[0] = new Table(cells);
    System.arraycopy(before, 0, more, 1, before.length);
    newestFirst = more;
    growing = false;
  }
}
