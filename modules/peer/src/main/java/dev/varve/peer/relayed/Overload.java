package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. It is guarded by
 * its {@link ReadQueue}.
 *
 * <p>Shedding starts once a crowd of fetches has lasted for a second while they are being answered,
 * if either it grows and a new read would spend half of its time waiting, or it stands still. In
 * the second case all the application's threads are in it, and the real queue is in front of them.
 * So a crowd that arrives at once is no overload, and nor is an outage.
 *
 * <p>It then limits the fetches under way to the fewest that keep the peer busy. The limit doubles
 * whenever fetches do not delay each other, so refusals cannot outlast the waiting.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Others only read.
final class Overload {
  private static final long BORNE_NS = Duration.ofSeconds(1).toNanos();
  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final long LONG_WAIT_NS = Duration.ofMillis(2500).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();

  /** Fewer fetches may be a few threads that loop, which no refusal would help. */
  private static final int CROWD = 48;

  /** On full cores the count swings widely, so a crowd has gone only when it is down to this. */
  private static final int FEW = 4;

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
  private boolean isCrowded;

  /** The pace of answers in the last second if the crowd grew in it, and otherwise zero. */
  private double answersPerNs;

  /** What a fetch takes when no others delay it. */
  private long aloneNs;

  // These are of the present period.
  private long startNs;
  private long answeredBefore;
  private int underWayBefore;
  private long idleNs;
  private long refused;
  private long quickestNs;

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
    idleNs += Math.max(0, nowNs - endedNs);
  }

  /** Takes how long a fetch held its turn, which is negative if it got no answer. */
  void ended(long nowNs, long tookNs, int stillHeld) {
    endedNs = nowNs;
    isCrowded &= stillHeld > FEW;
    if (tookNs >= 0) {
      answered++;
      quickestNs = Math.min(quickestNs, tookNs);
      usualNs = usualNs + (Math.min(tookNs, MOST_COUNTED_NS) - usualNs) / CALLS_AVERAGED;
    }
  }

  /** Judges a new read, which finds no turn free or finds the peer shedding. */
  boolean admits(long nowNs, int underWay) {
    if (!isShedding()) {
      watch(nowNs, underWay);
    } else if (nowNs - startNs >= PERIOD_NS) {
      adjustLimit(nowNs - startNs);
      startPeriod(nowNs, underWay);
    }
    boolean admitted = !isShedding() || underWay < limit;
    refused += admitted ? 0 : 1;
    return admitted;
  }

  private void watch(long nowNs, int underWay) {
    boolean stands = false;
    if (!isCrowded) {
      isCrowded = true;
      answersPerNs = 0;
      startPeriod(nowNs, underWay);
    } else if (nowNs - startNs >= BORNE_NS && underWay > CROWD) {
      long answers = answered - answeredBefore;
      double pace = (double) answers / (nowNs - startNs);
      int growth = underWay - underWayBefore;
      answersPerNs = growth > 0 ? pace : 0;
      stands = Math.abs(growth) < answers / 5 && underWay > pace * 2 * TARGET_NS;
      startPeriod(nowNs, underWay);
    }
    if ((stands && answered > CALLS_WHILE_YOUNG)
        || (answersPerNs > 0 && underWay > answersPerNs * LONG_WAIT_NS)) {
      limit = LEAST_LIMIT;
      isCrowded = false;
    }
  }

  private void adjustLimit(long lengthNs) {
    if (underWayBefore > 2 * limit && limit == LEAST_LIMIT) {
      // The crowd that started this has yet to be served.
      return;
    }
    aloneNs = limit == LEAST_LIMIT ? usualNs : Math.min(aloneNs, usualNs);
    // On full cores even two fetches are slow, for the threads that wait to begin their reads.
    boolean refusesMost = refused > answered - answeredBefore;
    long delayNs = usualNs - (refusesMost ? Math.min(aloneNs, quickestNs) : aloneNs);
    boolean queues = refused > 0 && delayNs > TARGET_NS && idleNs < lengthNs / 4;
    limit = queues ? Math.max(LEAST_LIMIT, limit / 2) : limit * 2;
  }

  private void startPeriod(long nowNs, int underWay) {
    startNs = nowNs;
    answeredBefore = answered;
    underWayBefore = underWay;
    idleNs = 0;
    refused = 0;
    quickestNs = MOST_COUNTED_NS;
  }
}
