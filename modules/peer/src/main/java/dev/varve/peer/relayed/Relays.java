package dev.varve.peer.relayed;

import dev.varve.feed.Timed;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Position;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.RetryBudget;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A peer's way to its relays. A {@link Call} waits for a turn in the {@link ReadQueue}, and goes to
 * the relay of the {@link RelayChoice} on the caller's own thread. All that happens to a late one
 * is the {@link Watchdog}'s work. Thread-safe.
 */
final class Relays {
  final Host host;
  final ReadQueue queue;
  final RelayChoice choice;
  final Watchdog watchdog;
  final RetryBudget budget;
  final LongAdder calls;
  final LongAdder refusals;
  final LongAdder hedges;

  /** Takes the source of the peer's position, by which it tells whether a relay keeps up. */
  Relays(Host host, Cluster cluster, StoredDatabase stored, Supplier<Position> position) {
    this.host = host;
    budget = RetryBudget.of(host);
    calls = host.metrics().counter("peer_relay_calls", "Calls that reads made to relays");
    refusals =
        host.metrics().counter("peer_relay_refusals", "Of those, the ones refused as overload");
    hedges = host.metrics().counter("peer_relay_hedges", "Late calls sent to a second relay too");
    queue = new ReadQueue(host);
    watchdog = new Watchdog(host);
    choice = new RelayChoice(host, cluster, watchdog, new LagDetector(host, stored, position));
  }

  /** Starts to watch the relays. The position is asked for from now on. */
  void start() {
    watchdog.start(() -> {
      RelayLink used = choice.inUse();
      queue.review(used != null && used.isFilling(), watchdog.hasRunLate());
      return choice.review() || queue.isHeldUp();
    });
  }

  /** Makes a call, or returns null if no relay answers in its share of the read's time. */
  <Q, R> @Nullable R call(Timed.Priority kind, Rpc<Timed<Q>, R> rpc, Q request) {
    return Outlined.call(new Call<>(this, kind, rpc, request, null));
  }

  /** Makes a call and takes its reply on this thread, or else reads storage on another. */
  <Q, R, T> T read(
      Timed.Priority kind,
      Rpc<Timed<Q>, R> rpc,
      Q request,
      Function<R, T> take,
      Supplier<T> fromStorage) {
    try (StorageRead<T> stored = new StorageRead<>(this, fromStorage)) {
      while (true) {
        R reply = Outlined.call(new Call<>(this, kind, rpc, request, stored));
        T answer = reply != null ? take.apply(reply) : stored.awaitUntilRetry();
        if (answer != null) {
          return answer;
        }
      }
    }
  }

  /** Asks the relay in use once, for something that it may hold back. Null is for any failure. */
  <Q, R> @Nullable R poll(Rpc<Q, R> rpc, Q request, Duration hold) {
    RelayLink to = choice.inUse();
    return to == null ? null : new Poll(this, to, hold.toNanos()).make(rpc, request);
  }

  boolean usesRelay() {
    return choice.inUse() != null;
  }

  boolean isShedding() {
    return queue.isShedding();
  }

  void close() {
    watchdog.close();
  }
}
