package dev.varve.db.memory;

import dev.varve.db.history.Layer;
import dev.varve.runtime.HeapBudget;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Counts the heap that all {@link Hold}s keep, whether or not a cache has the same. A layer that
 * many reads hold counts once. Thread-safe.
 */
final class HeldHistories {
  private static final String HELD = "histories in use";

  final long limitBytes;

  private final HeapBudget.Account heap;
  private final IdentityHashMap<Layer, Integer> holders = new IdentityHashMap<>(0);
  private long bytes;

  /**
   * How far large holds have taken the sum, which one that is nearly alone may take past the limit.
   */
  private long largeLevel;

  HeldHistories(long limitBytes, HeapBudget.Account heap) {
    this.limitBytes = limitBytes;
    this.heap = heap;
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized void noteLarge() {
    largeLevel = bytes;
  }

  /** Small holds have some room beyond what large ones can take. */
  synchronized long mostForSmall() {
    return Math.max(limitBytes, largeLevel) + limitBytes / 3;
  }

  /** Counts some layers and other bytes, unless what is new in them would pass a limit. */
  synchronized boolean tryAdd(List<Layer> layers, long otherBytes, long mostBytes) {
    long more = otherBytes;
    for (Layer layer : layers) {
      more += holders.containsKey(layer) ? 0 : layer.heapBytes();
    }
    if (more > 0 && bytes + more > mostBytes) {
      return false;
    }
    if (more <= ReadMemory.SMALL_READ_BYTES) {
      heap.hold(HELD, bytes + more);
    } else if (!heap.tryHold(HELD, bytes + more)) {
      return false;
    }
    layers.forEach(layer -> holders.merge(layer, 1, Integer::sum));
    bytes += more;
    return true;
  }

  synchronized void remove(List<Layer> layers, long otherBytes) {
    bytes -= otherBytes;
    for (Layer layer : layers) {
      if (holders.compute(layer, (unused, count) -> count == null || count == 1 ? null : count - 1)
          == null) {
        bytes -= layer.heapBytes();
      }
    }
    largeLevel = Math.min(largeLevel, bytes);
    heap.hold(HELD, bytes);
  }
}
