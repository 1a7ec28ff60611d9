package dev.varve.relay;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Free pages, as runs of consecutive ones. A peer makes one system call for each run that a family
 * lies in, so neighbours are joined, and a request gets the shortest run that fits. For one thread.
 */
final class FreePages {
  /** Each run as its length and then its first page. */
  private final NavigableSet<Long> byLength = new TreeSet<>();

  private final IntIntHashMap endByFirst = new IntIntHashMap();
  private final IntIntHashMap firstByEnd = new IntIntHashMap();
  private int size;

  int size() {
    return size;
  }

  boolean hasRun(int length) {
    return byLength.ceiling(run(0, length)) != null;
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
      Long fitting = byLength.ceiling(run(0, left));
      int first = (fitting != null ? fitting : byLength.last()).intValue();
      int end = endByFirst.get(first);
      int taken = Math.min(left, end - first);
      unlist(first, end);
      list(first + taken, end);
      runs.add(first, taken);
      left -= taken;
    }
    return runs.toArray();
  }

  private void list(int first, int end) {
    if (first < end) {
      byLength.add(run(first, end));
      endByFirst.put(first, end);
      firstByEnd.put(end, first);
    }
  }

  private void unlist(int first, int end) {
    if (first < end) {
      byLength.remove(run(first, end));
      endByFirst.remove(first);
      firstByEnd.remove(end);
    }
  }

  private static long run(int first, int end) {
    return (long) (end - first) << Integer.SIZE | first;
  }
}
