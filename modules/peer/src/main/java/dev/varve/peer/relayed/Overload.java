package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. It is guarded by
 * its {@link ReadQueue}.
 *
 * <p>Shedding starts once a crowd has waited for a second without shrinking, while fetches are
 * being answered, if either a new read would spend half of its time in the queue, or the queue
 * stands still. In the second case all the application's threads are in it, and the real queue is
 * in front of them. So a crowd that arrives at once is no overload, and nor is an outage.
 *
 * <p>It then limits the fetches under way to the fewest that keep the peer busy. The limit doubles
 * whenever fetches do not delay each other, so refusals cannot outlast the waiting.
 */
final class Overload {
  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final int PERIODS_BORNE = 4;
  private static final long LONG_WAIT_NS = Duration.ofMillis(2500).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();

  /** Fewer waiting reads may be a few threads that loop, which no refusal would help. */
  private static final int CROWD = 64;

  /** A JVM has compiled its path after about so many calls. Until then its pace says little. */
  private static final int CALLS_WHILE_YOUNG = 4000;

  private static final int LEAST_LIMIT = 2;
  private static final int NO_LIMIT = 256;
  private static final int CALLS_AVERAGED = 32;

  /** One long report must not outweigh many claims in the mean. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(200).toNanos();

  private volatile int limit = NO_LIMIT;
  private volatile long usualNs;
  private long answered;
  private long endedNs;

  // These are of the present period.
  private long startNs;
  private long answeredBefore;
  private int waitingBefore;
  private long idleNs;
  private boolean hasRefused;

  private int growing;
  private int standing;
  private double answersPerNs;

  /** What a fetch takes when no others delay it. */
  private long aloneNs;

  Overload(long nowNs) {
    startNs = nowNs;
    endedNs = nowNs;
  }

  /** Any thread may ask. */
  boolean isShedding() {
    return limit < NO_LIMIT;
  }

  /** Returns how long fetches have lately held their turns. Any thread may ask. */
  long usualNs() {
    return usualNs;
  }

  /** Notes a fetch that finds no other under way. */
  void resumed(long nowNs) {
    idleNs += nowNs - endedNs;
  }

  /** Takes how long a fetch held its turn, which is negative if it got no answer. */
  void ended(long nowNs, long tookNs) {
    endedNs = nowNs;
    if (tookNs >= 0) {
      answered++;
      usualNs = usualNs + (Math.min(tookNs, MOST_COUNTED_NS) - usualNs) / CALLS_AVERAGED;
    }
  }

  /** Judges a new read, which finds no turn free or finds the peer shedding. */
  boolean admits(long nowNs, int held, int waiting) {
    if (nowNs - startNs >= PERIOD_NS) {
      endPeriod(nowNs - startNs, waiting);
      startNs = nowNs;
    }
    boolean isLong = growing >= PERIODS_BORNE && waiting > answersPerNs * LONG_WAIT_NS;
    if (isLong || (standing >= PERIODS_BORNE && answered > CALLS_WHILE_YOUNG)) {
      limit = LEAST_LIMIT;
      growing = 0;
      standing = 0;
    }
    boolean admitted = !isShedding() || held + waiting < limit;
    hasRefused |= !admitted;
    return admitted;
  }

  private void endPeriod(long lengthNs, int waiting) {
    long answers = answered - answeredBefore;
    if (!isShedding()) {
      long growth = waiting - waitingBefore;
      boolean crowded = waiting > CROWD && answers > 0 && growth >= -answers / 5;
      growing = crowded ? growing + 1 : 0;
      standing = crowded && growth <= answers / 5 ? standing + 1 : 0;
      answersPerNs = Math.max((double) answers / lengthNs, answersPerNs * 0.9);
    } else if (waitingBefore <= limit) {
      aloneNs = limit == LEAST_LIMIT ? usualNs : Math.min(aloneNs, usualNs);
      boolean queues = hasRefused && usualNs - aloneNs > TARGET_NS && idleNs < lengthNs / 4;
      limit = queues ? limit / 2 : limit * 2;
    }
    answeredBefore = answered;
    waitingBefore = waiting;
    idleNs = 0;
    hasRefused = false;
  }
}
