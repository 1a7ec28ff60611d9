package dev.varve.indexer;

import dev.varve.runtime.Host;
import dev.varve.runtime.flow.Pace;
import java.util.concurrent.atomic.LongAdder;

/** Shares a rate of traffic between merges, first come, first served. Thread-safe. */
final class Pacer {
  private final Host host;
  private final Pace pace;
  private final Pace largePace;
  private final LongAdder written;

  Pacer(Host host, long bytesPerSecond) {
    this.host = host;
    pace = new Pace(host, bytesPerSecond);
    largePace = new Pace(host, Math.ceilDiv(bytesPerSecond, 2));
    written =
        host.metrics().counter("indexer_merged_bytes", "Bytes written and read back by merges");
  }

  /**
   * As {@link #pass}, for merges of large runs. They share half as much again, and keep no other
   * waiting.
   */
  void passLarge(long bytes) {
    written.add(bytes);
    host.await(largePace.turn(bytes));
  }

  /** Counts bytes and, unless there is a hurry, blocks until their turn. */
  void pass(long bytes, boolean hurry) {
    written.add(bytes);
    if (!hurry) {
      host.await(pace.turn(bytes));
    }
  }
}
