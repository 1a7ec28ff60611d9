package dev.varve.node.functions;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;

/**
 * The heap of a {@link Worker}. A JVM whose heap is nearly full collects it again and again before
 * it gives up. So this one is larger than its limit, and counts as full after the first collection
 * that leaves more than the limit.
 */
final class WorkerHeap {
  private final long limitBytes;
  private final MemoryPoolMXBean old =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Tenured Gen"))
          .findAny()
          .orElseThrow();

  /** Watches the heap of this process, which was started with {@link #flags}. */
  WorkerHeap(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The old generation alone holds the limit and a sixteenth more. */
  static List<String> flags(long limitBytes) {
    long limitKib = limitBytes >> 10;
    long sixteenthKib = Math.max(limitKib / 16, 4 << 10);
    return List.of(
        "-XX:+UseSerialGC",
        "-Xms" + Math.min(64, limitBytes >> 20) + "m",
        "-Xmx" + (limitKib + 2 * sixteenthKib) + "k",
        "-XX:MaxNewSize=" + sixteenthKib + "k",
        // It grows only in full collections, so it takes large steps.
        "-XX:MinHeapFreeRatio=70",
        "-XX:MaxHeapFreeRatio=80",
        // A full collection must leave nothing that it could have freed.
        "-XX:MarkSweepDeadRatio=0",
        "-XX:SoftRefLRUPolicyMSPerMB=0",
        "-XX:+ExitOnOutOfMemoryError");
  }

  boolean isFull() {
    return old.getCollectionUsage().getUsed() > limitBytes;
  }
}
