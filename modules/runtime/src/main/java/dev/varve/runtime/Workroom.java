package dev.varve.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * The heap in which a node receives and decodes large things, before a read can count them. It is
 * part of the {@link HeapBudget}. Thread-safe.
 *
 * <p>Nobody waits for a place while holding one, so there is no deadlock: work that cannot grow its
 * place lets go of everything, and queues for a larger one. One place alone always fits.
 */
public final class Workroom {
  /** Anything smaller needs no place, and takes no lock. */
  public static final int LARGE_BYTES = 256 << 10;

  private final WeightedSemaphore room;
  private final LongConsumer report;
  private long takenBytes;

  Workroom(long capacityBytes, LongConsumer report) {
    room = new WeightedSemaphore(capacityBytes);
    this.report = report;
  }

  /** Returns an empty place, which must be closed. */
  public Place place() {
    return new Place();
  }

  private synchronized void count(long moreBytes) {
    takenBytes += moreBytes;
    report.accept(takenBytes);
  }

  /** The room of one piece of work. For one thread at a time. */
  public final class Place implements AutoCloseable {
    private CompletableFuture<Unit> turn = Unit.done();
    private long bytes;

    private Place() {}

    public long bytes() {
      return bytes;
    }

    /** Queues an empty place. To give up, close it. */
    public CompletableFuture<Unit> enter(long wantedBytes) {
      bytes = wantedBytes;
      turn = room.enter(wantedBytes);
      // The count does not depend on a future that its waiter may fail.
      return turn.thenApply(
              entered -> {
                count(wantedBytes);
                return entered;
              })
          .copy();
    }

    /** Grows at once, or returns false. An empty place does not pass those that wait. */
    public boolean tryGrowTo(long wantedBytes) {
      if (!room.tryGrow(bytes, wantedBytes)) {
        return false;
      }
      count(wantedBytes - bytes);
      bytes = wantedBytes;
      return true;
    }

    @Override
    public void close() {
      long heldBytes = bytes;
      bytes = 0;
      if (heldBytes > 0 && !turn.cancel(false)) {
        count(-heldBytes);
        room.leave(heldBytes);
      }
    }
  }
}
