package dev.varve.transactor.pipeline;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets work borrow the network's threads for half of one's time. Thread-safe.
 *
 * <p>Those threads cannot see what waits in their sockets. If they prepared every request while
 * that is slow, as in cold code, the backlog would stay there: on one core, never refused and never
 * logged. See journal/commit-stops.md.
 */
final class BorrowedTime {
  /** The unused time that a burst may draw on. */
  private static final long SAVED_NS = Duration.ofMillis(5).toNanos();

  private final LongSupplier clockNs;
  private final AtomicLong repaidNs;

  BorrowedTime(LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.repaidNs = new AtomicLong(clockNs.getAsLong() - SAVED_NS);
  }

  /** Returns what the work does, or false if it may not run now. */
  boolean run(BooleanSupplier work) {
    long startNs = clockNs.getAsLong();
    long debtNs = repaidNs.get() - startNs;
    if (debtNs > 0) {
      return false;
    }
    boolean done = work.getAsBoolean();
    long dueNs = 2 * (clockNs.getAsLong() - startNs);
    repaidNs.updateAndGet(ns -> startNs + Math.max(ns - startNs, -SAVED_NS) + dueNs);
    return done;
  }
}
