package dev.varve.server.http;

import dev.varve.runtime.HeapBudget;

/** The heap that request bodies share, as part of the process's budget. Thread-safe. */
final class BodyBudget {
  /** The process hears only of whole MiB, so ordinary requests never reach it. */
  private static final long MIB = 1 << 20;

  private final HeapBudget.Account heap = HeapBudget.PROCESS.open();
  private final long limitBytes;
  private long bytes;

  BodyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void release(int fewer) {
    tryAcquire(-fewer);
  }

  synchronized boolean tryAcquire(int more) {
    long next = bytes + more;
    if (next > limitBytes
        || (next / MIB != bytes / MIB && !heap.tryHold("bodies", next / MIB * MIB))) {
      return false;
    }
    bytes = next;
    return true;
  }
}
