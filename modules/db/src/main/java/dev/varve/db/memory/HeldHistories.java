package dev.varve.db.memory;

import dev.varve.db.history.Layer;
import dev.varve.runtime.HeapBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the heap that all {@link Hold}s keep, whether or not a cache has the same. A layer that
 * many reads hold counts once. Thread-safe.
 *
 * <p>It has no lock, since each thread that queued for one would keep a history that is not
 * counted.
 */
final class HeldHistories {
  private static final String HELD = "histories in use";

  final long limitBytes;

  private final HeapBudget.Account heap;
  private final Map<Layer, Integer> holders = new ConcurrentHashMap<>(0);
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicInteger unreported = new AtomicInteger();

  /**
   * How far large holds have taken the sum, which one that is nearly alone may take past the limit.
   */
  private volatile long largeLevel;

  HeldHistories(long limitBytes, HeapBudget.Account heap) {
    this.limitBytes = limitBytes;
    this.heap = heap;
  }

  long bytes() {
    return bytes.get();
  }

  void noteLarge() {
    largeLevel = bytes.get();
  }

  /** Small holds have some room beyond what large ones can take. */
  long mostForSmall() {
    return Math.max(limitBytes, largeLevel) + limitBytes / 3;
  }

  /** Counts some layers and other bytes, unless what is new in them would pass a limit. */
  boolean tryAdd(List<Layer> layers, long otherBytes, long mostBytes) {
    long more = otherBytes;
    for (Layer layer : layers) {
      more += holders.merge(layer, 1, Integer::sum) == 1 ? layer.heapBytes() : 0;
    }
    if ((more > 0 && bytes.addAndGet(more) > mostBytes)
        || (more > ReadMemory.SMALL_READ_BYTES && !heap.hasRoomFor(more))) {
      remove(layers, otherBytes);
      return false;
    }
    report();
    return true;
  }

  void remove(List<Layer> layers, long otherBytes) {
    long fewer = otherBytes;
    for (Layer layer : layers) {
      if (holders.computeIfPresent(layer, (unused, count) -> count == 1 ? null : count - 1)
          == null) {
        fewer += layer.heapBytes();
      }
    }
    long left = bytes.addAndGet(-fewer);
    if (left < largeLevel) {
      largeLevel = left;
    }
    report();
  }

  /** One thread tells the budget, for all that come meanwhile. */
  private void report() {
    if (unreported.getAndIncrement() > 0) {
      return;
    }
    try {
      for (int told = 1; told > 0; told = unreported.addAndGet(-told)) {
        heap.hold(HELD, bytes.get());
      }
    } catch (RuntimeException | Error e) {
      unreported.set(0);
      throw e;
    }
  }
}
