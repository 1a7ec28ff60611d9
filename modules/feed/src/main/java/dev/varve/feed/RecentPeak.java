package dev.varve.feed;

/** The largest number noted in this second or the one before, or else zero. Not thread-safe. */
final class RecentPeak {
  private static final long SECOND_NS = 1_000_000_000;

  private long second;
  private long current;
  private long previous;

  void note(long nowNs, long value) {
    long now = Math.floorDiv(nowNs, SECOND_NS);
    if (now != second) {
      previous = now == second + 1 ? current : 0;
      current = 0;
      second = now;
    }
    current = Math.max(current, value);
  }

  long value(long nowNs) {
    note(nowNs, 0);
    return Math.max(current, previous);
  }
}
