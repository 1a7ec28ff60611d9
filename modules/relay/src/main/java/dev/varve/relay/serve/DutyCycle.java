package dev.varve.relay.serve;

import java.time.Duration;

/** Holds some work to a share of the time, on average over a second. Thread-safe. */
final class DutyCycle {
  private static final long BURST_NS = Duration.ofSeconds(1).toNanos();

  /** Work that took longer was paused, or loaded its classes, which says nothing of the next. */
  private static final long MOST_COUNTED_NS = Duration.ofMillis(20).toNanos();

  private final double share;
  private long paidAtNs;

  /** Takes the share as a number of threads. */
  DutyCycle(double share, long nowNs) {
    this.share = share;
    paidAtNs = nowNs;
  }

  synchronized boolean hasRoom(long nowNs) {
    return paidAtNs - nowNs < BURST_NS;
  }

  synchronized void worked(long startNs, long endNs) {
    long costNs = (long) (Math.min(endNs - startNs, MOST_COUNTED_NS) / share);
    paidAtNs = endNs + Math.max(0, paidAtNs - endNs) + costNs;
  }
}
