package dev.varve.tx.cache;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Short work that never blocks, for another core if one is free. Whoever needs it done first does
 * it itself, so it never waits for a busy pool.
 */
final class Fork {
  private final Runnable work;
  private final AtomicBoolean taken = new AtomicBoolean();
  private final CompletableFuture<Unit> done = new CompletableFuture<>();

  private Fork(Runnable work) {
    this.work = work;
  }

  static Fork start(Host host, Runnable work) {
    Fork fork = new Fork(work);
    var unused = host.spawn(fork::runOnce);
    return fork;
  }

  /** May be called with a lock held, since it waits only for a thread that is running. */
  void join() {
    runOnce();
    done.join();
  }

  private Unit runOnce() {
    if (taken.compareAndSet(false, true)) {
      try {
        work.run();
        done.complete(Unit.UNIT);
      } catch (RuntimeException | Error e) {
        done.completeExceptionally(e);
      }
    }
    return Unit.UNIT;
  }
}
