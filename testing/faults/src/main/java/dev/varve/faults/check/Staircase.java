package dev.varve.faults.check;

import java.util.Arrays;

/** The highest value so far, along rising positions. */
final class Staircase {
  private long[] positions = new long[4];
  private long[] values = new long[4];
  private int steps;

  /** Takes positions in order. A value that is no new height is left out. */
  void add(long position, long value) {
    if (steps > 0 && value <= values[steps - 1]) {
      return;
    }
    if (steps == positions.length) {
      positions = Arrays.copyOf(positions, steps * 2);
      values = Arrays.copyOf(values, steps * 2);
    }
    positions[steps] = position;
    values[steps++] = value;
  }

  /** Returns the highest value strictly before a position, or 0. */
  long highestBefore(long position) {
    int before = countBelow(positions, position);
    return before == 0 ? 0 : values[before - 1];
  }

  /** Returns the first position whose value is above a height, or {@code Long.MAX_VALUE}. */
  long firstAbove(long height) {
    int lower = countBelow(values, height + 1);
    return lower == steps ? Long.MAX_VALUE : positions[lower];
  }

  private int countBelow(long[] sorted, long limit) {
    int low = 0;
    int high = steps;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
