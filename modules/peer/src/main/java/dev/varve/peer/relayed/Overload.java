package dev.varve.peer.relayed;

import java.time.Duration;

/**
 * A peer's one judge of overload, which only refusals can end, as against trouble that passes by
 * itself. It is guarded by its {@link ReadQueue}.
 *
 * <p>Both make a crowd of fetches that are answered late, so it goes by the reads that have been
 * asked for since the peer last kept up. After a pause or a fault they only make up for lost time,
 * and a crowd is borne for ten seconds. In a surge they come to much more than was usual. A crowd
 * that stands still has all the application's threads in it, which hide the size of a surge, so it
 * may be a burst and is borne a little longer than one that grows.
 *
 * <p>A crowd that shrinks is always borne. So is a new peer's, for a minute, and one that waits for
 * a relay to fill its cache, meanwhile and for twice as long afterwards.
 *
 * <p>Refusals are only to empty the queue. A peer that answers a fifth less than it did with the
 * crowd adds to no queue, its own or a relay's, so it refuses no more than that, or than half in a
 * surge.
 */
final class Overload {
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();
  private static final long GROWING_SURGE_BORNE_NS = SECOND_NS;
  private static final long SURGE_BORNE_NS = 2 * SECOND_NS;
  private static final long BORNE_NS = 10 * SECOND_NS;
  private static final long MOST_EXCUSED_NS = 60 * SECOND_NS;

  private static final int CROWD = 48;
  private static final long LATE_NS = Duration.ofMillis(20).toNanos();

  /** So few may be threads that loop, which no refusal would help. They are borne for longer. */
  private static final int SMALL_CROWD = 24;

  private static final long VERY_LATE_NS = Duration.ofMillis(50).toNanos();

  /** A JVM has compiled its path after about so many calls. Until then its pace says little. */
  private static final int CALLS_WHILE_YOUNG = 4000;

  private static final int CROWD_WHILE_YOUNG = 2000;
  private static final double MOST_RISE = 1.5;
  private static final double SURGE = 1.25;
  private static final double RATE_MEMORY_NS = 2e9;

  private static final double LEAST_SHARE = 0.8;

  /** The refusals of a surge take some of the cores themselves. */
  private static final double SURGE_LEAST_SHARE = 0.5;

  /** The delay to which fetches are held. Only idle cores empty the queue of a surge. */
  private static final long DELAY_NS = Duration.ofMillis(15).toNanos();

  private static final long SURGE_DELAY_NS = Duration.ofMillis(5).toNanos();

  /**
   * What a period calls for.
   *
   * @param starts whether a crowd has been borne for long enough
   * @param delayNs how much longer than alone a fetch may take
   * @param leastRoom the least by which a limit may be multiplied
   * @param showsPace false if a surge fills the cores, so that no fetch takes what it would alone
   */
  record Verdict(boolean starts, long delayNs, double leastRoom, boolean showsPace) {}

  private long allAnswers;
  private long allCrowdedNs;
  private boolean isYoung = true;
  private long lateForNs;
  private long calmForNs;
  private long excusedForNs;
  private long sinceSheddingNs = BORNE_NS;

  /** The rate of reads while the peer kept up. */
  private double usualPerNs;

  /** How many more than a surge's least have been asked for since then. It may be negative. */
  private double surplus;

  /** The reads that were answered beside a crowd, and in what time. Both fade. */
  private double crowdedReads;

  private double crowdedNs;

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

  /** Takes a period's whole reads in place of its fetches, from a peer that makes few. */
  void judgeByReads(int count, long tookNs, long lengthNs) {
    reads = answers = count;
    delaysNs = tookNs;
    crowd = (int) (tookNs / lengthNs);
  }

  /** Tells whether a crowd has been late for a second, whether or not it is still borne. */
  boolean isCrowded() {
    return lateForNs >= SECOND_NS;
  }

