package dev.varve.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** How often, and for how long in all, the garbage collector has stopped a process. */
public record Pauses(long count, long totalMs) {
  public static final Pauses NONE = new Pauses(0, 0);

  /** Loaded at first use, since most processes never ask. */
  private static final class Collectors {
    /** A concurrent collector reports its cycles, which stop nothing, beside its pauses. */
    static final List<GarbageCollectorMXBean> STOPPING =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
  }

  public static Pauses ofThisProcess() {
    long count = 0;
    long totalMs = 0;
    for (GarbageCollectorMXBean collector : Collectors.STOPPING) {
      count += collector.getCollectionCount();
      totalMs += collector.getCollectionTime();
    }
    return new Pauses(count, totalMs);
  }
}
