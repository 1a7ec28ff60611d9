package dev.varve.index.run.write;

import java.util.function.IntToLongFunction;

/** A stable sort of row numbers by a long, in one pass for each byte in which the longs differ. */
final class RadixSort {
  private RadixSort() {}

  /** Returns a new array. */
  static int[] by(int[] unsorted, IntToLongFunction key) {
    int[] rows = unsorted.clone();
    long[] keys = new long[rows.length];
    long differing = 0;
    for (int i = 0; i < rows.length; i++) {
      keys[i] = key.applyAsLong(rows[i]) ^ Long.MIN_VALUE;
      differing |= keys[i] ^ keys[0];
    }
    int[] nextRows = new int[rows.length];
    long[] nextKeys = new long[rows.length];
    for (int shift = 0; shift < Long.SIZE; shift += 8) {
      if (((differing >>> shift) & 0xFF) != 0) {
        pass(shift, rows, keys, nextRows, nextKeys);
        int[] spareRows = rows;
        long[] spareKeys = keys;
        rows = nextRows;
        keys = nextKeys;
        nextRows = spareRows;
        nextKeys = spareKeys;
      }
    }
    return rows;
  }

  private static void pass(int shift, int[] rows, long[] keys, int[] nextRows, long[] nextKeys) {
    int[] starts = new int[257];
    for (long key : keys) {
      starts[((int) (key >>> shift) & 0xFF) + 1]++;
    }
    for (int digit = 1; digit < starts.length; digit++) {
      starts[digit] += starts[digit - 1];
    }
    for (int i = 0; i < rows.length; i++) {
      int to = starts[(int) (keys[i] >>> shift) & 0xFF]++;
      nextRows[to] = rows[i];
      nextKeys[to] = keys[i];
    }
  }
}
