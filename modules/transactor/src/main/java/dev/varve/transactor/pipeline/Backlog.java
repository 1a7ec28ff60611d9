package dev.varve.transactor.pipeline;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Counts the requests that wait for one thing, and refuses a newcomer that would wait too long at
 * the pace of the last second. Thread-safe.
 *
 * <p>A burst or a stall is borne, since what is refused would only be sent again. An overload is a
 * wait that has been too long, or has grown too fast, for a second on end. The wait is then kept
 * short, until nothing has been refused for a while. See journal/admission.md.
 */
final class Backlog {
  /** The longest wait that leaves time to answer a caller with the default timeout. */
  static final long LONG_NS = Duration.ofSeconds(3).toNanos();

  /** The wait in an overload. */
  static final long SHORT_NS = Duration.ofMillis(200).toNanos();

  private static final long BORNE_NS = Duration.ofSeconds(2).toNanos();
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();
  private static final int TICKS = 20;

  /** Peers that were refused hold their backlogs back, and take up to so long to press again. */
  private static final long LULL_NS = Duration.ofSeconds(3).toNanos();

  /** A wait grows too fast if callers would give up on it in so many seconds. */
  private static final int FORESIGHT_SECONDS = 2;

  /** The best pace loses half in three and a half seconds. */
  private static final double KEPT_PER_TICK = 0.99;

  /** Counts events in the last few whole ticks. */
  private static final class Rate {
    private final int[] counts;
    private int sum;
    int inThisTick;

    Rate(int ticks) {
      counts = new int[ticks];
    }

    void endTick(long tick) {
      int oldest = Math.floorMod(tick, counts.length);
      sum += inThisTick - counts[oldest];
      counts[oldest] = inThisTick;
      inThisTick = 0;
    }

    double perSecond() {
      return (double) sum * TICKS / counts.length;
    }
  }

  private final int least;
  private final LongSupplier keptNs;
  private final Rate served = new Rate(TICKS);
  private final Rate offered = new Rate(TICKS / 2);

  /** The best pace of late, by which a stall does not look like an overload. */
  private double best;

  private long tick;
  private int count;

  /** When the wait was last seen to be bearable, and when a request was last refused. */
  private long bearableNs;

  private long refusedNs;

  /** When this overload's wait was last shortened, and to what. */
  private long cutNs;

  private long cutToNs = Long.MAX_VALUE;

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
    this.refusedNs = nowNs - LULL_NS;
  }

  /** Counts a request, or returns false. */
  synchronized boolean join(long nowNs) {
    advance(nowNs);
    offered.inThisTick++;
    long calmNs = offered.perSecond() < best / 4 ? SECOND_NS : LULL_NS;
    if (nowNs - refusedNs < calmNs || nowNs - bearableNs > SECOND_NS) {
      long waitNs = keptNs.getAsLong();
      if (exceeds(count + 1, waitNs, served.perSecond())) {
        refusedNs = nowNs;
        if (waitNs < cutToNs && growth() > 0) {
          cutNs = nowNs;
          cutToNs = waitNs;
        }
        return false;
      }
    } else {
      cutToNs = Long.MAX_VALUE;
      refusedNs = nowNs - LULL_NS;
    }
    count++;
    return true;
  }

  /**
   * Tells whether a request was let in before an overload showed, and has waited longer than one
   * allows. To serve all such would keep every newcomer out for seconds.
   */
  synchronized boolean isOverdue(long sinceNs, long nowNs) {
    return sinceNs - cutNs <= 0 && nowNs - sinceNs > cutToNs;
  }

  /** Hears that a request was refused for lack of memory, which is an overload too. */
  synchronized void overflowed(long nowNs) {
    refusedNs = nowNs;
  }

  /** Takes whether the request got what it waited for. */
  synchronized void leave(boolean wasServed, long nowNs) {
    advance(nowNs);
    count--;
    served.inThisTick += wasServed ? 1 : 0;
  }

  private boolean exceeds(double length, long waitNs, double perSecond) {
    return count >= least && waitNs != Long.MAX_VALUE && length * SECOND_NS > perSecond * waitNs;
  }

  /** Returns how many more come in a second than can be served. */
  private double growth() {
    return offered.perSecond() - best;
  }

  private void advance(long nowNs) {
    long now = tickAt(nowNs);
    if (now > tick) {
      best *= StrictMath.pow(KEPT_PER_TICK, (double) (now - tick));
    }
    for (long last = Math.min(now, tick + TICKS + 1); tick < last; tick++) {
      served.endTick(tick);
      offered.endTick(tick);
      best = Math.max(best, served.perSecond());
    }
    tick = Math.max(tick, now);
    if (!exceeds(count, BORNE_NS, best)
        && !exceeds(count + FORESIGHT_SECONDS * growth(), Attempt.ABANDONED_NS, best)) {
      bearableNs = nowNs;
    }
  }

  private static long tickAt(long ns) {
    return Math.floorDiv(ns, SECOND_NS / TICKS);
  }
}
