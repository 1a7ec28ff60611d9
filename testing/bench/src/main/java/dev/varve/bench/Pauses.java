package dev.varve.bench;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * Tallies the stops that G1 makes in this JVM. Several between two looks each count as their mean.
 * Not thread-safe.
 */
final class Pauses {
  private static final String FULL = "G1 Old Generation";

  /** The two short stops of a marking cycle, which would lower the mean. */
  private static final String MARKING = "G1 Concurrent GC";

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().equals(MARKING))
          .toList();
  private final long[] counts = new long[collectors.size()];
  private final long[] millis = new long[collectors.size()];

  /** Counts those since the last look under some moment. */
  void look(Tally tally, long atNs) {
    for (int i = 0; i < collectors.size(); i++) {
      GarbageCollectorMXBean collector = collectors.get(i);
      long count = collector.getCollectionCount() - counts[i];
      if (count > 0) {
        long took = collector.getCollectionTime() - millis[i];
        counts[i] += count;
        millis[i] += took;
        Measure kind = collector.getName().equals(FULL) ? Measure.FULL_COLLECTION : Measure.PAUSE;
        if (kind == Measure.PAUSE) {
          tally.spent(atNs, Cost.PAUSED, took * 1_000_000);
        }
        for (long pause = 0; pause < count; pause++) {
          tally.waited(atNs, atNs + took * 1_000_000 / count, kind);
        }
      }
    }
  }
}
