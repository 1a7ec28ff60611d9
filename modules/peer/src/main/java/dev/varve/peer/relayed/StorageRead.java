package dev.varve.peer.relayed;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fetch's last resort. It runs on a thread of its own, since storage may be out of this peer's
 * reach while a relay comes back.
 */
final class StorageRead<T> implements AutoCloseable {
  private static final Duration RETRY_PACE = Duration.ofMillis(200);

  private final Relays relays;
  private final Host host;
  private final Supplier<T> read;
  private final @Nullable Deadline deadline;
  private @Nullable CompletableFuture<T> outcome;
  private volatile boolean closed;

  StorageRead(Relays relays, Supplier<T> read) {
    this.relays = relays;
    this.host = relays.host;
    this.read = read;
    deadline = host.deadline();
  }

  /** Starts it, unless it is under way or has succeeded. Any thread may. */
  synchronized CompletableFuture<T> start() {
    if (outcome == null || outcome.isCompletedExceptionally()) {
      // The count of a read's work belongs to its own thread.
      Deadline own =
          deadline == null
              ? null
              : new Deadline(deadline.startNs(), deadline.limitNs(), deadline.late());
      outcome = host.spawn(() -> own == null ? inTurn() : host.until(own, this::inTurn));
    }
    return outcome;
  }

  synchronized boolean hasAnswered() {
    return outcome != null && outcome.state() == Future.State.SUCCESS;
  }

  /** Returns storage's answer, or null once another try of the relays is due and paid for. */
  @Nullable T awaitUntilRetry() {
    CompletableFuture<T> stored = start();
    CompletableFuture<Unit> over = stored.handle((unused, unused2) -> Unit.UNIT);
    do {
      CompletableFuture<Unit> moved = relays.choice.nextMove();
      if (relays.usesRelay()) {
        host.awaitAtMost(RETRY_PACE, over);
      } else {
        // No timer wakes this read: on full cores, each waking may cost it seconds.
        host.await(CompletableFuture.anyOf(over, moved));
        return stored.isDone() ? host.await(stored) : null;
      }
    } while (!stored.isDone() && !relays.budget.trySpend());
    return stored.isDone() ? host.await(stored) : null;
  }

  @Override
  public void close() {
    closed = true;
  }

  private T inTurn() {
    ReadQueue.Turn turn = relays.queue.turnInStorage();
    turn.await(deadline);
    try {
      if (closed) {
        throw new VarveException(ErrorCode.TIMEOUT, "a fetch got its turn too late");
      }
      T answer = read.get();
      turn.answered(host.nowNs());
      relays.budget.earn();
      return answer;
    } finally {
      turn.giveUp();
    }
  }
}
