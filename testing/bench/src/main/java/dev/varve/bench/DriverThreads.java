package dev.varve.bench;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Set;

/** Makes the threads that make load, and keeps count of their processor time. */
final class DriverThreads {
  private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();
  private static final Set<Thread> RUNNING = new HashSet<>();
  private static long endedNs;

  private DriverThreads() {}

  static Thread unstarted(Runnable job) {
    return Thread.ofPlatform()
        .daemon()
        .name("driver")
        .unstarted(() -> {
          begin();
          try {
            job.run();
          } finally {
            end();
          }
        });
  }

  static void start(Runnable job) {
    unstarted(job).start();
  }

  /** Returns the time of them all, those that have ended included. */
  static synchronized long processorNs() {
    long ns = endedNs;
    for (Thread thread : RUNNING) {
      ns += CLOCKS.getThreadCpuTime(thread.threadId());
    }
    return ns;
  }

  private static synchronized void begin() {
    RUNNING.add(Thread.currentThread());
  }

  private static synchronized void end() {
    RUNNING.remove(Thread.currentThread());
    endedNs += CLOCKS.getCurrentThreadCpuTime();
  }
}
