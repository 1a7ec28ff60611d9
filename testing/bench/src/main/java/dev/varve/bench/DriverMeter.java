package dev.varve.bench;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Tallies each {@link Cost} of a driver's process at the end of every window. */
final class DriverMeter {
  /** Reading a thread's clock is a system call, so only one read in so many is timed. */
  private static final int TIMED_ONE_IN = 4;

  /** Drivers that all looked at once would fill the cores, so each looks up to this much early. */
  private static final long SPREAD_NS = Plan.SECOND_NS / 2;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private final Map<Cost, Long> timed = new ConcurrentHashMap<>();

  /** Divides the processor time of the thread that made it. */
  final class Stopwatch {
    private final boolean running = ThreadLocalRandom.current().nextInt(TIMED_ONE_IN) == 0;
    private long lastNs = running ? THREADS.getCurrentThreadCpuTime() : 0;

    /** Counts the time since the last lap. */
    void lap(Cost cost) {
      if (running) {
        long nowNs = THREADS.getCurrentThreadCpuTime();
        timed.merge(cost, (nowNs - lastNs) * TIMED_ONE_IN, Long::sum);
        lastNs = nowNs;
      }
    }
  }

  Stopwatch start() {
    return new Stopwatch();
  }

  /** Returns when the run ends. What the process used before it counts in the first window. */
  void run(Seat seat) {
    ThreadTimes threads = new ThreadTimes(ProcessHandle.current().pid());
    Map<Cost, Long> before = new EnumMap<>(Cost.class);
    long earlyNs = SPREAD_NS * seat.index() / seat.plan().drivers().size();
    for (int second : seat.plan().windowEnds()) {
      long atNs = seat.plan().nsAt(second);
      if (!seat.clock().reach(atNs - earlyNs)) {
        return;
      }
      Map<Cost, Long> totals = new EnumMap<>(Cost.class);
      if (seat.index() < seat.plan().writers()) {
        totals.put(Cost.WRITERS, SYSTEM.getProcessCpuTime());
      } else {
        totals.putAll(threads.read());
        totals.putAll(timed);
        totals.put(Cost.DRIVER_THREADS, DriverThreads.processorNs());
        totals.put(Cost.PROCESS, SYSTEM.getProcessCpuTime());
        totals.put(Cost.ALLOCATED, THREADS.getTotalThreadAllocatedBytes());
        totals.putAll(seat.target().costs());
      }
      totals.forEach((cost, total) ->
          seat.tally().spent(atNs - 1, cost, total - before.getOrDefault(cost, 0L)));
      before.putAll(totals);
    }
  }
}
