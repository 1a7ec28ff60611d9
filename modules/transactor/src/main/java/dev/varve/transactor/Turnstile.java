package dev.varve.transactor;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many preparations run at once, in order of arrival. Thread-safe.
 *
 * <p>A cold writer would otherwise share storage among every request that it holds, so that all of
 * them outlast their senders' patience, and none commits.
 *
 * <p>A burst may queue for as long as senders wait. A queue that does not empty in that time is
 * overload, and is then kept short, so that what is let through is answered before it is resent.
 */
final class Turnstile {
  private static final long BURST_NS = Duration.ofSeconds(1).toNanos();
  private static final long OVERLOAD_NS = Duration.ofMillis(200).toNanos();

  /** Work that does not block, and that holds its place until its future completes. */
  interface Work {
    /** Starts, and is told whether it has waited so long that it should be refused. */
    CompletableFuture<?> start(boolean late);
  }

  private record Waiter(Work work, long sinceNs) {}

  private final LongSupplier clockNs;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private int free;
  private volatile long formedNs;

  Turnstile(int places, LongSupplier clockNs) {
    this.free = places;
    this.clockNs = clockNs;
  }

  void enter(Work work) {
    Waiter waiter = new Waiter(work, clockNs.getAsLong());
    synchronized (this) {
      if (free == 0) {
        formedNs = waiting.isEmpty() ? waiter.sinceNs : formedNs;
        waiting.add(waiter);
        return;
      }
      free--;
    }
    pass(waiter);
  }

  /** Loops over work that is done at once, which would otherwise recurse. */
  private void pass(@Nullable Waiter first) {
    for (Waiter waiter = first; waiter != null; waiter = next()) {
      long nowNs = clockNs.getAsLong();
      boolean late = nowNs - waiter.sinceNs > OVERLOAD_NS && nowNs - formedNs > BURST_NS;
      CompletableFuture<?> done = waiter.work.start(late);
      if (!done.isDone()) {
        done.whenComplete((_, _) -> pass(next()));
        return;
      }
    }
  }

  private synchronized @Nullable Waiter next() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
