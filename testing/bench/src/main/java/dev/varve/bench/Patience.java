package dev.varve.bench;

import dev.varve.api.Basis;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Sees untimed calls through the refusals of a busy cluster. */
final class Patience {
  static final Basis SYNCED = Basis.NEWEST.synced().within(Duration.ofSeconds(60));
  private static final long LIMIT_NS = 120 * Plan.SECOND_NS;

  private Patience() {}

  static <T> T get(Supplier<T> call) {
    long startNs = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (RuntimeException e) {
        if (!Tally.isPassing(e) || System.nanoTime() - startNs > LIMIT_NS) {
          throw e;
        }
        LockSupport.parkNanos(Plan.SECOND_NS / 10);
      }
    }
  }
}
