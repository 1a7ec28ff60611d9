package dev.varve.extract;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;

/** Counts what an extract has written, and reports it every few seconds. Thread-safe. */
final class Progress {
  private static final long INTERVAL_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final int ranges;
  private final Consumer<String> notes;
  private int rangesDone;
  private long facts;
  private long reportedNs;

  Progress(Host host, int ranges, Consumer<String> notes) {
    this.host = host;
    this.ranges = ranges;
    this.notes = notes;
    report();
  }

  synchronized void add(long moreFacts) {
    facts += moreFacts;
    if (host.nowNs() - reportedNs >= INTERVAL_NS) {
      report();
    }
  }

  synchronized void rangeDone() {
    rangesDone++;
  }

  synchronized long facts() {
    return facts;
  }

  private void report() {
    reportedNs = host.nowNs();
    notes.accept(
        String.format(
            Locale.ROOT, "Extracting: %d%%, %,d facts", 100L * rangesDone / ranges, facts));
  }
}
