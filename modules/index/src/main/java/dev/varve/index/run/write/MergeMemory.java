package dev.varve.index.run.write;

import dev.varve.runtime.Host;
import dev.varve.runtime.WeightedSemaphore;

/**
 * The heap that one writer's merges, or its flushes, share for large values. A worker that meets
 * one may soon hold a block of them from each run, so it waits for room for all of those. Others
 * take none. Thread-safe.
 */
public final class MergeMemory {
  /** A large block as it was fetched and as it was decoded, and the one that is read ahead. */
  private static final long RUN_BYTES = 12 << 20;

  /** What a worker makes of such a block, up to the segment that is being stored. */
  private static final long OUTPUT_BYTES = 24 << 20;

  private static final int HEAP_SHARE = 4;

  private final Host host;
  private final WeightedSemaphore room;

  MergeMemory(Host host) {
    this.host = host;
    this.room = new WeightedSemaphore(host.heapBytes() / HEAP_SHARE);
  }

  /** Returns how many runs one worker can merge in a heap, whatever they hold. */
  public static long mostRuns(long heapBytes) {
    return heapBytes / HEAP_SHARE / RUN_BYTES;
  }

  Share share(int runs) {
    return new Share(runs * RUN_BYTES + OUTPUT_BYTES);
  }

  /** One worker's room, which it takes at most once and so never waits while it has some. */
  final class Share implements AutoCloseable {
    private final long bytes;
    private boolean isTaken;

    private Share(long bytes) {
      this.bytes = bytes;
    }

    void take() {
      if (!isTaken) {
        host.await(room.enter(bytes));
        isTaken = true;
      }
    }

    @Override
    public void close() {
      if (isTaken) {
        room.leave(bytes);
      }
    }
  }
}
