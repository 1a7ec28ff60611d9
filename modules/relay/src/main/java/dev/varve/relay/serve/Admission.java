package dev.varve.relay.serve;

import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.WeightedSemaphore;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds the memory that one kind of work may take in a relay, and refuses the rest at once. Work
 * whose caller has given up is refused too. Thread-safe.
 */
final class Admission {
  private final Host host;
  private final BooleanSupplier waits;
  private final String kind;
  private final int mostBytes;
  private final WeightedSemaphore room;
  private final LongAdder refusals;

  /**
   * @param leastPlaces so many fit however large they are, and so find room beside others
   * @param waits whether work that finds no room waits for its turn, for now
   */
  Admission(
      Host host,
      String kind,
      int limitBytes,
      int leastPlaces,
      LongAdder refusals,
      BooleanSupplier waits) {
    this.waits = waits;
    this.host = host;
    this.kind = kind;
    this.mostBytes = limitBytes / leastPlaces;
    this.room = new WeightedSemaphore(limitBytes);
    this.refusals = refusals;
  }

  /** Refuses a call whose time is up. */
  static void requireAwaited(Host host, Timed<?> call) {
    if (call.hasExpired(host.nowNs())) {
      host.metrics().counter("relay_expired", "Requests dropped past their deadline").increment();
      throw new VarveException(
          ErrorCode.TIMEOUT, host.name() + " came to this request after its deadline");
    }
  }

  /**
   * Starts work that does not block on this thread, or fails as overloaded.
   *
   * @param bytes what the work is likely to hold
   */
  <T> CompletableFuture<T> admit(Timed<?> call, long bytes, Supplier<CompletableFuture<T>> work) {
    long taken = Math.min(bytes, mostBytes);
    CompletableFuture<Unit> turn = room.enter(taken);
    if (!turn.isDone() && !waits.getAsBoolean() && turn.cancel(false)) {
      refusals.increment();
      return CompletableFuture.failedFuture(
          VarveException.shed(host.name() + " has too many " + kind + " under way"));
    }
    // Whoever makes room must not do the work of all that wait.
    return (turn.isDone() ? turn : turn.thenCompose(_ -> host.spawn(() -> Unit.UNIT)))
        .thenCompose(_ -> {
          requireAwaited(host, call);
          return work.get();
        })
        .whenComplete((_, _) -> room.leave(taken));
  }

  /** As {@link #admit}, for work that may block, or take too long for a network thread. */
  <T> CompletableFuture<T> spawn(Timed<?> call, long bytes, Callable<T> work) {
    return admit(
        call,
        bytes,
        () ->
            host.spawn(() -> {
              requireAwaited(host, call);
              return work.call();
            }));
  }
}
