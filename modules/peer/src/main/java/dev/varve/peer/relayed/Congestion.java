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
 *       claims were slow or its own queue grew. A young process has no usual rate yet.
 *   <li>A <em>backlog</em>. For three seconds, reads have waited for most of their time although
 *       others were being answered.
 * </ul>
 *
 * <p>So a crowd that arrives all at once is no overload. Nor is an outage, the catching up after
 * one, or a machine that is slow but keeps up.
 *
 * <p>While it sheds, it keeps as many fetches in flight as it finishes in {@link #TARGET_NS}. By
 * Little's law, that is then how long they take. Where calls are slow for another reason, that
 * alone would choke the peer, so it also lets in the usual rate as long as those reads need not
 * queue.
 */
final class Congestion {
  private static final Logger LOG = LoggerFactory.getLogger(Congestion.class);

  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final long SLOW_NS = Duration.ofMillis(20).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(10).toNanos();
  private static final int LEAST_IN_FLIGHT = 2;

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

  // Of the present period.
  private long startNs;
  private long readsBefore;
  private int waitingBefore;
  private int refused;
  private int answers;
  private int slowLessPrompt;
  private long longestWaitNs;

  private double pastReads;
  private double pastNs;
  private double usualPerNs;

  /** Reads that stayed away lately, and may yet come on top of the usual ones. */
  private double overdueReads;

  private long surgeNs;
  private long backlogNs;

  private boolean shedding;
  private long calmNs;
  private double mostInFlight;
  private double allowance;
  private long allowanceNs;
  private long allowanceReads;

  /** Takes the count of all the peer's reads, those that fetch nothing included. */
  Congestion(long nowNs, LongSupplier allReads) {
    this.allReads = allReads;
    startNs = nowNs;
  }

  boolean isShedding() {
    return shedding;
  }

  /** Tells whether a new read may join so many fetches. */
  boolean admits(long nowNs, int inFlight, boolean wouldQueue) {
    if (!shedding) {
      return true;
    }
    long reads = allReads.getAsLong();
    double earned = allowance + SPARE * usualPerNs * (nowNs - allowanceNs);
    double left = Math.min(earned, usualPerNs * SURGE_BORNE_NS) - (reads - allowanceReads);
    boolean admitted =
        inFlight < Math.max(LEAST_IN_FLIGHT, mostInFlight) || (left >= 0 && !wouldQueue);
    refused += admitted ? 0 : 1;
    allowance = Math.max(0, admitted ? left : left + 1);
    allowanceNs = nowNs;
    allowanceReads = reads;
    return admitted;
  }

  void answered() {
    answers++;
  }

  /** Takes how much longer than a round trip a call for a claim took. */
  void claimTook(long delayNs) {
    slowLessPrompt += delayNs > SLOW_NS ? 1 : -1;
  }

  /** Takes how long a fetch has so far waited for a turn, in this peer or in a relay. */
  void waited(long waitedNs) {
    longestWaitNs = Math.max(longestWaitNs, waitedNs);
  }

  void refusedByRelay(boolean claim) {
    refused++;
    slowLessPrompt += claim ? 1 : 0;
  }

  /** Ends the period if that is due, given how many fetches now wait for a turn. */
  void advance(long nowNs, int waiting) {
    long lengthNs = nowNs - startNs;
    if (lengthNs < PERIOD_NS) {
      return;
    }
    long reads = allReads.getAsLong() - readsBefore;
    mostInFlight += ((double) answers * TARGET_NS / lengthNs - mostInFlight) / 2;
    startNs = nowNs;
    readsBefore += reads;
    if (shedding) {
      stopIfCalm(lengthNs, reads);
    } else {
      startIfOverloaded(lengthNs, reads, waiting);
    }
    waitingBefore = waiting;
    refused = 0;
    answers = 0;
    slowLessPrompt = 0;
    longestWaitNs = 0;
  }

  private void startIfOverloaded(long lengthNs, long reads, int waiting) {
    boolean grew = answers > 0 && waiting - waitingBefore > answers / 10;
    boolean surge = isSurge(lengthNs, reads) && (slowLessPrompt > 0 || grew);
    surgeNs = lasting(surgeNs, surge, lengthNs, SURGE_BORNE_NS);
    boolean backlog = answers > 0 && longestWaitNs > BACKLOG_WAIT_NS;
    backlogNs = lasting(backlogNs, backlog, lengthNs, BACKLOG_BORNE_NS);
    if (surgeNs == SURGE_BORNE_NS || backlogNs == BACKLOG_BORNE_NS) {
      LOG.warn("More reads are asked for than can be made, so some are now refused");
      shedding = true;
      calmNs = 0;
      allowance = 0;
      allowanceNs = startNs;
      allowanceReads = readsBefore;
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
  private void stopIfCalm(long lengthNs, long reads) {
    calmNs = refused > FEW * reads ? lengthNs - PERIOD_NS : calmNs + lengthNs;
    if (calmNs >= CALM_NS) {
      LOG.info("Reads are no longer refused");
      shedding = false;
    }
  }
}
