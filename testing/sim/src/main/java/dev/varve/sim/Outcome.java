package dev.varve.sim;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed went.
 *
 * @param broken the first invariant that did not hold
 * @param coverage how often each fault and rare path came up
 */
public record Outcome(
    long seed,
    @Nullable Invariant broken,
    String detail,
    long traceHash,
    Map<String, Long> coverage) {
  @Override
  public String toString() {
    return "seed %d (trace %016x): %s"
        .formatted(seed, traceHash, broken == null ? "passed" : broken + ": " + detail);
  }
}
