package dev.varve.cli;

import dev.varve.api.ImportItem;
import dev.varve.model.VarveException;
import dev.varve.peer.ImportPipe;
import java.time.Duration;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lists a pipe's transactions on a thread of their own, a little ahead of the import. That thread
 * is not the host's, which would wait for it on closing, while nothing ends a read of a quiet pipe.
 */
final class ArrivingItems implements ImportPipe {
  /** The waits add up, so a steady trickle pauses too. */
  private static final long PATIENCE_NS = Duration.ofMillis(200).toNanos();

  private static final int ROOM_BYTES = 4 << 20;
  private static final int OVERHEAD_BYTES = 128;

  /** The last has no item. */
  private record Arrival(@Nullable ImportItem item, @Nullable VarveException failure) {}

  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(ROOM_BYTES);
  private @Nullable Arrival next;
  private long waitedNs;
  private boolean paused;

  private ArrivingItems() {}

  static ImportPipe of(Iterator<? extends ImportItem> items) {
    ArrivingItems pipe = new ArrivingItems();
    Thread.ofPlatform()
        .daemon()
        .name("import-pipe")
        .uncaughtExceptionHandler(
            (_, e) -> pipe.arrivals.add(new Arrival(null, VarveException.from(e))))
        .start(() -> pipe.list(items));
    return pipe;
  }

  private void list(Iterator<? extends ImportItem> items) {
    while (items.hasNext()) {
      ImportItem item = items.next();
      room.acquireUninterruptibly(weight(item));
      arrivals.add(new Arrival(item, null));
    }
    arrivals.add(new Arrival(null, null));
  }

  @Override
  public boolean pauses() {
    if (next == null && !paused) {
      long startNs = System.nanoTime();
      next = poll(PATIENCE_NS - waitedNs);
      waitedNs += System.nanoTime() - startNs;
      paused = next == null;
    }
    return paused;
  }

  @Override
  public void resume() {
    arrival();
    waitedNs = 0;
    paused = false;
  }

  @Override
  public boolean hasNext() {
    Arrival arrival = arrival();
    if (arrival.failure != null) {
      throw arrival.failure;
    }
    return arrival.item != null;
  }

  @Override
  public ImportItem next() {
    ImportItem item = arrival().item;
    if (item == null) {
      throw new NoSuchElementException();
    }
    next = null;
    room.release(weight(item));
    return item;
  }

  private Arrival arrival() {
    while (next == null) {
      next = poll(Long.MAX_VALUE);
    }
    return next;
  }

  private @Nullable Arrival poll(long limitNs) {
    try {
      return arrivals.poll(limitNs, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw VarveException.from(e);
    }
  }

  private static int weight(ImportItem item) {
    return Math.min(ROOM_BYTES, item.bytes() + OVERHEAD_BYTES);
  }
}
