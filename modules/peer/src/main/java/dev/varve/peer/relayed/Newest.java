package dev.varve.peer.relayed;

import dev.varve.db.Backend;
import dev.varve.feed.Follower;
import dev.varve.feed.Head;
import dev.varve.feed.Progress;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Host;

/**
 * How far a peer knows the database to have got, from the heads of all replies. It moves only
 * forward, and only once the peer holds the schema and the access list of the new position.
 * Thread-safe.
 */
final class Newest {
  /** The newest value, and its {@link Head#sharedT}. */
  record Known(Follower.View view, long sharedT) {}

  final AccessVersion access;
  final Progress progress = new Progress(Position.start(false));

  private final Host host;
  private final Backend backend;
  private final BusySpell busy;
  private volatile Known known;
  private volatile Status status = new Status(0, 0, null);
  private volatile long heardNs;

  /** Starts at t = 0. Takes the backend that its database values are to read from. */
  Newest(Host host, Backend backend, BusySpell busy) {
    this.host = host;
    this.backend = backend;
    this.busy = busy;
    access = AccessVersion.of(host);
    known =
        new Known(
            new Follower.View(backend.value(0, Schema.BUILT_IN, 0), Position.start(false)), 0);
    heardNs = host.nowNs();
  }

  Known known() {
    return known;
  }

  Follower.View view() {
    return known.view;
  }

  Status status() {
    return status;
  }

  /** Returns when a relay last told it a head that it could take. */
  long heardNs() {
    return heardNs;
  }

  /**
   * Takes a reply's head, unless that has a schema which only a poll can bring, or would put a busy
   * peer ahead of its own feed.
   */
  void hear(Head head) {
    Schema schema = known.view.db().schema();
    if (head.schemaT() <= schema.t() && access.isHeld() && !busy.isOn()) {
      heardNs = host.nowNs();
      advance(head.position(), schema, head.lastFamily(), head.sharedT());
    }
  }

  /** Takes the answer to a poll, and tells whether it could: the access list has to come first. */
  boolean hear(News news) {
    if (!access.isHeld()) {
      return false;
    }
    Head head = news.head();
    status = news.status();
    heardNs = host.nowNs();
    Schema schema = known.view.db().schema().with(news.schema());
    if (!news.schema().isEmpty()) {
      host.heap().hold("relayed schema", schema.heapBytes());
    }
    advance(head.position(), schema, head.lastFamily(), head.sharedT());
    return true;
  }

  /** Takes the position of this peer's own feed. */
  void hear(Follower own) {
    Follower.View view = own.view();
    status = new Status(own.indexedT(), own.noveltyDatoms(), own.writer());
    advance(view.position(), view.db().schema(), view.db().nextFamily() - 1, view.db().t());
  }

  /** Takes a schema that is right for the position, unless the peer is already past that. */
  private void advance(Position position, Schema schema, long lastFamily, long sharedT) {
    Position reached;
    synchronized (this) {
      Follower.View old = known.view;
      if (position.t() < old.position().t() || !position.isAfter(old.position())) {
        return;
      }
      reached = position.max(old.position());
      known =
          new Known(
              new Follower.View(backend.value(reached.t(), schema, lastFamily), reached), sharedT);
    }
    progress.advance(reached);
  }
}
