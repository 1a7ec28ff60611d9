package dev.varve.peer;

import dev.varve.api.Connection;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.feed.Following;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands a listener the log as it grows. It reads storage at its own pace, so it buffers nothing.
 */
final class LogSubscription implements Subscription {
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED,
          ErrorCode.TIMEOUT,
          ErrorCode.NOT_READY,
          ErrorCode.UNKNOWN_OUTCOME,
          ErrorCode.GONE);

  private static final Duration RETRY = Duration.ofMillis(200);

  /** Bounded, since the listener may be waiting for a lock that the closing thread holds. */
  private static final Duration LISTENER_PATIENCE = Duration.ofSeconds(5);

  /** A full heap can lose the news of a transaction. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  private record Delivery(Thread thread, CompletableFuture<Unit> done) {}

  private final Host host;
  private final Connection connection;
  private final Runnable requireOpen;
  private final Following follower;
  private final Consumer<Transaction> listener;
  private final CompletableFuture<Long> ended;
  private volatile CompletableFuture<Position> waiting = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile @Nullable Delivery delivery;
  private volatile long deliveredT;

  /** Takes what throws once the connection has closed, which no patience will mend. */
  LogSubscription(
      Host host,
      Connection connection,
      Runnable requireOpen,
      Following follower,
      long afterT,
      Consumer<Transaction> listener) {
    this.host = host;
    this.connection = connection;
    this.requireOpen = requireOpen;
    this.follower = follower;
    this.listener = listener;
    this.deliveredT = afterT;
    this.ended = host.spawnHeavy("subscription", this::run).exceptionallyCompose(this::failed);
  }

  @Override
  public CompletableFuture<Long> ended() {
    return ended.copy();
  }

  @Override
  public void close() {
    closed = true;
    waiting.complete(follower.position());
    Delivery last = delivery;
    if (last != null && !last.done.isDone() && !last.thread.equals(Thread.currentThread())) {
      try {
        host.awaitAtMost(LISTENER_PATIENCE, last.done);
      } catch (VarveException ignored) {
        // An interrupt or a closed connection ends the wait. It is closed all the same.
      }
    }
  }

  /** Closing the connection, as a recovery does too, fails each of its tasks as unavailable. */
  private CompletableFuture<Long> failed(Throwable failure) {
    VarveException e = VarveException.from(failure);
    if (closed && e.code() == ErrorCode.UNAVAILABLE) {
      return CompletableFuture.completedFuture(deliveredT);
    }
    return CompletableFuture.failedFuture(
        e.code() == ErrorCode.UNAVAILABLE && host.network().era().hasPassed()
            ? new VarveException(ErrorCode.LOST_HISTORY, e.getMessage(), e)
            : failure);
  }

  private long run() {
    while (!closed) {
      long afterT = deliveredT;
      waiting = follower.when(position -> position.t() > afterT);
      if (!closed) {
        host.awaitAtMost(LONGEST_WAIT, waiting);
        waiting.complete(follower.position());
      }
      if (closed) {
        break;
      }
      Iterable<Transaction> rest =
          patiently(() -> connection.log(connection.info().id(), afterT + 1, Long.MAX_VALUE));
      Iterator<Transaction> log = rest == null ? Collections.emptyIterator() : rest.iterator();
      while (!closed && log.hasNext()) {
        Transaction next = patiently(log::next);
        if (next != null) {
          deliver(next);
        }
      }
    }
    return deliveredT;
  }

  /** It is announced first, so either {@link #close} sees it, or it sees that. */
  private void deliver(Transaction next) {
    Delivery begun = new Delivery(Thread.currentThread(), new CompletableFuture<>());
    delivery = begun;
    try {
      if (!closed) {
        host.callApplication(() -> listener.accept(next));
        deliveredT = next.t();
      }
    } finally {
      begun.done.complete(Unit.UNIT);
    }
  }

  /** Returns null, after a pause, if a read fails for a reason that may pass. */
  private <T> @Nullable T patiently(Supplier<T> read) {
    try {
      return read.get();
    } catch (VarveException e) {
      if (!PASSING.contains(e.code())) {
        throw e;
      }
      requireOpen.run();
      host.await(host.delay(RETRY));
      return null;
    }
  }
}
