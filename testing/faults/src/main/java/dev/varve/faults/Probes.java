package dev.varve.faults;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The quickest that each peer has answered a sync read and saved a write since a fault. A peer has
 * recovered once that was quick, or near the quickest peer's, as on a machine where all are slow.
 */
final class Probes {
  private static final Duration QUICK = Duration.ofMillis(300);
  private static final int TIMES_THE_QUICKEST = 3;

  private final Map<String, Long> bestNs = new HashMap<>();

  void passed(String peer, long tookNs) {
    bestNs.merge(peer, tookNs, Math::min);
  }

  /** Says how a peer has failed to recover, if it has. */
  Optional<String> complaint(String peer) {
    Long ownNs = bestNs.get(peer);
    if (ownNs == null) {
      return Optional.of(peer + " does not take writes and sync reads");
    }
    long quickestNs = bestNs.values().stream().reduce(ownNs, Math::min);
    return ownNs < QUICK.toNanos() || ownNs <= TIMES_THE_QUICKEST * quickestNs
        ? Optional.empty()
        : Optional.of(
            "%s takes %d ms for a sync read and a write, and another peer %d"
                .formatted(peer, ownNs / 1_000_000, quickestNs / 1_000_000));
  }
}
