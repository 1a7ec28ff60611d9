package dev.varve.runtime;

/**
 * The heap that one kind of work shares, up to a limit, out of the process's budget. Thread-safe.
 */
public final class HeapPool {
  /** The process hears only of whole MiB, so ordinary requests never reach it. */
  private static final long MIB = 1 << 20;

  private final HeapBudget.Account heap;
  private final long limitBytes;
  private volatile long bytes;

  public HeapPool(HeapBudget budget, long limitBytes) {
    this.heap = budget.open();
    this.limitBytes = limitBytes;
  }

  public long limit() {
    return limitBytes;
  }

  public long taken() {
    return bytes;
  }

  public void release(long fewer) {
    tryAcquire(-fewer);
  }

  public synchronized boolean tryAcquire(long more) {
    long next = bytes + more;
    if (next > limitBytes
        || (next / MIB != bytes / MIB && !heap.tryHold("pool", next / MIB * MIB))) {
      return false;
    }
    bytes = next;
    return true;
  }
}
