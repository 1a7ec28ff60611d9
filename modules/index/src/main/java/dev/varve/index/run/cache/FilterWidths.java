package dev.varve.index.run.cache;

import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.ValueFilter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Chooses how much of each {@link ValueFilter} to keep, so that the fewest absent values get
 * through to storage.
 *
 * <p>A value that gets through costs one request whatever the size of the run, but a word of width
 * costs memory in proportion to that size. So the largest runs are narrowed first, as in Monkey
 * (Dayan, Athanassoulis and Idreos, SIGMOD 2017). An attribute is taken to be asked about as often
 * as it has values.
 */
final class FilterWidths {
  private FilterWidths() {}

  /** Returns a width for each filter, which is 0 for one that is not worth keeping. */
  static int[] within(long limitBytes, List<AttributeStats> filters) {
    int[] widths = new int[filters.size()];
    Arrays.fill(widths, ValueFilter.GROUP_WORDS);
    long bytes = filters.stream().mapToLong(stats -> bytes(stats, ValueFilter.GROUP_WORDS)).sum();
    if (bytes <= limitBytes) {
      return widths;
    }
    Map<Integer, Long> demand = new HashMap<>();
    filters.forEach(stats -> demand.merge(stats.a(), stats.datoms(), Long::sum));
    PriorityQueue<Integer> cheapest =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(i ->
                    (ValueFilter.passes(widths[i] - 1) - ValueFilter.passes(widths[i]))
                        * demand.getOrDefault(filters.get(i).a(), 0L)
                        / bytes(filters.get(i), 1))
                .thenComparingInt(i -> i));
    for (int i = 0; i < widths.length; i++) {
      cheapest.add(i);
    }
    while (bytes > limitBytes) {
      int i = cheapest.remove();
      bytes -= bytes(filters.get(i), 1);
      if (--widths[i] > 0) {
        cheapest.add(i);
      }
    }
    return widths;
  }

  static long bytes(AttributeStats stats, int width) {
    return (long) stats.filterWords() / ValueFilter.GROUP_WORDS * width * Long.BYTES;
  }
}
