package dev.varve.faults;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The quickest that each peer has answered a sync read and saved a write since a fault. A peer has
 * recovered once that was quick, or near the quickest peer's, as on a machine where all are slow.
 */
final class Probes {
  private static final Duration QUICK = Duration.ofMillis(300);
  private static final int TIMES_THE_QUICKEST = 3;

  /** A first probe may come while all are still slow, so peers are compared only after so many. */
  private static final int ROUNDS_TO_COMPARE = 3;

  private final List<String> peers;
  private final Map<String, Long> bestNs = new HashMap<>();
  private int rounds;

  Probes(List<String> peers) {
    this.peers = peers;
  }

  /**
   * Probes each peer that has yet to be quick, and says whether all have recovered.
   *
   * @param probe returns the time that a peer took, or nothing if it failed
   */
  boolean round(Function<String, Optional<Duration>> probe) {
    for (String peer : peers) {
      if (!isQuick(peer)) {
        probe.apply(peer).ifPresent(took -> bestNs.merge(peer, took.toNanos(), Math::min));
      }
    }
    rounds++;
    return peers.stream().allMatch(this::isQuick)
        || (rounds >= ROUNDS_TO_COMPARE && complaints().isEmpty());
  }

  /** Says how peers have failed to recover. */
  List<String> complaints() {
    return peers.stream().flatMap(peer -> complaint(peer).stream()).toList();
  }

  private boolean isQuick(String peer) {
    return bestNs.getOrDefault(peer, Long.MAX_VALUE) < QUICK.toNanos();
  }

  private Optional<String> complaint(String peer) {
    Long ownNs = bestNs.get(peer);
    if (ownNs == null) {
      return Optional.of(peer + " does not take writes and sync reads");
    }
    long quickestNs = bestNs.values().stream().reduce(ownNs, Math::min);
    return isQuick(peer) || ownNs <= TIMES_THE_QUICKEST * quickestNs
        ? Optional.empty()
        : Optional.of(
            "%s takes %d ms for a sync read and a write, and another peer %d"
                .formatted(peer, ownNs / 1_000_000, quickestNs / 1_000_000));
  }
}
