package dev.varve.segments;

import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes the replies of refusals, which may quote personal data, if no writer has done so in time.
 * It goes by how long this node has held them. For one thread.
 */
final class ReplySweeper {
  static final Duration PACE = Duration.ofSeconds(10);

  /** A reply is kept for ten minutes, and may be stored a little after its key. */
  private static final Duration LIFE = Duration.ofSeconds(640);

  private final Host host;
  private final LocalSegmentStore localStore;
  private final Map<SegmentId, Long> seenNs = new HashMap<>();

  ReplySweeper(Host host, LocalSegmentStore localStore) {
    this.host = host;
    this.localStore = localStore;
  }

  void sweep() {
    long nowNs = host.nowNs();
    seenNs.keySet().removeIf(id -> !localStore.has(id));
    Map<SegmentId.Job, Boolean> expired = new LinkedHashMap<>();
    for (SegmentId id : localStore.segments()) {
      if (id.job().holdsReplies()) {
        long heldNs = nowNs - seenNs.computeIfAbsent(id, _ -> nowNs);
        expired.merge(id.job(), heldNs >= LIFE.toNanos(), Boolean::logicalAnd);
      }
    }
    expired.values().removeIf(whole -> !whole);
    if (!expired.isEmpty()) {
      localStore.delete(List.copyOf(expired.keySet()), _ -> false);
    }
  }
}
