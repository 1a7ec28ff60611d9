package dev.varve.cli.imports;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Dates the end of a wait for input. A blocked read returns when its bytes come, unless the process
 * is paused then, so bytes that are read just after a pause are as old as its start.
 */
final class Wait {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);
  private static final long PAUSE_NS = Duration.ofMillis(100).toNanos();

  /** After a pause, the watcher may run for a while before the reader does. */
  private static final int LOOKS_IN_DOUBT = 20;

  private final LongSupplier clock;
  private long lookedNs;
  private long sureNs;
  private int doubts;

  Wait(LongSupplier clock) {
    this.clock = clock;
    lookedNs = clock.getAsLong();
    sureNs = lookedNs;
  }

  /** Looks until it is interrupted. */
  void watch() {
    try {
      while (true) {
        Thread.sleep(BETWEEN_LOOKS);
        look();
      }
    } catch (InterruptedException _) {
      // The wait is over.
    }
  }

  /** Returns the earliest that bytes which are read now can have come. */
  synchronized long look() {
    long nowNs = clock.getAsLong();
    doubts = nowNs - lookedNs > PAUSE_NS ? LOOKS_IN_DOUBT : Math.max(0, doubts - 1);
    lookedNs = nowNs;
    sureNs = doubts == 0 ? nowNs : sureNs;
    return sureNs;
  }
}
