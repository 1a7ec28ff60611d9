package dev.varve.bench;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The processor time of a JVM's compilers and collectors, as Linux counts it. Not thread-safe. */
final class ThreadTimes {
  private final String tasks;
  private final Map<String, Cost> jobs = new HashMap<>();
  private final Map<String, Long> nanos = new HashMap<>();
  private final Map<Cost, Long> totals = new EnumMap<>(Cost.class);

  ThreadTimes(long pid) {
    tasks = "/proc/" + pid + "/task/";
  }

  /** Returns the nanoseconds so far. A thread that has ended counts as it was last seen. */
  Map<Cost, Long> read() {
    for (String task : Objects.requireNonNullElse(new File(tasks).list(), new String[0])) {
      try {
        Cost job = jobs.get(task);
        if (job == null) {
          job = jobOf(text(task, "comm"));
          jobs.put(task, job);
        }
        if (job != Cost.PROCESS) {
          String stat = text(task, "schedstat");
          long now = Long.parseLong(stat, 0, stat.indexOf(' '), 10);
          totals.merge(job, now - nanos.getOrDefault(task, 0L), Long::sum);
          nanos.put(task, now);
        }
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    return new EnumMap<>(totals);
  }

  private static Cost jobOf(String name) {
    if (name.contains(" Compiler")) {
      return Cost.COMPILING;
    }
    return Stream.of("GC Thread", "G1 ", "ZWorker", "ZDriver", "VM Thread")
            .anyMatch(name::startsWith)
        ? Cost.COLLECTING
        : Cost.PROCESS;
  }

  private String text(String task, String file) throws IOException {
    try (InputStream in = new FileInputStream(tasks + task + "/" + file)) {
      return new String(in.readNBytes(80), StandardCharsets.ISO_8859_1);
    }
  }
}
