package dev.varve.server;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells how long a new connection may have waited to be accepted. The kernel takes connections, and
 * their requests, for a process that is paused. Thread-safe.
 */
final class Wakefulness {
  /** How often the accepting thread must {@link #tick}. */
  static final Duration PACE = Duration.ofMillis(50);

  /** A longer silence is a pause, and what piled up in it has been accepted as long after. */
  private static final long PAUSE_NS = Duration.ofMillis(250).toNanos();

  private final LongSupplier clockNs;
  private long tickedNs;
  private long pausedNs;
  private long resumedNs;

  Wakefulness(LongSupplier clockNs) {
    this.clockNs = clockNs;
    this.tickedNs = clockNs.getAsLong();
    this.resumedNs = tickedNs - PAUSE_NS;
  }

  synchronized void tick() {
    long nowNs = clockNs.getAsLong();
    if (nowNs - tickedNs > PAUSE_NS) {
      pausedNs = tickedNs - resumedNs < PAUSE_NS ? pausedNs : tickedNs;
      resumedNs = nowNs;
    }
    tickedNs = nowNs;
  }

  /** Returns a time before which a connection that is accepted now did not exist. */
  synchronized long connectedAfterNs() {
    tick();
    return tickedNs - resumedNs < PAUSE_NS ? pausedNs : tickedNs;
  }
}
