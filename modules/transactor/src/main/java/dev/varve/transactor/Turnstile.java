package dev.varve.transactor;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many preparations run at once, in order of arrival. Thread-safe.
 *
 * <p>A cold writer would otherwise share storage among every request that it holds, so that all of
 * them outlast their senders' patience, and none commits.
 *
 * <p>A burst may queue for a second. A queue that does not empty in that time is overload, and is
 * then kept short, so that what is let through is answered soon.
 */
final class Turnstile {
  private static final long BURST_NS = Duration.ofSeconds(1).toNanos();
  private static final long OVERLOAD_NS = Duration.ofMillis(200).toNanos();

  /** By then a sender with the default timeout is about to give up. */
  private static final long ABANDONED_NS = Duration.ofSeconds(4).toNanos();

  /** Work that does not block, and that holds its place until its future completes. */
  interface Work {
    /** Starts, and is told whether it has waited so long that it should be refused. */
    CompletableFuture<?> start(boolean late);
  }

  private record Waiter(Work work, long sinceNs) {}

  private final LongSupplier clockNs;
  private final BooleanSupplier isPaused;
  private final int places;
  private final int placesWhilePaused;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private int taken;
  private volatile long formedNs;

  /** When it was last seen to be paused. Waits count from then. */
  private volatile long pausedNs;

  /**
   * Makes one that nobody has entered.
   *
   * @param isPaused whether the work will soon be cheap. A long queue is no overload meanwhile
   */
  Turnstile(int places, int placesWhilePaused, LongSupplier clockNs, BooleanSupplier isPaused) {
    this.placesWhilePaused = placesWhilePaused;
    this.places = places;
    this.clockNs = clockNs;
    this.isPaused = isPaused;
    this.pausedNs = clockNs.getAsLong();
  }

  void enter(Work work) {
    Waiter waiter = new Waiter(work, clockNs.getAsLong());
    synchronized (this) {
      waiting.add(waiter);
      if (waiting.size() > 1) {
        // Work that finishes moves the queue. The caller may be a thread that renews the lease.
        return;
      }
      formedNs = waiter.sinceNs;
    }
    pass();
  }

  /** Loops over work that is done at once, which would otherwise recurse. */
  private void pass() {
    for (Waiter waiter = next(); waiter != null; waiter = next()) {
      long nowNs = clockNs.getAsLong();
      boolean overloaded = Math.min(nowNs - formedNs, nowNs - pausedNs) > BURST_NS;
      boolean late = nowNs - waiter.sinceNs > (overloaded ? OVERLOAD_NS : ABANDONED_NS);
      CompletableFuture<?> done = waiter.work.start(late);
      if (done.isDone()) {
        leave();
      } else {
        done.whenComplete((_, _) -> {
          leave();
          pass();
        });
      }
    }
  }

  private synchronized @Nullable Waiter next() {
    boolean paused = isPaused.getAsBoolean();
    if (paused) {
      pausedNs = clockNs.getAsLong();
    }
    if (waiting.isEmpty() || taken >= (paused ? placesWhilePaused : places)) {
      return null;
    }
    taken++;
    return waiting.remove();
  }

  private synchronized void leave() {
    taken--;
  }
}
