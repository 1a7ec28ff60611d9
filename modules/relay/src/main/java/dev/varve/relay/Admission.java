package dev.varve.relay;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Bounds how many requests of one kind a relay works on at once, and refuses the rest at once. */
final class Admission {
  private final Host host;
  private final String kind;
  private final Semaphore places;
  private final LongAdder refusals;

  Admission(Host host, String kind, int places) {
    this.host = host;
    this.kind = kind;
    this.places = new Semaphore(places);
    this.refusals = host.metrics().counter("relay_refusals", "Requests refused as overload");
  }

  /** Starts work that does not block on this thread, or fails as overloaded. */
  <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> work) {
    if (!places.tryAcquire()) {
      refusals.increment();
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.OVERLOADED, host.name() + " has too many " + kind + " under way"));
    }
    return Unit.done().thenCompose(_ -> work.get()).whenComplete((_, _) -> places.release());
  }

  /** As {@link #admit}, for work that may block, or take too long for a network thread. */
  <T> CompletableFuture<T> spawn(Callable<T> work) {
    return admit(() -> host.spawn(work));
  }
}
