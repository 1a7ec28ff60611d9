package dev.varve.indexer;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Shares a rate of traffic between merges, first come, first served. Thread-safe. */
final class Pacer {
  private final Host host;
  private final long bytesPerSecond;
  private final LongAdder written;
  private long freeAtNs;

  Pacer(Host host, long bytesPerSecond) {
    this.host = host;
    this.bytesPerSecond = bytesPerSecond;
    written =
        host.metrics().counter("indexer_merged_bytes", "Bytes written and read back by merges");
    freeAtNs = host.nowNs();
  }

  /** Counts bytes and, unless there is a hurry, blocks until their turn. */
  void pass(long bytes, boolean hurry) {
    written.add(bytes);
    long waitNs = hurry ? 0 : reserve(bytes);
    if (waitNs > 0) {
      host.await(host.delay(Duration.ofNanos(waitNs)));
    }
  }

  private synchronized long reserve(long bytes) {
    long nowNs = host.nowNs();
    long waitNs = Math.max(0, freeAtNs - nowNs);
    freeAtNs = nowNs + waitNs + bytes * 1_000_000_000L / bytesPerSecond;
    return waitNs;
  }
}
