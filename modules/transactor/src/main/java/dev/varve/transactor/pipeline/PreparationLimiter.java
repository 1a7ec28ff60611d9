package dev.varve.transactor.pipeline;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many preparations run at once, in order of arrival. Thread-safe.
 *
 * <p>A cold writer would otherwise share storage among every request that it holds, so that all of
 * them outlast their senders' patience, and none commits. And what waits here holds only its bytes,
 * where a prepared request holds all that it has read.
 */
final class PreparationLimiter {
  /** Senders that were refused rest for up to this long, so a backlog comes in waves. */
  private static final long LULL_NS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier clockNs;
  private final IntSupplier places;
  private final Deque<Supplier<CompletableFuture<?>>> waiting = new ArrayDeque<>();
  private int taken;

  /** When work last found every place taken. */
  private long fullNs;

  PreparationLimiter(IntSupplier places, LongSupplier clockNs) {
    this.places = places;
    this.clockNs = clockNs;
    this.fullNs = clockNs.getAsLong() - LULL_NS;
  }

  /** Tells whether work waits for a place, or has done so lately. */
  synchronized boolean hasBacklog() {
    return (taken >= places.getAsInt() && !waiting.isEmpty())
        || clockNs.getAsLong() - fullNs < LULL_NS;
  }

  /** Takes work that does not block, and that holds its place until its future completes. */
  void enter(Supplier<CompletableFuture<?>> work) {
    synchronized (this) {
      waiting.add(work);
      if (waiting.size() > 1) {
        // Work that finishes moves the queue. The caller may be a thread that renews the lease.
        return;
      }
    }
    pass();
  }

  /** Loops over work that is done at once, which would otherwise recurse. */
  private void pass() {
    for (Supplier<CompletableFuture<?>> work = next(); work != null; work = next()) {
      CompletableFuture<?> done = work.get();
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

  private synchronized @Nullable Supplier<CompletableFuture<?>> next() {
    if (waiting.isEmpty()) {
      return null;
    }
    if (taken >= places.getAsInt()) {
      fullNs = clockNs.getAsLong();
      return null;
    }
    taken++;
    return waiting.remove();
  }

  private synchronized void leave() {
    taken--;
  }
}
