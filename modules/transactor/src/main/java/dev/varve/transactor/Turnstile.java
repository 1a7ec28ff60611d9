package dev.varve.transactor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many preparations run at once, in order of arrival. Thread-safe.
 *
 * <p>A cold writer would otherwise share storage among every request that it holds, so that all of
 * them outlast their senders' patience, and none commits.
 */
final class Turnstile {
  private final Deque<Supplier<CompletableFuture<?>>> waiting = new ArrayDeque<>();
  private int free;

  Turnstile(int places) {
    free = places;
  }

  /** Takes work that does not block, and that holds its place until its future completes. */
  void enter(Supplier<CompletableFuture<?>> work) {
    synchronized (this) {
      if (free == 0) {
        waiting.add(work);
        return;
      }
      free--;
    }
    pass(work);
  }

  /** Loops over work that is done at once, which would otherwise recurse. */
  private void pass(@Nullable Supplier<CompletableFuture<?>> first) {
    for (var work = first; work != null; work = next()) {
      CompletableFuture<?> done = work.get();
      if (!done.isDone()) {
        done.whenComplete((_, _) -> pass(next()));
        return;
      }
    }
  }

  private synchronized @Nullable Supplier<CompletableFuture<?>> next() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
