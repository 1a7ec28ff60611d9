package dev.varve.peer.relayed;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Layer;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Outlined;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layers that a peer has had from relays. An entry is never invalid, only short: it holds all
 * of its key's datoms up to its own {@code coversT}, and says nothing of later ones. Thread-safe,
 * and reading takes no lock.
 */
final class PeerCache {
  private static final int SEEN_BITS = 16;
  private static final int SMALL_BYTES = 1024;

  /** A key's history up to {@code coversT}, which is -1 if nothing is known of it. */
  record Held(Key key, History history, long coversT) {
    Want want(boolean holderWillDo) {
      return new Want(key, coversT, holderWillDo);
    }
  }

  private final HistoryStore store;

  /** Parts of the hashes of keys that came before. A race or a collision only moves an entry. */
  private final int[] seen = new int[1 << SEEN_BITS];

  PeerCache(long maxBytes, Metrics metrics) {
    store = new HistoryStore(maxBytes);
    metrics.gauge(
        "peer_cache_bytes",
        "Heap taken by the histories that relays sent",
        () -> (double) store.bytes());
  }

  void resize(long maxBytes) {
    store.resize(maxBytes);
  }

  Held get(Key key) {
    // Its rare races would otherwise have each caller compiled again.
    Held held = Outlined.call(() -> store.get(key));
    return held != null ? held : unknown(key);
  }

  private static Held unknown(Key key) {
    return new Held(key, History.EMPTY, -1);
  }

  /** Streams all but the giants, which never fall short. */
  Stream<Held> all() {
    return store.all().filter(held -> !held.history.isGiant());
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
   * @return null if it was sent unasked, and does not follow on what is cached
   * @throws VarveException corrupt, unless the layers tile the time up to the new {@code coversT}
   */
  @Nullable Held join(@Nullable Held asked, Found found) {
    Key key = found.key();
    // A party comes whole with each of its claims, and the cached one would only be copied in vain.
    boolean isSmallAndWhole = found.afterT() < 0 && found.packed().length <= SMALL_BYTES;
    Held held = asked != null ? asked : isSmallAndWhole ? unknown(key) : get(key);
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
    store.put(joined, hasSeen(key));
    seen[slotOf(key)] = (int) key.hash();
    return joined;
  }
}
