package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. Not thread-safe.
 * A peer sheds reads only while many are queued and its fetches are being answered:
 *
 * <ul>
 *   <li>At once, if the queue has grown for a second, and a new read would wait three.
 *   <li>After three seconds in which the queue was that long, or new reads began only as others
 *       ended. Then all the application's threads are busy, and the queue is in front of them.
 * </ul>
 *
 * <p>So a crowd that arrives all at once is no overload. Nor is an outage, the catching up after
 * one, or a machine that is slow but keeps up.
 *
 * <p>While it sheds, it limits the reads that are queued. The limit doubles after each period in
 * which some fetch did not wait, so refusals cannot outlast the waiting.
 */
final class Congestion {
  enum Verdict {
    ADMITTED,
    ONLY_IF_CACHED,
    REFUSED
  }

  /** A peer's reads so far. */
  interface Reads {
    long asked();

    long refused();

    long finished();

    /** Counts those under way, except the ones that wait for something of their own. */
    long queued();

    /** Counts those under way that are not fetching. */
    long computing();
  }

  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final long SLOW_NS = Duration.ofMillis(20).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();
  private static final int LEAST_IN_FLIGHT = 2;

  /** Fewer reads at once may be a few threads that loop, which no refusal would help. */
  private static final int CROWD = 100;

  private static final long GROWTH_BORNE_NS = Duration.ofSeconds(1).toNanos();
  private static final long BACKLOG_WAIT_NS = Duration.ofSeconds(3).toNanos();
  private static final long BACKLOG_BORNE_NS = Duration.ofSeconds(3).toNanos();

  private static final double MEMORY_NS = (double) Duration.ofSeconds(20).toNanos();

  /** A JVM compiles a method fully after about so many calls. Until then its pace says little. */
  private static final int READS_WHILE_YOUNG = 4000;

  /** Shedding ends once less than this share of reads has been refused for so long. */
  private static final double FEW = 0.05;

  private static final long CALM_NS = Duration.ofMillis(500).toNanos();
  private static final long NONE = Long.MAX_VALUE;

  private final Reads reads;

  // Of the present period.
  private long startNs;
  private long askedBefore;
  private long refusedBefore;
  private long finishedBefore;
  private int admitted;
  private long quickestCallNs = NONE;

  /** Includes the wait for a turn. */
  private long quickestFetchNs = NONE;

  private double bestPerNs;
  private long growthNs;
  private long backlogNs;

  private volatile boolean shedding;
  private long calmNs;
  private long limit;

  /** What a call takes when it waits in no queue. */
  private long unqueuedNs = NONE;

  Congestion(long nowNs, Reads reads) {
    this.reads = reads;
    startNs = nowNs;
  }

  /** Any thread may ask. */
  boolean isShedding() {
    return shedding;
  }

  /** Says what becomes of a new read. A few always get in, to show whether reads still wait. */
  Verdict judge() {
    if (!shedding || admitted < LEAST_IN_FLIGHT || reads.queued() < limit) {
      admitted++;
      return Verdict.ADMITTED;
    }
    return reads.computing() < limit ? Verdict.ONLY_IF_CACHED : Verdict.REFUSED;
  }

  /** Takes how long a fetch waited for its turn, and then for its answer. */
  void answered(long turnNs, long callNs) {
    quickestCallNs = Math.min(quickestCallNs, callNs);
    quickestFetchNs = Math.min(quickestFetchNs, turnNs + callNs);
  }

  /** Ends the period if that is due, and starts or stops shedding. */
  void advance(long nowNs) {
    if (nowNs - startNs >= PERIOD_NS) {
      endPeriod(nowNs - startNs);
      startNs = nowNs;
    }
    if (!shedding
        && growthNs == GROWTH_BORNE_NS
        && askedBefore > READS_WHILE_YOUNG
        && isLong(reads.queued())) {
      start();
    }
  }

  private void endPeriod(long lengthNs) {
    long asked = reads.asked() - askedBefore;
    long refused = reads.refused() - refusedBefore;
    long finished = reads.finished() - finishedBefore;
    askedBefore += asked;
    refusedBefore += refused;
    finishedBefore += finished;
    if (shedding) {
      adjustLimit(refused);
      stopIfCalm(lengthNs, refused > FEW * asked);
    } else {
      watchQueue(lengthNs, asked, finished);
    }
    admitted = 0;
    quickestCallNs = NONE;
    quickestFetchNs = NONE;
  }

  private void watchQueue(long lengthNs, long asked, long finished) {
    long queued = reads.queued();
    double finishedPerNs = (double) finished / lengthNs;
    bestPerNs = Math.max(finishedPerNs, bestPerNs * Math.exp(-lengthNs / MEMORY_NS));
    boolean crowded = quickestCallNs != NONE && queued > Math.max(CROWD, finishedPerNs * SLOW_NS);
    boolean poolIsFull = Math.abs(asked - finished) <= finished / 5;
    growthNs = lasting(growthNs, crowded && asked > finished, lengthNs, GROWTH_BORNE_NS);
    backlogNs =
        lasting(backlogNs, crowded && (poolIsFull || isLong(queued)), lengthNs, BACKLOG_BORNE_NS);
    if (backlogNs == BACKLOG_BORNE_NS) {
      start();
    }
  }

  /** Tells whether the last of so many reads waits for seconds, even at the best recent pace. */
  private boolean isLong(long queued) {
    return queued > bestPerNs * BACKLOG_WAIT_NS;
  }

  /** Adds a period to how long something has lasted, or takes it off. */
  private static long lasting(long lastedNs, boolean holds, long lengthNs, long mostNs) {
    return Math.clamp(
        lastedNs + (holds ? Math.min(lengthNs, 2 * PERIOD_NS) : -lengthNs), 0, mostNs);
  }

  private void start() {
    shedding = true;
    growthNs = 0;
    calmNs = 0;
    limit = LEAST_IN_FLIGHT;
  }

  private void adjustLimit(long refused) {
    // So few reads make no queue. If their calls are slow, that has another cause.
    unqueuedNs = limit == LEAST_IN_FLIGHT ? quickestCallNs : Math.min(unqueuedNs, quickestCallNs);
    if (quickestFetchNs != NONE && quickestFetchNs - unqueuedNs > TARGET_NS) {
      limit = Math.max(LEAST_IN_FLIGHT, limit / 2);
    } else if (refused > 0) {
      limit = Math.min(2 * limit, Integer.MAX_VALUE);
    }
  }

  /** How long a backlog lasted is kept, so shedding resumes at once if it stops too soon. */
  private void stopIfCalm(long lengthNs, boolean manyRefused) {
    calmNs = manyRefused ? lengthNs - PERIOD_NS : calmNs + lengthNs;
    if (calmNs >= CALM_NS && reads.queued() < CROWD) {
      shedding = false;
    }
  }
}
