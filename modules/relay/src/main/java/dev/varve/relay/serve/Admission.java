package dev.varve.relay.serve;

import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.WeightedSemaphore;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Bounds the memory that one kind of work may take in a relay, and refuses the rest at once. Work
 * whose caller has given up is refused too. Thread-safe.
 */
final class Admission {
  /** What becomes of work that finds no room. */
  enum Rule {
    REFUSE,
    WAIT,
    /** Leaves the cores to loading, since a miss costs many times what loading its family does. */
    WAIT_FOR_FEW
  }

  private static final int PLACES_PER_CORE = 2;

  private final Host host;
  private final Supplier<Rule> rule;
  private final String kind;
  private final int limitBytes;
  private final WeightedSemaphore room;
  private final LongAdder refusals;

  Admission(Host host, String kind, int limitBytes, LongAdder refusals, Supplier<Rule> rule) {
    this.rule = rule;
    this.host = host;
    this.kind = kind;
    this.limitBytes = limitBytes;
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
   * @param bytes what the work is likely to hold. The largest counts as a quarter of the limit, so
   *     that it finds room beside others
   */
  <T> CompletableFuture<T> admit(Timed<?> call, long bytes, Supplier<CompletableFuture<T>> work) {
    Rule now = rule.get();
    long least = now == Rule.WAIT_FOR_FEW ? limitBytes / (PLACES_PER_CORE * host.cores()) : 0;
    long taken = Math.max(least, Math.min(bytes, limitBytes / 4));
    CompletableFuture<Unit> turn = room.enter(taken);
    if (!turn.isDone() && now == Rule.REFUSE && turn.cancel(false)) {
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
