package dev.varve.peer;

import dev.varve.api.Connection;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.feed.Follower;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Hands a listener the log as it grows. It reads storage at its own pace, so it buffers nothing.
 */
final class LogSubscription implements Subscription {
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED,
          ErrorCode.TIMEOUT,
          ErrorCode.UNKNOWN_OUTCOME,
          ErrorCode.GONE);
  private static final Duration RETRY = Duration.ofMillis(200);

  private final Host host;
  private final Connection connection;
  private final Follower follower;
  private final Consumer<Transaction> listener;
  private final CompletableFuture<Long> ended;
  private volatile CompletableFuture<Position> waiting = new CompletableFuture<>();
  private volatile boolean closed;
  private long deliveredT;

  LogSubscription(
      Host host,
      Connection connection,
      Follower follower,
      long afterT,
      Consumer<Transaction> listener) {
    this.host = host;
    this.connection = connection;
    this.follower = follower;
    this.listener = listener;
    this.deliveredT = afterT;
    this.ended = host.spawnHeavy("subscription", this::run);
  }

  @Override
  public CompletableFuture<Long> ended() {
    return ended.copy();
  }

  @Override
  public void close() {
    closed = true;
    waiting.complete(follower.position());
  }

  private long run() {
    while (!closed) {
      long afterT = deliveredT;
      waiting = follower.when(position -> position.t() > afterT);
      if (!closed) {
        host.await(waiting);
      }
      Iterator<Transaction> log = connection.log(afterT + 1, Long.MAX_VALUE).iterator();
      while (!closed && log.hasNext()) {
        deliverNext(log);
      }
    }
    return deliveredT;
  }

  private void deliverNext(Iterator<Transaction> log) {
    Transaction next;
    try {
      next = log.next();
    } catch (VarveException e) {
      if (!PASSING.contains(e.code())) {
        throw e;
      }
      host.await(host.delay(RETRY));
      return;
    }
    listener.accept(next);
    deliveredT = next.t();
  }
}
