package dev.varve.bench;

import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Makes calls at their intended times, with one wake-up each. A few workers each hold one of the
 * next calls, sleep until it is due and make it themselves. The others rest until those few are all
 * busy. So calls start in order, and one is late only if every worker is in a call.
 */
final class Crew {
  private static final int AHEAD = 6;

  private final RunClock clock;
  private final LongSupplier arrivals;
  private final LongFunction<Runnable> calls;
  private final Semaphore recalls = new Semaphore(0);
  private int holding;
  private int resting;

  /**
   * @param arrivals gives rising times to one thread at a time, and then {@link Long#MAX_VALUE}
   * @param calls prepares the call for a time, ahead of it. Neither may throw
   */
  Crew(RunClock clock, LongSupplier arrivals, LongFunction<Runnable> calls) {
    this.clock = clock;
    this.arrivals = arrivals;
    this.calls = calls;
  }

  /** Returns once the last call has. */
  void run(int workers) {
    Parallel.each(
        workers,
        workers,
        _ -> {
          try {
            for (boolean more = true; more; ) {
              more = callNext();
            }
          } finally {
            recalls.release();
          }
        });
  }

  /**
   * Returns false once no call is left. It is a method of its own because a worker's loop turns too
   * seldom ever to be compiled.
   */
  private boolean callNext() {
    boolean due;
    long intendedNs = take();
    Runnable call;
    try {
      call = intendedNs == Long.MAX_VALUE ? () -> {} : calls.apply(intendedNs);
      due = clock.reach(intendedNs);
    } finally {
      handOver();
    }
    if (due) {
      call.run();
    }
    return due;
  }

  private long take() {
    while (true) {
      synchronized (this) {
        if (holding < AHEAD) {
          holding++;
          return arrivals.getAsLong();
        }
        resting++;
      }
      recalls.acquireUninterruptibly();
    }
  }

  private synchronized void handOver() {
    if (--holding == 0 && resting > 0) {
      resting--;
      recalls.release();
    }
  }
}
