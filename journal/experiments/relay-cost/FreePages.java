package dev.varve.relay;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntLongHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Free pages, as runs of consecutive ones. A peer makes one system call for each run that a family
 * lies in, so neighbours are joined, and a request gets the shortest run that fits. For one thread.
 */
final class FreePages {
  /** Nearly every write takes and frees runs that are shorter than this. */
  private static final int LONG_RUN = Long.SIZE;

  /** For each shorter length, the first pages of its runs. The last one freed is used first. */
  private final IntArrayList[] shortRuns =
      Stream.generate(IntArrayList::new).limit(LONG_RUN).toArray(IntArrayList[]::new);

  /** A bit for each of those lists that is not empty. */
  private long shortLengths;

  /** Each long run as its length and then its first page. */
  private final NavigableSet<Long> longRuns = new TreeSet<>();

  /** For each run's first page, its length and then its place among the short runs. */
  private final IntLongHashMap byFirst = new IntLongHashMap();

  private final IntIntHashMap firstByEnd = new IntIntHashMap();
  private int size;

  int size() {
    return size;
  }

  boolean hasRun(int length) {
    return shortLengthsFrom(length) != 0 || longRuns.ceiling(pack(length, 0)) != null;
  }

  /** Adds the pages from {@code first} to just before {@code end}. */
  void add(int first, int end) {
    size += end - first;
    int joinedFirst = firstByEnd.getOrDefault(first, first);
    if (joinedFirst < first) {
      unlist(joinedFirst);
    }
    list(joinedFirst, unlist(end));
  }

  /** Returns so many pages, as few {@link Pages runs} as it can. There must be enough. */
  int[] take(int count) {
    size -= count;
    IntArrayList runs = new IntArrayList(2);
    for (int left = count; left > 0; ) {
      int first = bestFor(left);
      int end = unlist(first);
      int taken = Math.min(left, end - first);
      list(first + taken, end);
      runs.add(first, taken);
      left -= taken;
    }
    return runs.toArray();
  }

  /** Returns the first page of the shortest run that fits, or else of the longest. */
  private int bestFor(int length) {
    long fitting = shortLengthsFrom(length);
    if (fitting == 0 && !longRuns.isEmpty()) {
      Long run = longRuns.ceiling(pack(length, 0));
      return (run != null ? run : longRuns.last()).intValue();
    }
    long lengths = fitting != 0 ? fitting : Long.highestOneBit(shortLengths);
    IntArrayList firsts = shortRuns[Long.numberOfTrailingZeros(lengths)];
    return firsts.get(firsts.size() - 1);
  }

  private long shortLengthsFrom(int length) {
    return length < LONG_RUN ? shortLengths & (-1L << length) : 0;
  }

  private void list(int first, int end) {
    int length = end - first;
    if (length == 0) {
      return;
    }
    int place = 0;
    if (length < LONG_RUN) {
      place = shortRuns[length].size();
      shortRuns[length].add(first);
      shortLengths |= 1L << length;
    } else {
      longRuns.add(pack(length, first));
    }
    byFirst.put(first, pack(length, place));
    firstByEnd.put(end, first);
  }

  /** Forgets the run that starts at a page and returns its end, or that page if there is none. */
  private int unlist(int first) {
    long run = byFirst.remove(first);
    int length = (int) (run >>> Integer.SIZE);
    if (length == 0) {
      return first;
    }
    firstByEnd.remove(first + length);
    if (length < LONG_RUN) {
      IntArrayList firsts = shortRuns[length];
      int last = firsts.removeLast();
      if (last != first) {
        firsts.set((int) run, last);
        byFirst.put(last, run);
      } else if (firsts.isEmpty()) {
        shortLengths &= ~(1L << length);
      }
    } else {
      longRuns.remove(pack(length, first));
    }
    return first + length;
  }

  private static long pack(int length, int number) {
    return (long) length << Integer.SIZE | number;
  }
}
