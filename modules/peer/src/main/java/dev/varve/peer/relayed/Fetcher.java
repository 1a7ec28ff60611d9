package dev.varve.peer.relayed;

import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.PackedLayers;
import dev.varve.db.memory.Hold;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.index.run.Runs;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.Host;
import dev.varve.runtime.Workroom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets what a peer's cache lacks: by one call on the reading thread, which says how far the peer
 * holds each history, or else from storage. Thread-safe.
 */
final class Fetcher {
  /**
   * What one call brought.
   *
   * @param t the transaction of its date, or else its own t
   * @param histories at least one that was asked for, or its likely holder. A lone one comes first
   */
  record Fetched(long t, List<Held> histories) {
    Held first() {
      return histories.getFirst();
    }
  }

  /** Layers may be merged with those that are held, and stay a while before a read counts them. */
  private static final int COPIES = 3;

  private final Host host;
  private final Relays relays;
  private final Direct direct;
  private final Newest newest;
  private final BusySpell busy;
  private final PeerCache cache;
  private final ReadMemory memory;

  Fetcher(
      Host host,
      Relays relays,
      Direct direct,
      Newest newest,
      BusySpell busy,
      PeerCache cache,
      ReadMemory memory) {
    this.host = host;
    this.relays = relays;
    this.direct = direct;
    this.newest = newest;
    this.busy = busy;
    this.cache = cache;
    this.memory = memory;
  }

  /**
   * Brings one history up to t, or to a date before it, as {@link Read} and {@link Want} say. What
   * will most likely be read next comes with it.
   */
  Fetched fetch(Held held, boolean holderWillDo, long t, long micros, boolean judged) {
    Read read = new Read(t, micros, judged, List.of(held.want(holderWillDo)));
    Object answer = held.history().heapBytes() < Hold.LARGE_BYTES ? ask(read) : askWith(held, read);
    if (!(answer instanceof Reply reply)) {
      return (Fetched) answer;
    }
    long bytes = unpackedBytes(reply);
    return bytes < Workroom.LARGE_BYTES
        ? takeLone(held, read, reply)
        : inRoom(reply, bytes, () -> takeLone(held, read, reply));
  }

  /** Counts what is held while the rest is asked for, since the cache may let it go. */
  private Object askWith(Held held, Read read) {
    try (Hold room = memory.hold()) {
      room.need(held.history());
      return ask(read);
    }
  }

  private static long unpackedBytes(Reply reply) {
    List<Found> sent = reply.found();
    long bytes = 0;
    for (int i = 0; i < sent.size(); i++) {
      bytes += PackedLayers.unpackedBytes(sent.get(i).packed());
    }
    return bytes;
  }

  /** Unpacks a large reply once there is room. The reply itself is counted while it waits. */
  private <T> T inRoom(Reply reply, long unpackedBytes, Supplier<T> unpack) {
    try (Hold waiting = memory.hold();
        Workroom.Place place = host.heap().workroom().place()) {
      waiting.need(reply.found().stream().mapToLong(found -> found.packed().length).sum());
      host.await(place.enter(COPIES * unpackedBytes));
      return unpack.get();
    }
  }

  /** Brings one or more of some histories up to t. They are cached, since they are read later. */
  List<Held> fetchAhead(Map<Key, Held> held, long t) {
    List<Want> wants = held.values().stream().map(each -> each.want(false)).toList();
    Object answer = ask(new Read(t, Position.NEVER, false, wants));
    if (!(answer instanceof Reply reply)) {
      return ((Fetched) answer).histories;
    }
    long bytes = unpackedBytes(reply);
    return bytes < Workroom.LARGE_BYTES
        ? takeSeveral(held, t, reply)
        : inRoom(reply, bytes, () -> takeSeveral(held, t, reply));
  }

  private List<Held> takeSeveral(Map<Key, Held> held, long t, Reply reply) {
    List<Held> histories = new ArrayList<>();
    countIfRepeat(held.get(reply.found().getFirst().key()), reply.found().getFirst());
    for (Found found : reply.found()) {
      Held asked = held.get(found.key());
      Held joined = keep(asked, found);
      if (asked != null && joined != null && joined.coversT() >= t) {
        histories.add(joined);
      }
    }
    require(!histories.isEmpty());
    return histories;
  }

  /** Returns the last transaction up to t that is at or before a date. */
  long tAt(long micros, long t) {
    Object answer = ask(new Read(t, micros, false, List.of()));
    long found = answer instanceof Reply reply ? reply.dateT() : ((Fetched) answer).t;
    require(found >= 0);
    return found;
  }

  /** Returns a relay's {@link Reply}, or else what was {@link Fetched} from storage. */
  private Object ask(Read read) {
    return relays.read(
        Timed.Priority.ofKeys(read.wants().size()),
        Timed.READ,
        read,
        reply -> {
          require(read.wants().isEmpty() || !reply.found().isEmpty());
          newest.hear(reply.head());
          return reply;
        },
        () -> fromStorage(read));
  }

  private Fetched takeLone(Held held, Read read, Reply reply) {
    long t = read.micros() == Position.NEVER ? read.t() : reply.dateT();
    long neededT = read.judged() ? read.t() : t;
    List<Found> sent = reply.found();
    Found first = sent.getFirst();
    Held asked = first.key().equals(held.key()) ? held : null;
    countIfRepeat(asked, first);
    Held wanted = keep(asked, first);
    require(
        t >= 0
            && wanted != null
            && wanted.coversT() >= neededT
            && (asked != null || read.wants().getFirst().holderWillDo()));
    List<Held> histories = new ArrayList<>(sent.size());
    histories.add(wanted);
    for (int i = 1; i < sent.size(); i++) {
      Held joined = keep(null, sent.get(i));
      if (joined != null && joined.coversT() >= neededT) {
        histories.add(joined);
      }
    }
    return new Fetched(t, histories);
  }

  private void countIfRepeat(@Nullable Held asked, Found found) {
    if (asked != null ? asked.coversT() >= 0 : cache.hasSeen(found.key())) {
      busy.countRepeat();
    }
  }

  /** As {@link PeerCache#join}. During a spell the peer's own database gets the history too. */
  private @Nullable Held keep(@Nullable Held asked, Found found) {
    Held joined = cache.join(asked, found);
    TieredDb own = busy.reaching(0);
    if (joined != null && own != null) {
      own.offer(joined.key(), joined.history(), joined.coversT());
    }
    return joined;
  }

  private static void require(boolean answers) {
    if (!answers) {
      throw VarveException.corrupt("a relay's reply has nothing of what was asked for");
    }
  }

  private Fetched fromStorage(Read read) {
    TieredDb own = direct.reaching(read.t());
    List<Key> keys = read.wants().stream().map(Want::key).toList();
    long t =
        read.micros() == Position.NEVER
            ? read.t()
            : host.await(own.tAt(read.micros(), read.t(), keys));
    List<Held> histories = new ArrayList<>();
    try (Hold room = memory.hold()) {
      BiPredicate<Key, History> taker =
          (key, history) -> {
            histories.add(new Held(key, history, Math.max(read.t(), history.lastT())));
            return room.offer(history) && room.bytes() < Runs.BATCH_BYTES;
          };
      host.await(own.load(keys, read.t(), taker));
    }
    return new Fetched(t, histories);
  }
}