  /** Ends a period, in which so many reads were answered, the cached ones too. */
  Verdict endPeriod(
      long lengthNs,
      long answeredReads,
      int underWay,
      boolean isShedding,
      boolean isRelayFilling,
      boolean isShortOfCores) {
    boolean late =
        crowd > SMALL_CROWD && delaysNs > answers * (crowd > CROWD ? LATE_NS : VERY_LATE_NS);
    // A period with no answer is an outage, and says nothing of the load.
    boolean isOutage = answers == 0 && underWay > 0;
    // One long period may be a pause of this peer. Several are full cores.
    long countedNs = Math.min(lengthNs, Math.max(lateForNs, SECOND_NS / 2));
    if (!isOutage) {
      lateForNs = Math.clamp(lateForNs + (late ? countedNs : -2 * countedNs), 0, BORNE_NS);
    }
    sinceSheddingNs = isShedding ? 0 : sinceSheddingNs + lengthNs;
    boolean isCalm = !isOutage && (crowd <= SMALL_CROWD || delaysNs <= answers * DELAY_NS);
    calmForNs = isShedding || !isCalm ? 0 : calmForNs + countedNs;
    boolean asksMore = followRate(lengthNs);
    double answered = Math.max(answeredReads, answers);
    if (late && !isOutage) {
      double kept = Math.exp(-(double) lengthNs / SECOND_NS);
      crowdedReads = kept * crowdedReads + answered;
      crowdedNs = kept * crowdedNs + lengthNs;
    }
    double share = asksMore ? SURGE_LEAST_SHARE : LEAST_SHARE;
    double least = share * crowdedReads * lengthNs / Math.max(1, crowdedNs);
    allAnswers += answers;
    allCrowdedNs += crowd > SMALL_CROWD ? lengthNs : 0;
    // On full cores a crowd can hide, waiting to begin its fetches.
    boolean hasKeptUp = calmForNs >= SECOND_NS && !isShortOfCores;
    isYoung &= allCrowdedNs < MOST_EXCUSED_NS && !(allAnswers >= CALLS_WHILE_YOUNG && hasKeptUp);
    long excuseNs = isRelayFilling && crowd > SMALL_CROWD ? 2 * lengthNs : -lengthNs;
    excusedForNs = Math.clamp(excusedForNs + excuseNs, 0, MOST_EXCUSED_NS);
    boolean isExcused = excusedForNs > 0 || (isYoung && crowd <= CROWD_WHILE_YOUNG);
    int growth = crowd - crowdEarlier;
    boolean shrinks = -growth > answers / 5;
    boolean starts = late && !isExcused && !shrinks && lateForNs >= borneNs(growth > answers / 5);
    crowdEarlier = crowdBefore;
    crowdBefore = crowd;
    crowd = underWay;
    reads = 0;
    answers = 0;
    delaysNs = 0;
    return new Verdict(
        starts,
        asksMore ? SURGE_DELAY_NS : DELAY_NS,
        Math.min(MOST_RISE, least / Math.max(1, answered)),
        !(asksMore && isShortOfCores));
  }

  private long borneNs(boolean grows) {
    boolean surges = crowd > CROWD && surplus > 0;
    if ((surges && grows) || sinceSheddingNs < BORNE_NS) {
      return GROWING_SURGE_BORNE_NS;
    }
    return surges ? SURGE_BORNE_NS : BORNE_NS;
  }

  /** Tells whether the period by itself had a surge's rate. */
  private boolean followRate(long lengthNs) {
    double more = reads - SURGE * usualPerNs * lengthNs;
    if (calmForNs < SECOND_NS) {
      surplus += more;
      return more > 0;
    }
    // A crowd forms a period or two after its cause.
    surplus = more;
    double kept = Math.exp(-lengthNs / RATE_MEMORY_NS);
    usualPerNs = kept * usualPerNs + (1 - kept) * reads / lengthNs;
    return more > 0;
  }
}
