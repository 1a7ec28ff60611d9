package dev.varve.bench;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Starts calls without waiting for earlier ones, which is what makes the load open-loop. */
final class Calls {
  static final int MOST_IN_FLIGHT = 4096;

  private final Semaphore room = new Semaphore(MOST_IN_FLIGHT);
  private final Semaphore turns;

  /** Takes how many calls may run at once. The rest wait in line. */
  Calls(int workers) {
    turns = new Semaphore(workers, true);
  }

  /** Runs a call on a thread of its own, or throws an overloaded error if too many are waiting. */
  void start(Runnable call) {
    if (!room.tryAcquire()) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "the driver has " + MOST_IN_FLIGHT + " calls in flight");
    }
    run(call);
  }

  /** Runs a call that cannot be dropped, as soon as there is room. */
  void startEventually(Runnable call) {
    room.acquireUninterruptibly();
    run(call);
  }

  /** Waits for every call, and fails if one outlives all time-outs. */
  void drain() throws InterruptedException {
    if (!room.tryAcquire(MOST_IN_FLIGHT, 2, TimeUnit.MINUTES)) {
      throw new WrongAnswer("%d calls never returned", MOST_IN_FLIGHT - room.availablePermits());
    }
  }

  private void run(Runnable call) {
    Thread.startVirtualThread(() -> {
      turns.acquireUninterruptibly();
      try {
        call.run();
      } finally {
        turns.release();
        room.release();
      }
    });
  }
}
