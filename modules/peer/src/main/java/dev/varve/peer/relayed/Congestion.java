package dev.varve.peer.relayed;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells overload, which only refusals can end, from trouble that passes by itself. Not thread-safe.
 *
 * <p>A period is <em>congested</em> if most of its calls for claims were slow, or if the peer's own
 * queue grew although it moved. A crowd that arrives all at once is thus no congestion, and nor is
 * an outage. The peer sheds after a second of congestion with clearly more reads than usual. At the
 * usual rate, or in a process too young to have one, something is most likely cold or has just
 * failed, and it gets longer to mend.
 *
 * <p>While it sheds, it keeps as many fetches in flight as it finishes in {@link #TARGET_NS}. By
 * Little's law, that is then how long they take.
 */
final class Congestion {
  private static final Logger LOG = LoggerFactory.getLogger(Congestion.class);

  private static final long PERIOD_NS = Duration.ofMillis(250).toNanos();
  private static final long SLOW_NS = Duration.ofMillis(40).toNanos();
  private static final long TARGET_NS = Duration.ofMillis(15).toNanos();
  private static final int LEAST_IN_FLIGHT = 2;

  /** How long congestion is borne, with more reads than usual and without. */
  private static final long SURGE_PATIENCE_NS = Duration.ofSeconds(1).toNanos();

  private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();
  private static final double SURGE = 1.25;
  private static final double USUAL_OVER_NS = (double) Duration.ofSeconds(10).toNanos();

  /** A JVM compiles a method fully after about so many calls. */
  private static final int READS_WHILE_COLD = 5000;

  /** Shedding ends once less than this share of reads has been refused for so long. */
  private static final double FEW = 0.05;

  private static final long CALM_NS = Duration.ofMillis(500).toNanos();

  private long startNs;
  private int reads;
  private int refused;
  private int answers;
  private int slowLessPrompt;
  private int waitingBefore;

  private long allReads;
  private double usualReads;
  private double usualNs;
  private double readsPerNsBefore;
  private long congestedNs;
  private long congestedReads;
  private long calmNs;
  private boolean shedding;
  private double mostInFlight;

  Congestion(long nowNs) {
    startNs = nowNs;
  }

  boolean isShedding() {
    return shedding;
  }

  /** Takes note of a new read, and tells whether it may join so many fetches. */
  boolean admits(int inFlight) {
    reads++;
    if (shedding && inFlight >= Math.max(LEAST_IN_FLIGHT, mostInFlight)) {
      refused++;
      return false;
    }
    return true;
  }

  void answered() {
    answers++;
  }

  /** Takes how much longer than a round trip a call for a claim took. */
  void claimTook(long delayNs) {
    slowLessPrompt += delayNs > SLOW_NS ? 1 : -1;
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
    mostInFlight += ((double) answers * TARGET_NS / lengthNs - mostInFlight) / 2;
    if (shedding) {
      stopIfCalm(lengthNs);
    } else {
      startIfOverloaded(lengthNs, waiting);
    }
    double kept = Math.exp(-lengthNs / USUAL_OVER_NS);
    usualReads = usualReads * kept + Math.max(0, reads - refused);
    usualNs = usualNs * kept + Math.min(lengthNs, 2 * PERIOD_NS);
    allReads += reads;
    startNs = nowNs;
    waitingBefore = waiting;
    reads = 0;
    refused = 0;
    answers = 0;
    slowLessPrompt = 0;
  }

  private void startIfOverloaded(long lengthNs, int waiting) {
    boolean grew = answers > 0 && waiting - waitingBefore > answers / 10;
    if ((slowLessPrompt <= 0 && !grew) || lengthNs > SURGE_PATIENCE_NS) {
      congestedNs = 0;
      return;
    }
    if (congestedNs == 0) {
      congestedReads = 0;
      readsPerNsBefore = allReads < READS_WHILE_COLD ? Double.MAX_VALUE : usualReads / usualNs;
    }
    congestedNs += lengthNs;
    congestedReads += reads;
    boolean surge = (double) congestedReads / congestedNs / SURGE > readsPerNsBefore;
    if (congestedNs >= (surge ? SURGE_PATIENCE_NS : PATIENCE_NS)) {
      LOG.warn("Reads have queued for {} ms, so some are now refused", congestedNs / 1_000_000);
      shedding = true;
      calmNs = 0;
    }
  }

  /** The count of congestion is kept, so that shedding resumes at once if it stopped too soon. */
  private void stopIfCalm(long lengthNs) {
    calmNs = refused > FEW * reads ? lengthNs - PERIOD_NS : calmNs + lengthNs;
    if (calmNs >= CALM_NS) {
      LOG.info("Reads are no longer refused");
      shedding = false;
    }
  }
}
