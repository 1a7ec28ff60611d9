package dev.varve.peer.relayed;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. Not thread-safe.
 * A peer sheds reads in two cases:
 *
 * <ul>
 *   <li>A <em>surge</em>. For a second it has had clearly more reads than usual, and most calls for
 *       claims were slow or many reads were under way. A young process has no usual rate yet.
 *   <li>A <em>backlog</em>. For three seconds, many reads have been under way, and either they are
 *       three seconds' work or new ones begin only as others end. Then all the application's
 *       threads are busy, and the queue is in front of them.
 * </ul>
 *
 * <p>So a crowd that arrives all at once is no overload. Nor is an outage, the catching up after
 * one, or a machine that is slow but keeps up.
 *
 * <p>While it sheds, it keeps as many reads under way as it finishes in {@link #TARGET_NS}. By
 * Little's law, that is then how long they take. Where calls are slow for another reason, that
 * alone would choke the peer, so it also lets in the usual rate as long as few reads are under way,
 * and otherwise those of them that are cached.
 */
final class Congestion {
  enum Verdict {
    ADMITTED,
    ONLY_IF_CACHED,
    REFUSED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Congestion.class);

  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final long SLOW_NS = Duration.ofMillis(20).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();
  private static final int LEAST_IN_FLIGHT = 2;

  /** Fewer reads at once may be a few threads that loop, which no refusal would help. */
  private static final int CROWD = 100;

  private static final double SURGE = 1.3;
  private static final long SURGE_BORNE_NS = Duration.ofSeconds(1).toNanos();
  private static final long BACKLOG_WAIT_NS = Duration.ofSeconds(3).toNanos();
  private static final long BACKLOG_BORNE_NS = Duration.ofSeconds(3).toNanos();

  private static final double MEMORY_NS = (double) Duration.ofSeconds(20).toNanos();

  /** The usual rate is let in with this much to spare, and a second's worth of it at once. */
  private static final double SPARE = 1.1;

  /** A JVM compiles a method fully after about so many calls. */
  private static final int READS_WHILE_YOUNG = 4000;

  /** Shedding ends once less than this share of reads has been refused for so long. */
  private static final double FEW = 0.05;

  private static final long CALM_NS = Duration.ofMillis(500).toNanos();

  private final LongSupplier allReads;
  private final LongSupplier allFinished;

  // Of the present period.
  private long startNs;
  private long readsBefore;
  private long finishedBefore;
  private int refused;
  private int answers;
  private int slowLessPrompt;

  private double pastReads;
  private double pastNs;
  private double usualPerNs;

  /** Reads that stayed away lately, and may yet come on top of the usual ones. */
  private double overdueReads;

  private long surgeNs;
  private long backlogNs;

  private volatile boolean shedding;
  private long calmNs;
  private double mostInFlight;
  private double allowance;
  private long allowanceNs;

  /** Takes the counts of the reads that were asked for, and of those that were made. */
  Congestion(long nowNs, LongSupplier allReads, LongSupplier allFinished) {
    this.allFinished = allFinished;
    this.allReads = allReads;
    startNs = nowNs;
  }

  /** Any thread may ask. */
  boolean isShedding() {
    return shedding;
  }

  /** Says what becomes of a new read that would join so many. */
  Verdict judge(long nowNs, long underWay) {
    if (!shedding) {
      return Verdict.ADMITTED;
    }
    double earned = allowance + SPARE * usualPerNs * (nowNs - allowanceNs);
    double left = Math.min(earned, usualPerNs * SURGE_BORNE_NS);
    boolean usual = left >= 1;
    boolean admitted =
        underWay < Math.max(LEAST_IN_FLIGHT, mostInFlight) || (usual && underWay < CROWD / 2);
    refused += admitted ? 0 : 1;
    allowance = Math.max(0, admitted || usual ? left - 1 : left);
    allowanceNs = nowNs;
    return admitted ? Verdict.ADMITTED : usual ? Verdict.ONLY_IF_CACHED : Verdict.REFUSED;
  }

  void refusedByRelay() {
    refused++;
  }

  void answered() {
    answers++;
  }

  /** Takes how much longer than a round trip a call for a claim took. */
  void claimTook(long delayNs) {
    slowLessPrompt += delayNs > SLOW_NS ? 1 : -1;
  }

  /** Ends the period if that is due, given how many reads are under way. */
  void advance(long nowNs, LongSupplier underWay) {
    long lengthNs = nowNs - startNs;
    if (lengthNs < PERIOD_NS) {
      return;
    }
    long reads = allReads.getAsLong() - readsBefore;
    long finished = allFinished.getAsLong() - finishedBefore;
    finishedBefore += finished;
    mostInFlight += ((double) finished * TARGET_NS / lengthNs - mostInFlight) / 2;
    startNs = nowNs;
    readsBefore += reads;
    if (shedding) {
      stopIfCalm(lengthNs, reads, underWay.getAsLong());
    } else {
      startIfOverloaded(lengthNs, reads, finished, underWay.getAsLong());
    }
    refused = 0;
    answers = 0;
    slowLessPrompt = 0;
  }

  private void startIfOverloaded(long lengthNs, long reads, long finished, long underWay) {
    double finishedPerNs = (double) finished / lengthNs;
    boolean crowded = answers > 0 && underWay > Math.max(CROWD, finishedPerNs * SLOW_NS);
    boolean surge = isSurge(lengthNs, reads) && (slowLessPrompt > 0 || crowded);
    surgeNs = lasting(surgeNs, surge, lengthNs, SURGE_BORNE_NS);
    boolean poolIsFull = Math.abs(reads - finished) <= finished / 5;
    double borne = Math.max(usualPerNs, finishedPerNs) * BACKLOG_WAIT_NS;
    boolean backlog = crowded && (poolIsFull || underWay > borne);
    backlogNs = lasting(backlogNs, backlog, lengthNs, BACKLOG_BORNE_NS);
    if (surgeNs == SURGE_BORNE_NS || backlogNs == BACKLOG_BORNE_NS) {
      LOG.warn("More reads are asked for than can be made, so some are now refused");
      shedding = true;
      calmNs = 0;
      allowance = 0;
      allowanceNs = startNs;
    } else if (!surge) {
      double kept = Math.exp(-lengthNs / MEMORY_NS);
      pastReads = pastReads * kept + reads;
      pastNs = pastNs * kept + Math.min(lengthNs, SURGE_BORNE_NS);
      usualPerNs = pastReads / pastNs;
    }
  }

  /** Adds a period to how long something has lasted, or takes it off. */
  private static long lasting(long lastedNs, boolean holds, long lengthNs, long mostNs) {
    return Math.clamp(
        lastedNs + (holds ? Math.min(lengthNs, 2 * PERIOD_NS) : -lengthNs), 0, mostNs);
  }

  private boolean isSurge(long lengthNs, long reads) {
    double usual = usualPerNs * lengthNs;
    boolean catchingUp = overdueReads > 0;
    if (reads < usual / 2 || reads > usual) {
      overdueReads = Math.max(0, (overdueReads + usual - reads) * Math.exp(-lengthNs / MEMORY_NS));
    }
    return reads > SURGE * usual && !catchingUp && readsBefore > READS_WHILE_YOUNG;
  }

  /** How long the overload lasted is kept, so shedding resumes at once if it stops too soon. */
  private void stopIfCalm(long lengthNs, long reads, long underWay) {
    calmNs = refused > FEW * reads ? lengthNs - PERIOD_NS : calmNs + lengthNs;
    if (calmNs >= CALM_NS && underWay < CROWD) {
      LOG.info("Reads are no longer refused");
      shedding = false;
    }
  }
}
