package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import java.util.Arrays;

/**
 * Times how long a commit takes to become visible. Every driver waits for the same transactions,
 * about one a second, so the report can take the slowest peer for each. It only looks now and then,
 * since a read that waited for them would make its peer ask for the feed without a pause.
 *
 * <p>A wait starts at the transaction's instant, which the writer gives it before it is saved. That
 * is on another machine's clock. But none of this driver's own writes is dated before it was sent,
 * which bounds how far the clocks are apart, and the wait is corrected by that bound. So it is too
 * long by about a one-way trip. A driver that does not write has to trust its clock.
 */
final class Visibility {
  private static final long LOOK_NS = Plan.SECOND_NS / 400;
  private static final long EARLY_NS = Plan.SECOND_NS / 100;
  private static final int RECENT_COMMITS = 64;

  private final Seat seat;

  /** How far at least this driver's clock was ahead of the writer's. */
  private final long[] aheadNs = new long[RECENT_COMMITS];

  private long commits;

  Visibility(Seat seat) {
    this.seat = seat;
  }

  /** Takes a write that was acknowledged at its first sending. */
  synchronized void committed(long sentNs, long instantMicros) {
    aheadNs[(int) (commits++ % RECENT_COMMITS)] = sentNs - sinceStartNs(instantMicros);
  }

  void run() {
    if (!(seat.target() instanceof EmbeddedTarget(Connection connection))) {
      return;
    }
    long stride = Math.max(1, (long) seat.plan().stages().getFirst().writesPerSecond());
    long t = (seat.target().knownT() / stride + 1) * stride;
    while (seat.clock().nowNs() < seat.clock().atMost(seat.plan().endNs())) {
      long lacking = t - seat.target().knownT();
      long seenNs = seat.clock().nowNs();
      if (lacking > 0) {
        double rate = seat.plan().stageAt(seenNs).writesPerSecond();
        long dueInNs = (long) (lacking * Plan.SECOND_NS / Math.max(1, rate));
        long restNs = Math.clamp(dueInNs / 2 - EARLY_NS, LOOK_NS, Plan.SECOND_NS / 4);
        seat.clock().reach(seenNs + restNs);
        continue;
      }
      try {
        long datedNs = sinceStartNs(EmbeddedTarget.microsOf(connection.db(), t));
        seat.tally().visible(t, datedNs, seenNs - aheadNs());
        t += stride;
      } catch (VarveException e) {
        if (!Tally.isPassing(e)) {
          throw e;
        }
      }
    }
  }

  private synchronized long aheadNs() {
    return Arrays.stream(aheadNs, 0, (int) Math.min(commits, RECENT_COMMITS)).max().orElse(0);
  }

  private long sinceStartNs(long micros) {
    return (micros - seat.plan().startMicros()) * 1000;
  }
}
