package dev.varve.faults;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fails a run in which a call hangs, and keeps the evidence while it still does. Thread-safe. */
final class Hangs {
  private static final Logger LOG = LoggerFactory.getLogger(Hangs.class);
  private static final int MOST_DUMPS = 5;

  private final Recorder recorder;
  private final Duration limit;
  private final Path record;
  private final Set<Thread> reported = new HashSet<>();
  private final List<String> failures = new ArrayList<>();

  /** Thread dumps go beside the record. */
  Hangs(Recorder recorder, Duration limit, Path record) {
    this.recorder = recorder;
    this.limit = limit;
    this.record = record.toAbsolutePath();
  }

  /** Reports the calls that have passed the limit since the last look. */
  synchronized void look() {
    List<Long> ids = new ArrayList<>();
    for (Thread thread : recorder.waitingLongerThan(limit)) {
      if (reported.add(thread)) {
        ids.add(thread.threadId());
      }
    }
    if (!ids.isEmpty()) {
      report(
          "%d calls hung for %d s, one on thread #%d"
              .formatted(ids.size(), limit.toSeconds(), ids.getFirst()));
    }
  }

  synchronized void report(String what) {
    String failure = failures.size() < MOST_DUMPS ? what + ": " + dumpThreads() : what;
    LOG.error("{}", failure);
    failures.add(failure);
  }

  synchronized List<String> failures() {
    return List.copyOf(failures);
  }

  /** Unlike {@code jstack}, this includes virtual threads. */
  private String dumpThreads() {
    String file = record + ".threads-" + (failures.size() + 1);
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .dumpThreads(file, HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
      return "see " + file;
    } catch (IOException e) {
      return "no thread dump, because of " + e;
    }
  }
}
