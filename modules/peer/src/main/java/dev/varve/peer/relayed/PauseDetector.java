package dev.varve.peer.relayed;

import dev.varve.runtime.Host;
import java.time.Duration;

/**
 * Measures how long this peer itself is held up, by how late a repeating timer runs. A peer that is
 * short of processor time finds every relay late, and to call elsewhere only adds to its work. So
 * each wait for a relay is made longer by that much. Thread-safe.
 */
final class PauseDetector {
  /** A timer needs the processor once, and a call needs it several times. */
  private static final int TICKS_SUMMED = 8;

  private record Ticks(long lateNs, long nextDueNs, boolean running) {}

  private final Host host;
  private volatile Ticks ticks = new Ticks(0, 0, false);

  PauseDetector(Host host) {
    this.host = host;
  }

  /** Sets the next timer of the one chain that is measured. */
  void schedule(Duration delay, Runnable action) {
    ticks = new Ticks(ticks.lateNs, host.nowNs() + delay.toNanos(), true);
    host.scheduleSurely(
        delay,
        () -> {
          ticks = new Ticks(ownDelayNs() - ticks.lateNs / TICKS_SUMMED, 0, false);
          action.run();
        });
  }

  /** Returns the lateness of the last few timers in all, with that of one that is overdue now. */
  long ownDelayNs() {
    Ticks last = ticks;
    return last.lateNs + (last.running ? Math.max(0, host.nowNs() - last.nextDueNs) : 0);
  }
}
