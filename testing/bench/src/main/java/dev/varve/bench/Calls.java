package dev.varve.bench;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Starts calls without waiting for earlier ones, which is what makes the load open-loop. */
final class Calls {
  static final int MOST_IN_FLIGHT = 4096;

  private final Semaphore room = new Semaphore(MOST_IN_FLIGHT);
  private final Executor threads;

  Calls(Executor threads) {
    this.threads = threads;
  }

  /** Runs a call as soon as there is room. */
  void start(Runnable call) {
    room.acquireUninterruptibly();
    threads.execute(() -> {
      try {
        call.run();
      } finally {
        room.release();
      }
    });
  }

  /** Waits for every call, and fails if one outlives all time-outs. */
  void drain() throws InterruptedException {
    if (!room.tryAcquire(MOST_IN_FLIGHT, 2, TimeUnit.MINUTES)) {
      throw new WrongAnswer("%d calls never returned", MOST_IN_FLIGHT - room.availablePermits());
    }
  }
}
