package dev.varve.peer.relayed;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.flow.FifoCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layers that a peer has had from relays. An entry is never invalid, only short: it holds all
 * of its key's datoms up to its own {@code coversT}, and says nothing of later ones. Thread-safe,
 * and reading takes no lock.
 */
final class PeerCache {
  /** What the cache's nodes and an entry take, besides a looked-up value. */
  private static final int ENTRY_BYTES = 272;

  /** A key's history up to {@code coversT}, which is -1 if nothing is known of it. */
  record Held(Key key, History history, long coversT) {
    private int heapBytes() {
      return ENTRY_BYTES + history.heapBytes() + key.valueHeapBytes();
    }

    private Held orLonger(Held other) {
      return coversT > other.coversT ? this : other;
    }
  }

  private final FifoCache<Key, Held> entries;

  PeerCache(long maxBytes, Metrics metrics) {
    entries = new FifoCache<>(maxBytes, Held::heapBytes, (unused, unused2) -> {});
    metrics.gauge(
        "peer_cache_bytes",
        "Heap taken by the histories that relays sent",
        () -> (double) entries.bytes());
  }

  void resize(long maxBytes) {
    entries.resize(maxBytes);
  }

  Held get(Key key) {
    Held held = entries.get(key);
    return held != null ? held : new Held(key, History.EMPTY, -1);
  }

  /** Joins what a relay sent unasked to what is cached, or returns null if there is a gap. */
  @Nullable Held offer(Found found) {
    Held held = get(found.key());
    return found.afterT() > held.coversT
        ? null
        : found.coversT() <= held.coversT ? held : extend(held, found);
  }

  /**
   * Joins what a relay sent to what the request said was held, and caches it.
   *
   * @throws VarveException corrupt, unless the layers tile the time up to the new {@code coversT}
   */
  Held extend(Held held, Found found) {
    History later = found.history();
    if (found.afterT() > held.coversT || !lieWithin(later.layers(), found)) {
      throw VarveException.corrupt("a relay's layers do not follow on those that were held");
    }
    History whole =
        found.afterT() < 0 ? later : held.history.upTo(found.afterT()).followedBy(later);
    return put(new Held(found.key(), whole, whole.isGiant() ? Long.MAX_VALUE : found.coversT()));
  }

  private static boolean lieWithin(List<Layer> layers, Found found) {
    long lastT = found.afterT();
    for (Layer layer : layers) {
      if (layer.firstT() <= lastT) {
        return false;
      }
      lastT = layer.lastT();
    }
    return lastT <= found.coversT();
  }

  Held put(Held held) {
    entries.merge(held.key, held, Held::orLonger);
    return held;
  }
}
