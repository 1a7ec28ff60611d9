package dev.varve.storage.segment;

import java.time.Duration;

/**
 * When a read may also ask a second copy. The delay follows the 95th percentile of recent replies,
 * and a budget holds hedges to a tenth of messages when everything is slow. Not thread-safe.
 */
final class Hedging {
  private static final double QUANTILE = 0.95;
  private static final double STEP = 0.1;
  private static final double EARNED_PER_MESSAGE = 0.1;
  private static final double BURST = 20;

  private final long minNs;
  private final long maxNs;
  private double delayNs;
  private double budget = BURST;

  Hedging(SegmentClientConfig config) {
    minNs = config.minHedgeDelay().toNanos();
    maxNs = config.maxHedgeDelay().toNanos();
    delayNs = Math.min(4 * minNs, maxNs);
  }

  Duration delay() {
    return Duration.ofNanos((long) delayNs);
  }

  /** Nudges the delay, which comes to rest where one reply in twenty is slower. */
  void answered(long waitNs) {
    double nudge = waitNs > delayNs ? QUANTILE : QUANTILE - 1;
    delayNs = Math.clamp(delayNs * (1 + STEP * nudge), (double) minNs, (double) maxNs);
    budget = Math.min(BURST, budget + EARNED_PER_MESSAGE);
  }

  boolean trySpend() {
    if (budget < 1) {
      return false;
    }
    budget--;
    return true;
  }
}
