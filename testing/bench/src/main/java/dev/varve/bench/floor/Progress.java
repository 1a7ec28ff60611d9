package dev.varve.bench.floor;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** A t that rises, and that threads wait for. */
final class Progress {
  private static final long PATIENCE_NS = 10_000_000_000L;

  private volatile long t;

  synchronized void reach(long newT) {
    t = newT;
    notifyAll();
  }

  /** Returns the t, once it is at least the one wanted. */
  long await(long wanted) throws IOException, InterruptedException {
    if (t < wanted) {
      synchronized (this) {
        for (long limitNs = System.nanoTime() + PATIENCE_NS; t < wanted; ) {
          long leftNs = limitNs - System.nanoTime();
          if (leftNs <= 0) {
            throw new IOException("transaction " + wanted + " did not come");
          }
          TimeUnit.NANOSECONDS.timedWait(this, leftNs);
        }
      }
    }
    return t;
  }
}
