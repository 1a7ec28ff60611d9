package dev.varve.tx.cache;

/**
 * An array of longs, in pages. ZGC cannot bring a thread to a safepoint while it finds the memory
 * for one array, so a gigabyte in one piece stopped the whole process for over half a second.
 */
final class Table {
  /** A page and its header just fit 8 MiB, which collectors round up to. */
  private static final int PAGE_CELLS = (1 << 20) - 8;

  private final long[][] pages;
  private final int cells;

  Table(int cells) {
    this.cells = cells;
    this.pages = new long[Math.ceilDiv(cells, PAGE_CELLS)][];
    for (int page = 0; page < pages.length; page++) {
      pages[page] = new long[Math.min(PAGE_CELLS, cells - page * PAGE_CELLS)];
    }
  }

  /** Keeps the compiler from dropping the reads that led to a number. Java has no prefetch. */
  static void use(long sum) {
    if (sum == Long.MIN_VALUE) {
      Thread.onSpinWait();
    }
  }

  int cells() {
    return cells;
  }

  long get(int cell) {
    return pages[cell / PAGE_CELLS][cell % PAGE_CELLS];
  }

  void set(int cell, long value) {
    pages[cell / PAGE_CELLS][cell % PAGE_CELLS] = value;
  }
}
