package dev.varve.index.run.write;

import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the tokens that come most often. It is many small Misra-Gries summaries, chosen by hash, so
 * a count is short by at most a fifth of what its own summary has seen.
 */
final class Frequent {
  private static final int WAYS = 4;
  private static final int COUNTERS = 256;

  private final long[] tokens = new long[COUNTERS];
  private final long[] counts = new long[COUNTERS];

  void count(long token, long times) {
    int first = (int) ((token * 0x9E3779B97F4A7C15L) >>> 32) & (COUNTERS - WAYS);
    int least = first;
    for (int i = first; i < first + WAYS; i++) {
      if (tokens[i] == token) {
        counts[i] += times;
        return;
      }
      least = counts[i] < counts[least] ? i : least;
    }
    long cancelled = Math.min(times, counts[least]);
    for (int i = first; i < first + WAYS; i++) {
      counts[i] -= cancelled;
    }
    if (times > cancelled) {
      tokens[least] = token;
      counts[least] = times - cancelled;
    }
  }

  void add(Frequent other) {
    for (int i = 0; i < COUNTERS; i++) {
      count(other.tokens[i], other.counts[i]);
    }
  }

  /** Returns the commonest tokens that are above a count, each followed by its own. */
  long[] above(long floor, int most) {
    return IntStream.range(0, COUNTERS)
        .filter(i -> counts[i] > floor)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(i -> -counts[i]).thenComparingLong(i -> tokens[i]))
        .limit(most)
        .flatMapToLong(i -> LongStream.of(tokens[i], counts[i]))
        .toArray();
  }
}
