package dev.varve.transactor.pipeline;

import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few attempts that change one family wait for their turns rehearsed. Thread-safe.
 *
 * <p>Each spoils the rehearsals of those behind it, whose turns then have to catch up with every
 * change since. So without this, a turn would cost more the longer the queue, and one busy family
 * could fill the serial stage.
 */
final class FamilyLines {
  private static final int AHEAD = 4;
  private static final int LEAST_BACKLOG = 16;

  private record Waiter(Attempt attempt, Runnable goOn) {}

  private static final class Line {
    final Deque<Waiter> waiting = new ArrayDeque<>(0);
    @Nullable Backlog backlog;
    int ahead;
    long bytes;
  }

  private final VarveException busy =
      VarveException.shed("too many writes are waiting to change the same entity");
  private final Map<Long, Line> lines = new HashMap<>();
  private final LongSupplier clockNs;
  private final long mostBytes;
  private volatile int fullLines;

  /** Takes how many bytes of requests may wait for one family. */
  FamilyLines(LongSupplier clockNs, long mostBytes) {
    this.clockNs = clockNs;
    this.mostBytes = mostBytes;
  }

  boolean isAnyFull() {
    return fullLines > 0;
  }

  synchronized boolean isFull(long family) {
    Line line = lines.get(family);
    return line != null && line.ahead == AHEAD;
  }

  /**
   * Tells whether an attempt may go on now. If not, it belongs to this until {@code goOn} runs,
   * which must not block. It may have got a refusal by then.
   */
  boolean enter(long family, Attempt attempt, Runnable goOn) {
    Line line;
    synchronized (this) {
      line = lines.computeIfAbsent(family, _ -> new Line());
      if (line.ahead == AHEAD) {
        if (queue(line, attempt, goOn)) {
          return false;
        }
        attempt.refusal = busy;
        return true;
      }
      count(line, 1);
    }
    attempt.judged.thenRun(() -> leave(family, line));
    return true;
  }

  private boolean queue(Line line, Attempt attempt, Runnable goOn) {
    long nowNs = clockNs.getAsLong();
    if (line.backlog == null) {
      line.backlog = new Backlog(LEAST_BACKLOG, () -> Backlog.SHORT_NS, nowNs);
    }
    attempt.waitedForFamily = true;
    if (line.bytes > mostBytes || !attempt.moveTo(line.backlog, nowNs)) {
      return false;
    }
    if (attempt.plan != null && !attempt.plan.wasSlow()) {
      // It is many times as large as the request, and would be out of date.
      attempt.plan = null;
    }
    attempt.queuedNs = nowNs;
    line.bytes += bytes(attempt);
    return line.waiting.add(new Waiter(attempt, goOn));
  }

  /** Hands a place to the first that still wants it. */
  private void leave(long family, Line line) {
    for (Waiter next = next(family, line); next != null; next = next(family, line)) {
      Attempt attempt = next.attempt;
      if (attempt.reply.isDone()) {
        continue;
      }
      if (!attempt.isAbandoned(clockNs.getAsLong())) {
        attempt.judged.thenRun(() -> leave(family, line));
        next.goOn.run();
        return;
      }
      attempt.refusal = busy;
      next.goOn.run();
    }
  }

  private synchronized @Nullable Waiter next(long family, Line line) {
    Waiter next = line.waiting.poll();
    if (next != null) {
      line.bytes -= bytes(next.attempt);
    } else if (count(line, -1) == 0) {
      lines.remove(family);
    }
    return next;
  }

  /** Returns how many places of a line are taken afterwards. */
  private synchronized int count(Line line, int more) {
    fullLines = fullLines - (line.ahead == AHEAD ? 1 : 0) + (line.ahead + more == AHEAD ? 1 : 0);
    return line.ahead += more;
  }

  private static long bytes(Attempt attempt) {
    return (long) attempt.request.body().length + Admission.OVERHEAD_BYTES;
  }
}
