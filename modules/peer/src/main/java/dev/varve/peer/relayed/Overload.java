package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. It is guarded by
 * its {@link ReadQueue}.
 *
 * <p>Both make a crowd of fetches that are answered late. In a surge the application asks for more
 * than this peer has ever kept up with, and such a crowd is borne for a second. After a fault, or
 * on cold or stolen cores, it asks for what it always did, and a crowd is borne for ten. One that
 * is shrinking is always borne. One that stands still has all the application's threads in it, and
 * the real queue is in front of them. One that waits for a relay to fill its cache is borne
 * meanwhile, and for twice as long afterwards, to make up for it.
 */
final class Overload {
  private static final long SURGE_BORNE_NS = Duration.ofSeconds(1).toNanos();
  private static final long BORNE_NS = Duration.ofSeconds(10).toNanos();

  /** A peer's youth excuses a crowd for no longer, nor does a relay that has filled its cache. */
  private static final long MOST_EXCUSED_NS = Duration.ofMinutes(1).toNanos();

  private static final int CROWD = 48;
  private static final long LATE_NS = Duration.ofMillis(20).toNanos();

  /** So few may be threads that loop, which no refusal would help. They are borne for longer. */
  private static final int SMALL_CROWD = 24;

  private static final long VERY_LATE_NS = Duration.ofMillis(50).toNanos();

  /** A JVM has compiled its path after about so many calls. Until then its pace says little. */
  private static final int CALLS_WHILE_YOUNG = 4000;

  private static final int CROWD_WHILE_YOUNG = 2000;
  private static final double SURGE = 1.5;

  /** The rate is a mean over seconds, so that making up for a stall is no surge. */
  private static final double RATE_MEMORY_NS = 4e9;

  private static final double RECORD_MEMORY_NS = 600e9;

  private long allAnswers;
  private long allCrowdedNs;
  private double readsPerNs;
  private double keptUpPerNs;
  private boolean asksMore;
  private long lateForNs;
  private long calmForNs;
  private long excusedForNs;
  private long sinceSheddingNs = BORNE_NS;

  // These are of the present period.
  private int reads;
  private int answers;
  private long delaysNs;
  private int crowd;

  private int crowdBefore;
  private int crowdEarlier;

  void asked(boolean isNewRead, int underWay) {
    reads += isNewRead ? 1 : 0;
    crowd = Math.max(crowd, underWay);
  }

  /** Takes how much longer a fetch took than it would have alone. */
  void answered(long delayNs) {
    answers++;
    delaysNs += delayNs;
  }

  /** Tells whether the last period by itself had a surge's rate. */
  boolean asksMore() {
    return asksMore;
  }

  /** Ends a period, and tells whether to start refusing reads. */
  boolean endPeriod(long lengthNs, int underWay, boolean isShedding, boolean isRelayFilling) {
    allAnswers += answers;
    allCrowdedNs += crowd > SMALL_CROWD ? lengthNs : 0;
    boolean isYoung = allAnswers < CALLS_WHILE_YOUNG && allCrowdedNs < MOST_EXCUSED_NS;
    boolean late =
        crowd > (isYoung ? CROWD_WHILE_YOUNG : SMALL_CROWD)
            && delaysNs > answers * (crowd > CROWD ? LATE_NS : VERY_LATE_NS);
    // A period with no answer is an outage, and says nothing of the load.
    if (answers > 0 || underWay == 0) {
      // One long period may be a pause of this peer. Several are full cores.
      long countedNs = Math.min(lengthNs, Math.max(lateForNs, SURGE_BORNE_NS / 2));
      lateForNs = Math.clamp(lateForNs + (late ? countedNs : -2 * countedNs), 0, BORNE_NS);
    }
    sinceSheddingNs = isShedding ? 0 : sinceSheddingNs + lengthNs;
    calmForNs = isShedding || late ? 0 : calmForNs + lengthNs;
    followRate(lengthNs);
    boolean surges = crowd > CROWD && (isYoung || readsPerNs > SURGE * keptUpPerNs);
    boolean isQuick = surges || sinceSheddingNs < BORNE_NS;
    boolean isBorne = lateForNs < (isQuick ? SURGE_BORNE_NS : BORNE_NS);
    boolean shrinks = crowdEarlier - crowd > answers / 5;
    long excuseNs = isRelayFilling && crowd > SMALL_CROWD ? 2 * lengthNs : -lengthNs;
    excusedForNs = Math.clamp(excusedForNs + excuseNs, 0, MOST_EXCUSED_NS);
    boolean starts = late && !isShedding && !isBorne && !shrinks && excusedForNs == 0;
    crowdEarlier = crowdBefore;
    crowdBefore = crowd;
    crowd = underWay;
    reads = 0;
    answers = 0;
    delaysNs = 0;
    return starts;
  }

  private void followRate(long lengthNs) {
    asksMore = reads > SURGE * keptUpPerNs * lengthNs;
    double kept = Math.exp(-lengthNs / RATE_MEMORY_NS);
    readsPerNs = kept * readsPerNs + (1 - kept) * reads / lengthNs;
    if (calmForNs >= SURGE_BORNE_NS) {
      keptUpPerNs = Math.max(keptUpPerNs * Math.exp(-lengthNs / RECORD_MEMORY_NS), readsPerNs);
    }
  }
}
