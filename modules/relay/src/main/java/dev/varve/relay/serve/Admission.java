package dev.varve.relay.serve;

import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds the memory that one kind of work may take in a relay, and refuses the rest at once. Work
 * whose caller has given up is refused too. Thread-safe.
 */
final class Admission {
  private final Host host;
  private final BooleanSupplier isLoading;
  private final String kind;
  private final int limitBytes;
  private final Semaphore freeBytes;
  private final LongAdder refusals;

  Admission(Host host, String kind, int limitBytes, LongAdder refusals, BooleanSupplier isLoading) {
    this.isLoading = isLoading;
    this.host = host;
    this.kind = kind;
    this.limitBytes = limitBytes;
    this.freeBytes = new Semaphore(limitBytes);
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
   * @param bytes what the work is likely to hold. The largest counts as a quarter of the limit, so
   *     that it finds room beside others. So does all work while the relay is loading, which leaves
   *     it the cores to finish
   */
  <T> CompletableFuture<T> admit(Timed<?> call, long bytes, Supplier<CompletableFuture<T>> work) {
    int taken = (int) Math.min(isLoading.getAsBoolean() ? limitBytes : bytes, limitBytes / 4);
    if (!freeBytes.tryAcquire(taken)) {
      refusals.increment();
      return CompletableFuture.failedFuture(
          VarveException.shed(host.name() + " has too many " + kind + " under way"));
    }
    return Unit.done()
        .thenCompose(_ -> {
          requireAwaited(host, call);
          return work.get();
        })
        .whenComplete((_, _) -> freeBytes.release(taken));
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
