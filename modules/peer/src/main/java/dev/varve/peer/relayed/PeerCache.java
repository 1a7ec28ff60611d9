package dev.varve.peer.relayed;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.flow.FifoCache;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layers that a peer has had from relays. An entry is never invalid, only short: it holds all
 * of its key's datoms up to its own {@code coversT}, and says nothing of later ones. Thread-safe,
 * and reading takes no lock.
 *
 * <p>Most claims are read once, and the collector copies whatever is kept. So what a lone read
 * brings for the first time gets only a small place, and the rest is for what comes again.
 */
final class PeerCache {
  /** What the cache's nodes and an entry take, besides a looked-up value. */
  private static final int ENTRY_BYTES = 272;

  private static final int MOST_NEW_BYTES = 2 << 20;
  private static final int FAMILY_BYTES = 1 << 10;
  private static final int SEEN_BITS = 16;

  /** A key's history up to {@code coversT}, which is -1 if nothing is known of it. */
  record Held(Key key, History history, long coversT) {
    Want want(boolean holderWillDo) {
      return new Want(key, coversT, holderWillDo);
    }

    private int heapBytes() {
      return ENTRY_BYTES + history.heapBytes() + key.valueHeapBytes();
    }

    private Held orLonger(Held other) {
      return coversT > other.coversT ? this : other;
    }
  }

  private final FifoCache<Key, Held> kept = empty();
  private final FifoCache<Key, Held> lately = empty();

  /** Parts of the hashes of keys that came once. A race or a collision only moves an entry. */
  private final int[] seen = new int[1 << SEEN_BITS];

  private volatile long maxBytes;

  PeerCache(long maxBytes, Metrics metrics) {
    resize(maxBytes);
    metrics.gauge(
        "peer_cache_bytes",
        "Heap taken by the histories that relays sent",
        () -> (double) (kept.bytes() + lately.bytes()));
  }

  private static FifoCache<Key, Held> empty() {
    return new FifoCache<>(0, Held::heapBytes, (unused, unused2) -> {});
  }

  void resize(long maxBytes) {
    this.maxBytes = maxBytes;
    long newBytes = Math.min(MOST_NEW_BYTES, maxBytes / 2);
    lately.resize(newBytes);
    kept.resize(maxBytes - newBytes);
  }

  Held get(Key key) {
    Held held = kept.get(key);
    held = held != null ? held : lately.get(key);
    return held != null ? held : new Held(key, History.EMPTY, -1);
  }

  /** Tells whether a database has so few families that much of it may fit. */
  boolean fits(long families) {
    return families <= maxBytes / FAMILY_BYTES;
  }

  /** Returns all but the giants, which never fall short. */
  List<Held> all() {
    return Stream.concat(lately.values(), kept.values())
        .filter(held -> !held.history.isGiant())
        .toList();
  }

  /** Tells whether a key has most likely come before. */
  boolean hasSeen(Key key) {
    return seen[slotOf(key)] == (int) key.hash();
  }

  private static int slotOf(Key key) {
    return (int) (key.hash() >>> (Long.SIZE - SEEN_BITS));
  }

  /**
   * Joins what a relay sent to what is held, and caches it. Keep this method whole: see {@link
   * dev.varve.peer.relayed}.
   *
   * @param asked what the request said was held, or null for a key that was sent unasked
   * @param keeps whether it is worth keeping even if it is new
   * @return null if it was sent unasked, and does not follow on what is cached
   * @throws VarveException corrupt, unless the layers tile the time up to the new {@code coversT}
   */
  @Nullable Held join(@Nullable Held asked, Found found, boolean keeps) {
    Key key = found.key();
    Held cached = get(key);
    Held held = asked != null ? asked : cached;
    if (asked == null && found.afterT() > held.coversT) {
      return null;
    }
    History later = found.history();
    List<Layer> layers = later.layers();
    boolean tiles = found.afterT() <= held.coversT;
    long lastT = found.afterT();
    for (int i = 0; i < layers.size(); i++) {
      tiles &= layers.get(i).firstT() > lastT;
      lastT = layers.get(i).lastT();
    }
    if (!tiles || lastT > found.coversT()) {
      throw VarveException.corrupt("a relay's layers do not follow on those that were held");
    }
    History whole = held.history;
    if (later.isGiant() || lastT > held.coversT) {
      whole = found.afterT() < 0 ? later : whole.upTo(found.afterT()).followedBy(later);
    }
    long coversT = whole.isGiant() ? Long.MAX_VALUE : Math.max(held.coversT, found.coversT());
    Held joined = new Held(key, whole, coversT);
    boolean isNew = !keeps && cached.coversT < 0 && !hasSeen(key);
    seen[slotOf(key)] = (int) key.hash();
    (isNew ? lately : kept).merge(key, cached.orLonger(joined), Held::orLonger);
    return joined;
  }
}
