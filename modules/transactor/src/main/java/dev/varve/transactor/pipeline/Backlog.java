package dev.varve.transactor.pipeline;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Counts the requests that wait for one thing, and refuses a newcomer that would wait too long at
 * the pace of the last second. Thread-safe.
 *
 * <p>A burst or a stall is borne, since what is refused would only be sent again. An overload is a
 * wait that has been too long for a second on end. The wait is then kept short, until nothing has
 * been refused for a second. See journal/admission.md.
 */
final class Backlog {
  /** The longest wait that leaves time to answer a caller with the default timeout. */
  static final long LONG_NS = Duration.ofSeconds(3).toNanos();

  /** The wait in an overload. */
  static final long SHORT_NS = Duration.ofMillis(500).toNanos();

  private static final long BORNE_NS = Duration.ofSeconds(2).toNanos();
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();
  private static final int TICKS = 20;

  /** The best pace loses half in three and a half seconds. */
  private static final double KEPT_PER_TICK = 0.99;

  private final int least;
  private final LongSupplier keptNs;

  /** How many were served in each part of the last second. */
  private final int[] served = new int[TICKS];

  private int pace;

  /** The best pace of late, by which a stall does not look like an overload. */
  private double best;

  private long tick;
  private int count;

  /** When the wait was last seen to be bearable, and when a request was last refused. */
  private long bearableNs;

  private long refusedNs;

  /**
   * Makes an empty one.
   *
   * @param least how many it takes at any pace, since each may be slow for reasons of its own
   * @param keptNs the wait in an overload, or {@link Long#MAX_VALUE} while none may be refused
   */
  Backlog(int least, LongSupplier keptNs, long nowNs) {
    this.least = least;
    this.keptNs = keptNs;
    this.tick = tickAt(nowNs);
    this.bearableNs = nowNs;
    this.refusedNs = nowNs - SECOND_NS;
  }

  /** Counts a request, or returns false. */
  synchronized boolean join(long nowNs) {
    advance(nowNs);
    boolean isOverloaded = nowNs - refusedNs < SECOND_NS || nowNs - bearableNs > SECOND_NS;
    if (isOverloaded && exceeds(keptNs.getAsLong(), pace)) {
      refusedNs = nowNs;
      return false;
    }
    count++;
    return true;
  }

  /** Hears that a request was refused for lack of memory, which is an overload too. */
  synchronized void overflowed(long nowNs) {
    refusedNs = nowNs;
  }

  /** Takes whether the request got what it waited for. */
  synchronized void leave(boolean wasServed, long nowNs) {
    advance(nowNs);
    count--;
    if (wasServed) {
      served[Math.floorMod(tick, TICKS)]++;
      best = Math.max(best, ++pace);
    }
  }

  private boolean exceeds(long waitNs, double perSecond) {
    return count >= least && waitNs != Long.MAX_VALUE && count * SECOND_NS > perSecond * waitNs;
  }

  private void advance(long nowNs) {
    long now = tickAt(nowNs);
    if (now > tick) {
      best *= StrictMath.pow(KEPT_PER_TICK, (double) (now - tick));
    }
    for (tick = Math.max(tick, now - TICKS); tick < now; ) {
      int oldest = Math.floorMod(++tick, TICKS);
      pace -= served[oldest];
      served[oldest] = 0;
    }
    if (!exceeds(BORNE_NS, best)) {
      bearableNs = nowNs;
    }
  }

  private static long tickAt(long ns) {
    return Math.floorDiv(ns, SECOND_NS / TICKS);
  }
}
