package dev.varve.transactor.refusals;

import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Refusals on their way to storage. Those that wait together share a write. Thread-safe. */
final class RefusalQueue implements AutoCloseable {

  /** Their requests hold room that other writes need. */
  private static final int MOST_WAITING = 1 << 14;

  /** Clients that are answered together come back together, and other writes wait behind them. */
  private static final int MOST_IN_BATCH = 128;

  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);

  private final Host host;
  private final Runnable awaitTurn;
  private final Consumer<List<RefusedKey>> write;

  // Guarded by this. Refusals are numbered from 1.
  private final Deque<RefusedKey> entries = new ArrayDeque<>();
  private final NavigableMap<Long, CompletableFuture<Unit>> waiting = new TreeMap<>();
  private long stored;
  private long confirmed;
  private boolean writing;
  private boolean closed;

  /** Takes two steps that block, and that it runs in one task at a time. */
  RefusalQueue(Host host, Runnable awaitTurn, Consumer<List<RefusedKey>> write) {
    this.host = host;
    this.awaitTurn = awaitTurn;
    this.write = write;
  }

  synchronized boolean isFull() {
    return entries.size() >= MOST_WAITING;
  }

  synchronized long add(RefusedKey key) {
    entries.add(key);
    return last();
  }

  synchronized long last() {
    return stored + entries.size();
  }

  /**
   * Completes once the refusals up to a number bind later writers. Call it only when the log has
   * the state that they rest on: a later one may rest on transactions that never commit.
   */
  CompletableFuture<Unit> store(long number) {
    CompletableFuture<Unit> done;
    synchronized (this) {
      if (number <= stored) {
        return Unit.done();
      }
      confirmed = Math.max(confirmed, number);
      done = waiting.computeIfAbsent(number, _ -> new CompletableFuture<>());
      if (writing) {
        return done;
      }
      writing = true;
    }
    writeNext();
    return done;
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  private void writeNext() {
    synchronized (this) {
      writing = !closed && stored < confirmed;
      if (!writing) {
        return;
      }
    }
    host.spawn(this::writeBatch)
        .whenComplete((upTo, failure) -> {
          if (failure == null) {
            writeNext();
            takeWaiting(upTo).forEach(done -> done.complete(Unit.UNIT));
          } else {
            host.schedule(AFTER_FAILURE, this::writeNext);
            VarveException cause = VarveException.from(failure);
            VarveException e =
                new VarveException(
                    ErrorCode.UNAVAILABLE,
                    "a refusal could not be stored: " + cause.getMessage(),
                    cause);
            takeWaiting(Long.MAX_VALUE).forEach(done -> done.completeExceptionally(e));
          }
        });
  }

  private long writeBatch() {
    awaitTurn.run();
    List<RefusedKey> batch = nextBatch();
    write.accept(batch);
    synchronized (this) {
      batch.forEach(_ -> entries.remove());
      stored += batch.size();
      return stored;
    }
  }

  private synchronized List<RefusedKey> nextBatch() {
    return entries.stream().limit(Math.min(confirmed - stored, MOST_IN_BATCH)).toList();
  }

  private synchronized List<CompletableFuture<Unit>> takeWaiting(long upTo) {
    Map<Long, CompletableFuture<Unit>> due = waiting.headMap(upTo, true);
    List<CompletableFuture<Unit>> taken = List.copyOf(due.values());
    due.clear();
    return taken;
  }
}
