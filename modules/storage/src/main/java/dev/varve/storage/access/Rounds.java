package dev.varve.storage.access;

import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one round of asking at a time, for all who wanted one before it began. Thread-safe. */
final class Rounds {
  private final Supplier<CompletableFuture<Unit>> round;
  private CompletableFuture<Unit> last = Unit.done();
  private @Nullable CompletableFuture<Unit> waiting;

  Rounds(Supplier<CompletableFuture<Unit>> round) {
    this.round = round;
  }

  /** Completes when a round that begins after this call has ended, however it did. */
  CompletableFuture<Unit> next() {
    CompletableFuture<Unit> before;
    CompletableFuture<Unit> done = new CompletableFuture<>();
    synchronized (this) {
      if (waiting != null) {
        return waiting;
      }
      before = last;
      waiting = done;
      last = done;
    }
    before
        .thenCompose(unused -> begin())
        .whenComplete((unused, unused2) -> done.complete(Unit.UNIT));
    return done;
  }

  private CompletableFuture<Unit> begin() {
    synchronized (this) {
      waiting = null;
    }
    return round.get();
  }
}
