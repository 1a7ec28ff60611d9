package dev.varve.bench;

import dev.varve.model.Instants;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Monotonic time since the planned start of a run, which can be ended early. */
final class RunClock {
  private final long startNs;
  private volatile long stoppedNs = Long.MAX_VALUE;

  RunClock(Plan plan) {
    startNs = System.nanoTime() + (plan.startMicros() - Instants.toMicros(Instant.now())) * 1000;
  }

  long nowNs() {
    return System.nanoTime() - startNs;
  }

  /** Calls off whatever is not due yet. */
  void stop() {
    stoppedNs = nowNs();
  }

  /** Returns a planned end, or the stop if that came first. */
  long atMost(long ns) {
    return Math.min(ns, stoppedNs);
  }

  /** Waits for a moment, and returns false within a second if it is called off. */
  boolean reach(long ns) {
    for (long left = ns - nowNs(); left > 0 && ns < stoppedNs; left = ns - nowNs()) {
      LockSupport.parkNanos(Math.min(left, Plan.SECOND_NS));
    }
    return ns < stoppedNs;
  }

  void sleepUntil(long ns) {
    for (long left = ns - nowNs(); left > 0; left = ns - nowNs()) {
      LockSupport.parkNanos(left);
    }
  }
}
