package dev.varve.db;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * Finds the intervals that may hold a point, at a cost that follows how many do. Immutable.
 *
 * <p>The line is cut into windows, and each lists the intervals that touch it. A window ends before
 * it would list more than twice as many as hold any one of its points, plus a few. That keeps the
 * lists' total linear in the intervals, as in Chazelle's filtering search. The last window lists
 * only the intervals that never end.
 */
final class Intervals {
  /** The last point of an interval that has not ended. */
  static final int ENDLESS = Integer.MAX_VALUE;

  static final int SLACK = 16;

  /** Each window's first point. */
  private final int[] starts;

  private final int[][] windows;
  private final int heapBytes;

  /** Takes each interval's first and last point. None is negative, and no interval is empty. */
  Intervals(int[] firsts, int[] lasts) {
    starts = startsOf(sorted(firsts), sorted(lasts));
    IntArrayList[] lists = new IntArrayList[starts.length];
    Arrays.setAll(lists, _ -> new IntArrayList());
    for (int place = 0; place < firsts.length; place++) {
      for (int window = windowOf(firsts[place]);
          window < starts.length && starts[window] <= lasts[place];
          window++) {
        lists[window].add(place);
      }
    }
    windows = Arrays.stream(lists).map(IntArrayList::toArray).toArray(int[][]::new);
    heapBytes = Arrays.stream(windows).mapToInt(list -> 24 + Integer.BYTES * list.length).sum();
  }

  /** Returns rising places, among them all whose intervals hold a point. Do not change them. */
  int[] near(int point) {
    return windows[windowOf(point)];
  }

  int heapBytes() {
    return heapBytes;
  }

  private int windowOf(int point) {
    int found = Arrays.binarySearch(starts, point);
    return found < 0 ? -found - 2 : found;
  }

  private static int[] sorted(int[] points) {
    int[] copy = points.clone();
    Arrays.sort(copy);
    return copy;
  }

  /** Visits each point at which an interval begins, or has just ended. */
  private static int[] startsOf(int[] firsts, int[] lasts) {
    IntArrayList starts = new IntArrayList();
    int begun = 0;
    int ended = 0;
    int endedBeforeWindow = 0;
    int fewest = 0;
    for (long point = 0; point <= ENDLESS; ) {
      while (begun < firsts.length && firsts[begun] <= point) {
        begun++;
      }
      while (ended < lasts.length && lasts[ended] < point) {
        ended++;
      }
      long next =
          Math.min(
              begun < firsts.length ? firsts[begun] : Long.MAX_VALUE,
              ended < lasts.length ? lasts[ended] + 1L : Long.MAX_VALUE);
      fewest = Math.min(fewest, begun - ended);
      if (point == 0 || next > ENDLESS || begun - endedBeforeWindow > 2 * fewest + SLACK) {
        starts.add((int) point);
        endedBeforeWindow = ended;
        fewest = begun - ended;
      }
      point = next;
    }
    return starts.toArray();
  }
}
