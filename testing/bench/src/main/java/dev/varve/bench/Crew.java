package dev.varve.bench;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Makes calls at their intended times, with one wake-up each. A few workers each hold one of the
 * next calls, sleep until it is due and make it themselves. The others rest until those few are all
 * busy, or fall behind for want of a core. So calls start in order, and one is late only if every
 * worker is in a call.
 */
final class Crew {
  private static final int AHEAD = 6;

  /**
   * Calls are prepared this much at a time. One by one, each would find the code and tables that it
   * needs gone from the processor's caches.
   */
  private static final long BATCH_NS = Plan.SECOND_NS / 10;

  private static final int LARGEST_BATCH = 32;

  private static final long LATE_NS = Plan.SECOND_NS / 100;

  /** Threads that end take the cores, so none does until this long after the last call was due. */
  private static final long LINGER_NS = Plan.SECOND_NS / 2;

  private record Call(long intendedNs, Runnable action) {}

  private final Deque<Call> prepared = new ArrayDeque<>();
  private final RunClock clock;
  private final LongSupplier arrivals;
  private final LongFunction<Runnable> calls;
  private final Semaphore recalls = new Semaphore(0);
  private volatile boolean behind;
  private volatile long lastNs;
  private int holding;
  private int resting;

  /**
   * @param arrivals gives rising times to one thread at a time, and then {@link Long#MAX_VALUE}
   * @param calls prepares the call for a time, on any thread. Neither may throw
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
    Call call;
    awaitTurn();
    try {
      call = next();
      behind = call.intendedNs < clock.nowNs() - LATE_NS;
      Anatomy.beforeSleep();
      due = clock.reach(call.intendedNs);
      if (!due) {
        clock.reach(lastNs + LINGER_NS);
      }
    } finally {
      handOver();
    }
    if (due) {
      call.action.run();
    }
    return due;
  }

  private Call next() {
    synchronized (prepared) {
      if (prepared.isEmpty()) {
        long ns;
        do {
          ns = arrivals.getAsLong();
          lastNs = ns == Long.MAX_VALUE ? lastNs : ns;
          prepared.add(new Call(ns, prepare(ns)));
        } while (ns != Long.MAX_VALUE
            && ns - prepared.getFirst().intendedNs < BATCH_NS
            && prepared.size() < LARGEST_BATCH);
      }
      return prepared.remove();
    }
  }

  /** A late call is prepared outside the lock, or all workers would queue there. */
  private Runnable prepare(long ns) {
    return ns == Long.MAX_VALUE ? () -> {} : behind ? () -> calls.apply(ns).run() : calls.apply(ns);
  }

  private void awaitTurn() {
    while (true) {
      synchronized (this) {
        if (holding < AHEAD || behind) {
          holding++;
          return;
        }
        resting++;
      }
      recalls.acquireUninterruptibly();
    }
  }

  private synchronized void handOver() {
    if ((--holding == 0 || behind) && resting > 0) {
      resting--;
      recalls.release();
    }
  }
}
