package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Limits the fetches of one kind that are under way during an {@link Overload}. The limit falls
 * while they delay each other and rises while they do not, so refusals cannot outlast the waiting.
 * It is guarded by its {@link ReadQueue}.
 */
final class Throttle {
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();

  /** Hundreds of peers share a relay, so one call of each may be too many. */
  private static final double LEAST_LIMIT = 0.25;

  private static final double FIRST_LIMIT = 2;
  private static final double NO_LIMIT = 256;

  /** Fetches that are slow for so long, though each is alone, are slow by nature. */
  private static final long ALONE_FOR_NS = Duration.ofSeconds(1).toNanos();

  private static final int CALLS_AVERAGED = 32;

  /** One long report must not outweigh many short reads in a mean. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(200).toNanos();

  private double limit = NO_LIMIT;
  private long leastForNs;
  private int averaged;
  private long usualNs;

  /** What a fetch takes when no others delay it. */
  private long aloneNs = MOST_COUNTED_NS;

  private int answers;
  private long tookNs;
  private int underWayBefore;

  boolean isShedding() {
    return limit < NO_LIMIT;
  }

  long aloneNs() {
    return aloneNs;
  }

  /** Judges a new read. A number from 0 to 1 decides on the limit's fraction. */
  boolean admits(int underWay, double chance) {
    return !isShedding() || underWay + chance < limit;
  }

  void answered(long heldNs) {
    long countedNs = Math.min(heldNs, MOST_COUNTED_NS);
    answers++;
    tookNs += countedNs;
    averaged = Math.min(averaged + 1, CALLS_AVERAGED);
    usualNs += (countedNs - usualNs) / averaged;
  }

  /** Notes that a surge fills this peer's cores, so that no fetch shows what it takes alone. */
  void doubtPace() {
    leastForNs = 0;
  }

  /** Ends a period, in which the peer may have been refusing reads or have found that it must. */
  void endPeriod(long lengthNs, int underWay, boolean overloaded, boolean starts) {
    if (answers > 0) {
      aloneNs = Math.min(aloneNs, usualNs);
      if (starts && tookNs / answers > TARGET_NS + aloneNs) {
        limit = FIRST_LIMIT;
      } else if (overloaded) {
        adjust(lengthNs, underWay);
      }
    } else if (underWay == 0) {
      limit = Math.min(2 * limit, NO_LIMIT);
    }
    answers = 0;
    tookNs = 0;
    underWayBefore = underWay;
  }

  private void adjust(long lengthNs, int underWay) {
    if (underWayBefore > 2 * limit + FIRST_LIMIT) {
      // The crowd that came before the limit has yet to be served.
      return;
    }
    long meanNs = tookNs / answers;
    double room = Math.clamp((double) (TARGET_NS + aloneNs) / Math.max(1, meanNs), 0.5, 3);
    double used = room < 1 ? Math.min(limit, 2 * underWay + FIRST_LIMIT) : limit;
    // What is added to every peer's limit evens out their shares.
    limit = Math.min(used * room + LEAST_LIMIT / 2, NO_LIMIT);
    leastForNs = limit < 1 && room < 1 ? leastForNs + Math.min(lengthNs, ALONE_FOR_NS / 2) : 0;
    if (leastForNs >= ALONE_FOR_NS) {
      aloneNs = usualNs = meanNs;
    }
  }
}
