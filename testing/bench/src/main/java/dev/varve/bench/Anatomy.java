package dev.varve.bench;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a sample of one thread's reads mostly waited for. The clocks are read before the
 * thread sleeps and after the answer, so no wait grows by it.
 */
final class Anatomy {
  private static final int ONE_IN = 8;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();
  private static final ThreadLocal<Anatomy> OWN = ThreadLocal.withInitial(Anatomy::new);

  /** Nanoseconds that a thread has run, has waited for a core, and was stopped by the collector. */
  record Clocks(long ran, long queued, long paused) {
    Clocks since(Clocks before) {
      return new Clocks(ran - before.ran, queued - before.queued, paused - before.paused);
    }

    /** Returns the largest part of a wait in which the call began so late. */
    Measure largest(long lateNs, long waitNs) {
      long late = Math.max(0, lateNs - queued - paused);
      long[] parts = {ran, queued, paused, late, waitNs - ran - queued - paused - late};
      int largest = 0;
      for (int part = 1; part < parts.length; part++) {
        largest = parts[part] > parts[largest] ? part : largest;
      }
      return Measure.CAUSES.get(largest);
    }
  }

  private final byte[] line = new byte[64];
  private final RandomAccessFile scheduler;
  private @Nullable Clocks before;

  private Anatomy() {
    try {
      scheduler = new RandomAccessFile("/proc/thread-self/schedstat", "r");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decides whether this thread's next read is in the sample. */
  static void beforeSleep() {
    Anatomy own = OWN.get();
    own.before = ThreadLocalRandom.current().nextInt(ONE_IN) == 0 ? own.read() : null;
  }

  /** Returns one of {@link Measure#CAUSES}, or null if the read is not in the sample. */
  static @Nullable Measure cause(long lateNs, long waitNs) {
    Anatomy own = OWN.get();
    return own.before == null ? null : own.read().since(own.before).largest(lateNs, waitNs);
  }

  private Clocks read() {
    try {
      scheduler.seek(0);
      String text = new String(line, 0, scheduler.read(line), StandardCharsets.ISO_8859_1);
      long pausedMs = 0;
      for (GarbageCollectorMXBean collector : COLLECTORS) {
        pausedMs += collector.getCollectionTime();
      }
      return new Clocks(
          THREADS.getCurrentThreadCpuTime(),
          Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10),
          pausedMs * 1_000_000);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
