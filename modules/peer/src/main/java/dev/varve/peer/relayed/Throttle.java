package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Limits the fetches of one kind that are under way during an {@link Overload}. The limit falls
 * while they delay each other and rises while they do not, so refusals cannot outlast the waiting.
 * It is guarded by its {@link ReadQueue}.
 */
final class Throttle {
  /** Hundreds of peers share a relay, so one call of each may be too many. */
  private static final double LEAST_LIMIT = 0.25;

  private static final double FIRST_LIMIT = 2;
  private static final double NO_LIMIT = 256;

  /** Fetches that are slow for so long, though they cannot be fewer, are slow by nature. */
  private static final long ALONE_FOR_NS = Duration.ofSeconds(1).toNanos();

  /** A limit that may fall by less than this has come to the least that the peer must answer. */
  private static final double NEAR_LEAST = 0.9;

  private static final int CALLS_AVERAGED = 32;

  /** One long report must not outweigh many short reads in a mean. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(200).toNanos();

  private double limit = NO_LIMIT;
  private long leastForNs;
  private int averaged;
  private long usualNs;

  /** What a fetch takes when no others delay it. */
  private long aloneNs = MOST_COUNTED_NS;

  /** Decides on the limit's fraction. It lasts until a read is refused or let in. */
  private double chance;

  private int answers;
  private long tookNs;
  private int underWayBefore;

  boolean isShedding() {
    return limit < NO_LIMIT;
  }

  long aloneNs() {
    return aloneNs;
  }

  boolean admits(int underWay) {
    return !isShedding() || underWay + chance < limit;
  }

  /** Takes a random number from 0 to 1, for the next read. */
  void judged(double nextChance) {
    chance = nextChance;
  }

  void answered(long heldNs) {
    long countedNs = Math.min(heldNs, MOST_COUNTED_NS);
    answers++;
    tookNs += countedNs;
    averaged = Math.min(averaged + 1, CALLS_AVERAGED);
    usualNs += (countedNs - usualNs) / averaged;
  }

  /** Ends a period, in which the peer may have been refusing reads. */
  void endPeriod(long lengthNs, int underWay, boolean overloaded, Overload.Verdict verdict) {
    if (answers > 0) {
      aloneNs = Math.min(aloneNs, usualNs);
      if (verdict.starts() && tookNs / answers > verdict.delayNs() + aloneNs) {
        limit = FIRST_LIMIT;
      } else if (overloaded) {
        adjust(lengthNs, underWay, verdict);
      }
    } else if (underWay == 0) {
      limit = Math.min(2 * limit, NO_LIMIT);
    }
    answers = 0;
    tookNs = 0;
    underWayBefore = underWay;
  }

  private void adjust(long lengthNs, int underWay, Overload.Verdict verdict) {
    if (underWayBefore > 2 * limit + FIRST_LIMIT) {
      // The crowd that came before the limit has yet to be served.
      return;
    }
    long meanNs = tookNs / answers;
    double wanted =
        Math.clamp((double) (verdict.delayNs() + aloneNs) / Math.max(1, meanNs), 0.5, 3);
    double room = Math.max(wanted, verdict.leastRoom());
    double used = room < 1 ? Math.min(limit, 2 * underWay + FIRST_LIMIT) : limit;
    // What is added to every peer's limit evens out their shares.
    limit = Math.min(used * room + LEAST_LIMIT / 2, NO_LIMIT);
    boolean isLeast =
        wanted < 1 && (limit < 1 || verdict.leastRoom() > NEAR_LEAST) && verdict.showsPace();
    leastForNs = isLeast ? leastForNs + Math.min(lengthNs, ALONE_FOR_NS / 2) : 0;
    if (leastForNs >= ALONE_FOR_NS) {
      aloneNs = usualNs = meanNs;
    }
  }
}
