package dev.varve.audit;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets a long command outlast a failover. */
public final class PassingFaults {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private PassingFaults() {}

  /** Repeats a step through passing faults, for as long as an import waits without progress. */
  public static <T> T patiently(Host host, Supplier<T> step) {
    for (long startNs = host.nowNs(); ; host.await(host.delay(PAUSE))) {
      try {
        return step.get();
      } catch (VarveException e) {
        if (!isPassing(e) || host.nowNs() - startNs > PATIENCE.toNanos()) {
          throw e;
        }
      }
    }
  }

  public static boolean isPassing(VarveException failure) {
    return switch (failure.code()) {
      case UNAVAILABLE, UNKNOWN_OUTCOME, NOT_READY, OVERLOADED, TIMEOUT -> true;
      default -> false;
    };
  }
}
