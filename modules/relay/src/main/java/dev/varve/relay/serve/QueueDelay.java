package dev.varve.relay.serve;

import dev.varve.feed.Timed.Priority;
import java.time.Duration;
import java.util.Arrays;

/**
 * Follows how long calls wait before a relay comes to them, and says which to shed. As in CoDel, a
 * burst is served however long its queue. Calls are shed only once the queue <em>stands</em>: every
 * call for a second has been late. Thread-safe.
 */
final class QueueDelay {
  private static final long LATE_NS = Duration.ofMillis(10).toNanos();
  private static final long STANDING_NS = Duration.ofSeconds(1).toNanos();

  /** One long pause must not outweigh a second of prompt calls in the mean. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(100).toNanos();

  /** Refusals do not shorten a queue that is in the network, so some calls are served even so. */
  private static final int SERVED_ONE_IN = 4;

  /** Fewer calls than this in a second were late for some other reason than a queue. */
  private static final int FEWEST_IN_QUEUE = 3;

  /**
   * So many calls in a row all count as their median. A queue delays them all, and a caller that is
   * slow to send only its own.
   */
  private static final int CALLS_PER_GROUP = 32;

  private final long[] groupWaitsNs = new long[CALLS_PER_GROUP];
  private int groupCalls;
  private long overdueCalls;
  private long promptNs;
  private long lastCallNs;
  private long periodStartNs;
  private long periodWaitsNs;
  private long periodCalls;
  private long lastMeanNs;
  private long lastingNs;

  QueueDelay(long nowNs) {
    promptNs = nowNs;
    lastCallNs = nowNs;
    periodStartNs = nowNs;
  }

  /** Takes note of a call's wait, and tells whether to serve it. */
  synchronized boolean admits(Priority priority, long waitedNs, long nowNs) {
    endPeriodIfDue(nowNs);
    if (groupCalls == CALLS_PER_GROUP) {
      endGroup();
    }
    groupWaitsNs[groupCalls++] = Math.min(waitedNs, MOST_COUNTED_NS);
    if (waitedNs < LATE_NS || nowNs - lastCallNs > STANDING_NS / 2) {
      promptNs = nowNs;
    }
    lastCallNs = nowNs;
    return nowNs - promptNs < STANDING_NS
        || waitedNs <= longestWait(priority).toNanos()
        || overdueCalls++ % SERVED_ONE_IN == 0;
  }

  /** Returns the mean wait in the better of the last two seconds, which one stall cannot raise. */
  synchronized long lastingNs(long nowNs) {
    endPeriodIfDue(nowNs);
    return lastingNs;
  }

  private void endGroup() {
    Arrays.sort(groupWaitsNs, 0, groupCalls);
    periodWaitsNs += groupCalls * groupWaitsNs[groupCalls / 2];
    periodCalls += groupCalls;
    groupCalls = 0;
  }

  private void endPeriodIfDue(long nowNs) {
    if (nowNs - periodStartNs >= STANDING_NS) {
      endGroup();
      boolean idle = periodCalls < FEWEST_IN_QUEUE || nowNs - lastCallNs > STANDING_NS;
      long meanNs = idle ? 0 : periodWaitsNs / periodCalls;
      lastingNs = Math.min(lastMeanNs, meanNs);
      lastMeanNs = meanNs;
      periodStartNs = nowNs;
      periodWaitsNs = 0;
      periodCalls = 0;
    }
  }

  private static Duration longestWait(Priority priority) {
    return Duration.ofMillis(
        switch (priority) {
          case SCAN -> 25;
          case LIST -> 250;
          case CLAIM -> 1000;
        });
  }
}
