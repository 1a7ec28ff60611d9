package dev.varve.peer.relayed;

import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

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
   * Brings some histories up to t, or to a date before it, as {@link Read} and {@link Want} say.
   * Keep this method whole: see {@link dev.varve.peer.relayed}.
   *
   * @param held what the peer has of each
   */
  Fetched fetch(List<Held> held, boolean holderWillDo, long t, long micros, boolean judged) {
    List<Want> wants = new ArrayList<>(held.size());
    for (int i = 0; i < held.size(); i++) {
      wants.add(new Want(held.get(i).key(), held.get(i).coversT(), holderWillDo));
    }
    Read read = new Read(t, micros, judged, wants);
    Object answer =
        relays.read(
            Timed.Priority.ofKeys(wants.size()),
            Timed.READ,
            read,
            sent -> sent,
            () -> fromStorage(read));
    if (!(answer instanceof Reply reply)) {
      return (Fetched) answer;
    }
    newest.hear(reply.head());
    TieredDb own = busy.reaching(0);
    long foundT = micros == Position.NEVER ? t : reply.dateT();
    List<Held> histories = new ArrayList<>(reply.found().size());
    boolean answers = held.isEmpty();
    // A batch is fetched ahead, and has to stay until it is read.
    boolean keeps = held.size() > 1 || cache.fits(reply.head().lastFamily());
    int place = 0;
    for (int i = 0; i < reply.found().size(); i++) {
      Found found = reply.found().get(i);
      Held asked = null;
      // They come mostly in the order in which they were asked for.
      for (int left = held.size(); left > 0 && asked == null; left--) {
        asked = held.get(place).key().equals(found.key()) ? held.get(place) : null;
        place = place + 1 < held.size() ? place + 1 : 0;
      }
      if (i == 0 && (asked != null ? asked.coversT() >= 0 : cache.hasSeen(found.key()))) {
        busy.countRepeat();
      }
      Held joined = cache.join(asked, found, keeps);
      if (joined != null && own != null) {
        own.offer(joined.key(), joined.history(), joined.coversT());
      }
      if (joined != null && joined.coversT() >= (judged ? t : foundT)) {
        answers |= histories.isEmpty() && (asked != null || holderWillDo);
        histories.add(joined);
      }
    }
    if (foundT < 0 || !answers) {
      throw VarveException.corrupt("a relay's reply has nothing of what was asked for");
    }
    return new Fetched(foundT, histories);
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
