package dev.varve.peer.relayed;

import dev.varve.db.Backend;
import dev.varve.db.Db;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.RecentInstants;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.flow.FifoCache;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The histories that a peer has had from relays, and how far it knows the database to have got.
 * Thread-safe, and reading takes no lock.
 *
 * <p>An entry is never invalid, only short: it holds its key's datoms up to its own {@code
 * coversT}. The peer gets no datoms from the feed, only the hashes of the keys that changed. An
 * entry that is <em>current</em> has been checked against all of those, and so covers the newest t
 * too. That rests on three rules, each applied under this object's lock:
 *
 * <ol>
 *   <li>An entry starts as current only if it covers the newest t, its topic is asked for, and
 *       every relay lists its changes. One that has started since an index was dropped does not. A
 *       reply that another has overtaken covers the newest t if the news since does not name it.
 *   <li>Entries that the news names stop being current before the newer t is published. A reader
 *       takes the state first and the entry second.
 *   <li>News that may lack a change starts a new generation, in which no earlier entry is current.
 * </ol>
 */
final class PeerCache {
  private static final int NOT_CURRENT = -1;

  /** What the cache's nodes and an entry take, besides a looked-up value. */
  private static final int ENTRY_BYTES = 272;

  /** The newest value, with all that is published together with it. */
  record State(Follower.View view, Status status, int generation) {}

  /** A key's history up to {@code coversT}. */
  record Held(History history, long coversT) {
    static final Held NOTHING = new Held(History.EMPTY, -1);
  }

  /** It has its key's parts, since each object on the way to a history is a wait for memory. */
  private static final class Entry {
    final long id;
    final @Nullable Object value;
    final History history;
    volatile long coversT;
    volatile int currentIn;

    Entry(Key key, History history, long coversT, int currentIn) {
      this.id = key.id();
      this.value = key.value();
      this.history = history;
      this.coversT = coversT;
      this.currentIn = currentIn;
    }

    /** Takes a key with the same hash. */
    boolean isOf(Key key) {
      return id == key.id() && (value == null || Values.compare(value, key.value()) == 0);
    }

    long coverage(State state) {
      return currentIn == state.generation ? Math.max(coversT, state.view.db().t()) : coversT;
    }

    int heapBytes() {
      return ENTRY_BYTES + history.heapBytes() + HeapSize.ofValue(value);
    }
  }

  private final Backend backend;
  private final FifoCache<Long, Entry> entries;
  private final RecentInstants instants = new RecentInstants();

  /** Of this generation and these topics only. */
  private final RecentNews recent = new RecentNews();

  private volatile State state;
  private volatile BitSet topics = new BitSet();

  /** Starts at t = 0. Takes the backend that its database values are to read from. */
  PeerCache(Backend backend, long maxBytes, Metrics metrics) {
    this.backend = backend;
    entries = new FifoCache<>(maxBytes, Entry::heapBytes, (unused, unused2) -> {});
    Position start = Position.start(false);
    state = stateOf(new Status(start, 0, 0, 0, null, false), start, Schema.BUILT_IN, 0);
    metrics.gauge(
        "peer_cache_bytes",
        "Heap taken by the histories that relays sent",
        () -> (double) entries.bytes());
  }

  void resize(long maxBytes) {
    entries.resize(maxBytes);
  }

  State state() {
    return state;
  }

  /** Returns what is cached of a key, which may be {@link Held#NOTHING}. */
  Held get(Key key) {
    State now = state;
    Entry entry = entries.get(key.hash());
    return entry == null || !entry.isOf(key)
        ? Held.NOTHING
        : new Held(entry.history, entry.coverage(now));
  }

  /** Finds the last transaction up to t that is at or before a recent instant, or returns -1. */
  long tAt(long instantMicros, long t) {
    return instants.tAt(instantMicros, t);
  }

  /** Has the news cover a key from now on. */
  void follow(Key key) {
    if (!topics.get(key.topic())) {
      addTopic(key);
    }
  }

  /** Returns what to tell a relay, so that its news covers these keys too from now on. */
  Heard heard(List<Want> wants) {
    for (Want want : wants) {
      follow(want.key());
    }
    Db newest = state.view.db();
    return new Heard(newest.t(), newest.schema().t(), topics);
  }

  /**
   * Takes a relay's news, which was asked for with {@code heard}. News that lacks a topic is passed
   * over, since the next request brings all of it.
   */
  @SuppressWarnings("ReferenceEquality") // A set of topics is replaced, never changed.
  synchronized void apply(Heard heard, News news) {
    if (heard.topics() == topics) {
      appendInstants(news);
      // An attribute without an index has no changed keys, so entries cannot outlive a schema.
      advance(
          news.status(),
          state.view.db().schema().with(news.schema()),
          news.schema().isEmpty() ? news.changed() : null);
    }
  }

  private void appendInstants(News news) {
    long[] micros = news.instants();
    long firstT = news.status().position().t() - micros.length + 1;
    for (long t = Math.max(firstT, state.view.db().t() + 1); t < firstT + micros.length; t++) {
      instants.append(t, micros[(int) (t - firstT)]);
    }
  }

  /**
   * Moves on to a status, unless it is behind.
   *
   * @param changed the keys that may have changed since the newest t, or null for any
   */
  synchronized void advance(Status status, Schema schema, long @Nullable [] changed) {
    State old = state;
    long oldT = old.view.db().t();
    long t = status.position().t();
    if (t < oldT) {
      return;
    }
    for (int i = 0; changed != null && t > oldT && i < changed.length; i++) {
      Entry entry = entries.peek(changed[i]);
      if (entry != null && entry.coversT < t) {
        entry.coversT = entry.coverage(old);
        entry.currentIn = NOT_CURRENT;
      }
    }
    if (changed == null) {
      recent.clear();
    } else if (t > oldT) {
      recent.add(oldT, changed);
    }
    state =
        stateOf(
            status,
            status.position().max(old.view.position()),
            schema,
            changed == null && t > oldT ? old.generation + 1 : old.generation);
  }

  /** Offers a key's history up to {@code coversT}. */
  synchronized void put(Key key, History history, long coversT) {
    State now = state;
    Db newest = now.view.db();
    if (key.kind() == Key.Kind.VALUE && !Key.hasValueKeys(newest.schema().attribute(key.id()))) {
      return;
    }
    boolean current =
        key.hasOwnLinks()
            && topics.get(key.topic())
            && (coversT >= newest.t() || recent.showsUnchanged(key.hash(), coversT));
    Entry entry =
        new Entry(
            key,
            history,
            history.isGiant() ? Long.MAX_VALUE : coversT,
            current ? now.generation : NOT_CURRENT);
    entries.merge(
        key.hash(),
        entry,
        (old, unused) -> old.isOf(key) && old.coverage(now) > entry.coversT ? old : entry);
  }

  /** Families are always asked for, since a look-up's reply brings the holder's. */
  private synchronized void addTopic(Key key) {
    BitSet more = new BitSet();
    more.or(topics);
    more.set(key.topic());
    more.set(Key.family(0).topic());
    topics = more;
    recent.clear();
  }

  private State stateOf(Status status, Position position, Schema schema, int generation) {
    Db db = backend.value(position.t(), schema, status.lastFamily());
    return new State(new Follower.View(db, position), status, generation);
  }
}
