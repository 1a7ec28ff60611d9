package dev.varve.transactor;

import dev.varve.tx.protocol.KeyGraph;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose last attempt was sent back with no verdict, and which are to be sent again. An
 * attempt that names one is sent back too, or it would be refused for a key that is still to be
 * saved. This serves chains that pass through several peers, or through one of an earlier release.
 * Any other peer lists in each offer what it is still sending. Thread-safe.
 */
final class Returns {
  /**
   * How an attempt was sent back.
   *
   * @param promptUntilNs until when those that name it may be sent again at once, with no rest
   * @param untilNs when the first of its chain is no longer waited for
   */
  record Return(long promptUntilNs, long untilNs) {}

  /** The wait for a key that has no verdict: until it is sent again. */
  static final long ENDLESS_NS = Long.MAX_VALUE / 4;

  /** A peer rests for a second at most. */
  private static final long PATIENCE_NS = Duration.ofSeconds(3).toNanos();

  private static final long MOST_CHARACTERS = 8 << 20;
  private static final int OVERHEAD_CHARACTERS = 64;

  /** A standby asks often, and most keys come back when the writer is overloaded. */
  private static final int MOST_HANDED_ON = 4096;

  private final LongSupplier clockNs;
  private final LinkedHashMap<String, Return> keys = new LinkedHashMap<>();
  private final KeyGraph graph = new KeyGraph();
  private volatile long characters;

  Returns(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Takes how long the key is to be waited for. */
  Return now(boolean handedBack, long leftNs) {
    long nowNs = clockNs.getAsLong();
    return new Return(
        handedBack ? nowNs + PATIENCE_NS : nowNs, nowNs + Math.max(PATIENCE_NS, leftNs));
  }

  /**
   * Notes how a key's attempt was sent back, or with null that it was not.
   *
   * @param named the keys that it names, or null if it was not read
   */
  void note(@Nullable String key, @Nullable Return how, @Nullable List<String> named) {
    if (key != null && (how != null || characters > 0)) {
      replace(key, how, named);
    }
  }

  /** Returns those of some keys that were sent back, and how, unless they wait for the asker. */
  synchronized Map<String, Return> among(List<String> named, @Nullable String asker) {
    Map<String, Return> returned = new LinkedHashMap<>();
    for (String key : named) {
      Return how = keys.get(key);
      if (how != null && !isOver(how)) {
        returned.put(key, how);
      }
    }
    if (asker != null && !returned.isEmpty()) {
      returned
          .keySet()
          .retainAll(new HashSet<>(graph.outsideRings(asker, List.copyOf(returned.keySet()))));
    }
    return returned;
  }

  /** Returns the newest keys that are waited for, oldest first. */
  synchronized List<String> newest() {
    return keys.reversed().entrySet().stream()
        .limit(MOST_HANDED_ON)
        .filter(entry -> !isOver(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .reversed();
  }

  private synchronized void replace(
      String key, @Nullable Return how, @Nullable List<String> named) {
    if (how == null) {
      graph.put(key, List.of());
    } else if (named != null) {
      graph.put(key, named);
    }
    long held = characters - (keys.remove(key) == null ? 0 : weight(key));
    if (how != null) {
      keys.put(key, how);
      held += weight(key);
    }
    while (held > 0 && (held > MOST_CHARACTERS || isOver(keys.firstEntry().getValue()))) {
      String oldest = keys.pollFirstEntry().getKey();
      graph.put(oldest, List.of());
      held -= weight(oldest);
    }
    characters = held;
  }

  private boolean isOver(Return how) {
    return clockNs.getAsLong() - how.untilNs > 0;
  }

  private static int weight(String key) {
    return key.length() + OVERHEAD_CHARACTERS;
  }
}
