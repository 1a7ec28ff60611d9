package dev.varve.bench;

import dev.varve.model.Instants;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Monotonic time since the planned start of a run. */
final class RunClock {
  private final long startNs;

  RunClock(Plan plan) {
    startNs = System.nanoTime() + (plan.startMicros() - Instants.toMicros(Instant.now())) * 1000;
  }

  long nowNs() {
    return System.nanoTime() - startNs;
  }

  void sleepUntil(long ns) {
    for (long left = ns - nowNs(); left > 0; left = ns - nowNs()) {
      LockSupport.parkNanos(left);
    }
  }
}
