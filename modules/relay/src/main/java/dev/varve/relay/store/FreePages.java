package dev.varve.relay.store;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Free pages, as runs of consecutive ones. Each run that a family lies in costs a reader misses of
 * the cache, so neighbours are joined, and a request gets the shortest that fits. For one thread.
 */
final class FreePages {
  /** Nearly every write takes and frees runs that are shorter than this. */
  private static final int LONG_RUN = Long.SIZE;

  /** For each shorter length, the first pages of its runs. */
  private final RoaringBitmap[] shortRuns =
      Stream.generate(RoaringBitmap::new).limit(LONG_RUN).toArray(RoaringBitmap[]::new);

  /** A bit for each of those that is not empty. */
  private long shortLengths;

  /** Each long run as its length and then its first page. */
  private final NavigableSet<Long> longRuns = new TreeSet<>();

  private final IntIntHashMap endByFirst = new IntIntHashMap();
  private final IntIntHashMap firstByEnd = new IntIntHashMap();
  private int size;

  int size() {
    return size;
  }

  boolean hasRun(int length) {
    return shortLengthsFrom(length) != 0 || longRuns.ceiling(run(0, length)) != null;
  }

  /** Adds the pages from {@code first} to just before {@code end}. */
  void add(int first, int end) {
    size += end - first;
    int joinedFirst = firstByEnd.getOrDefault(first, first);
    int joinedEnd = endByFirst.getOrDefault(end, end);
    unlist(joinedFirst, first);
    unlist(end, joinedEnd);
    list(joinedFirst, joinedEnd);
  }

  /** Returns so many pages, as few {@link Pages runs} as it can. There must be enough. */
  int[] take(int count) {
    size -= count;
    IntArrayList runs = new IntArrayList(2);
    for (int left = count; left > 0; ) {
      int first = bestFor(left);
      int end = endByFirst.get(first);
      int taken = Math.min(left, end - first);
      unlist(first, end);
      list(first + taken, end);
      runs.add(first, taken);
      left -= taken;
    }
    return runs.toArray();
  }

  /** Returns the first page of the shortest run that fits, or else of the longest. */
  private int bestFor(int length) {
    long fitting = shortLengthsFrom(length);
    if (fitting != 0) {
      return shortRuns[Long.numberOfTrailingZeros(fitting)].first();
    } else if (longRuns.isEmpty()) {
      return shortRuns[Long.SIZE - 1 - Long.numberOfLeadingZeros(shortLengths)].last();
    }
    Long run = longRuns.ceiling(run(0, length));
    return (run != null ? run : longRuns.last()).intValue();
  }

  private long shortLengthsFrom(int length) {
    return length < LONG_RUN ? shortLengths & (-1L << length) : 0;
  }

  private void list(int first, int end) {
    if (first < end) {
      if (end - first < LONG_RUN) {
        shortRuns[end - first].add(first);
        shortLengths |= 1L << (end - first);
      } else {
        longRuns.add(run(first, end));
      }
      endByFirst.put(first, end);
      firstByEnd.put(end, first);
    }
  }

  private void unlist(int first, int end) {
    if (first < end) {
      if (end - first < LONG_RUN) {
        shortRuns[end - first].remove(first);
        if (shortRuns[end - first].isEmpty()) {
          shortLengths &= ~(1L << (end - first));
        }
      } else {
        longRuns.remove(run(first, end));
      }
      endByFirst.remove(first);
      firstByEnd.remove(end);
    }
  }

  private static long run(int first, int end) {
    return (long) (end - first) << Integer.SIZE | first;
  }
}
