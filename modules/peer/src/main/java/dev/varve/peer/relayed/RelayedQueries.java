package dev.varve.peer.relayed;

import dev.varve.feed.QueryProtocol;
import dev.varve.feed.QueryProtocol.Answered;
import dev.varve.feed.QueryProtocol.Ask;
import dev.varve.feed.QueryProtocol.AskHistory;
import dev.varve.feed.QueryProtocol.HistoryRows;
import dev.varve.feed.QueryProtocol.Outcome;
import dev.varve.feed.Timed;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.flow.FifoCache;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Offers queries and histories to the relays. An empty result leaves one to the peer. One that is
 * declined again and again is offered less and less often. Thread-safe.
 */
public final class RelayedQueries {
  private static final int MOST_REMEMBERED = 1024;

  /** In the end one call in 256 is offered. */
  private static final int MOST_DOUBLINGS = 8;

  /** Of one query since it was last answered. A race only moves the next offer. */
  private static final class Declines {
    final AtomicInteger count = new AtomicInteger();
    final AtomicInteger callsToKeep = new AtomicInteger();
  }

  private final Relays relays;
  private final RelayedDb db;

  /** By hash, since a collision only changes where a query runs. */
  private final FifoCache<Integer, Declines> declined =
      new FifoCache<>(MOST_REMEMBERED, each -> 1, (key, each) -> {});

  RelayedQueries(Relays relays, RelayedDb db) {
    this.db = db;
    this.relays = relays;
  }

  public Optional<Answered> query(Ask ask) {
    int hash = ask.query().hashCode();
    Optional<Answered> answer = offer(hash, QueryProtocol.TIMED_QUERY, ask);
    if (answer.isPresent()) {
      db.busy.countQuery(hash);
    }
    return answer;
  }

  public Optional<HistoryRows> history(AskHistory ask) {
    return offer(ask.query().entity().hashCode(), QueryProtocol.TIMED_HISTORY, ask);
  }

  private <Q, R> Optional<R> offer(int key, Rpc<Timed<Q>, Outcome<R>> rpc, Q request) {
    Declines known = declined.get(key);
    if (!relays.usesRelay() || (known != null && known.callsToKeep.getAndDecrement() > 0)) {
      return Optional.empty();
    }
    Outcome<R> reply = relays.call(Timed.Priority.LIST, rpc, request);
    if (reply == null) {
      return Optional.empty();
    }
    db.newest.hear(reply.head());
    if (reply.answer() == null) {
      Declines now = known == null ? new Declines() : known;
      now.callsToKeep.set((1 << Math.min(now.count.getAndIncrement(), MOST_DOUBLINGS)) - 1);
      declined.merge(key, now, (old, newer) -> newer);
    } else if (known != null) {
      declined.remove(key);
    }
    return Optional.ofNullable(reply.answer());
  }
}
