package dev.varve.transactor.pipeline;

import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Pauses;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says, for each second in which requests were answered slowly, where the slowest spent its time
 * and whether the whole process stood still meanwhile. Thread-safe.
 */
public final class SlowAnswers implements AutoCloseable {
  private static final long SLOW_NS = Duration.ofMillis(200).toNanos();
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int TICKS_PER_REPORT = 20;

  /** The time that one request spent in each stage. */
  private record Stages(long queuedNs, long preparedNs, long serialNs, long loggedNs) {
    long totalNs() {
      return queuedNs + preparedNs + serialNs + loggedNs;
    }
  }

  private final Host host;
  private final Supplier<String> background;
  private final Consumer<String> report;
  private final Loop loop;

  // Guarded by this.
  private @Nullable Stages slowest;
  private int count;

  // Owned by the loop.
  private long tickedNs;
  private long ticks;
  private long stillNs;
  private Pauses pauses;

  /** Takes what says which other work the transactor has in hand. */
  public SlowAnswers(Host host, Supplier<String> background, Consumer<String> report) {
    this.host = host;
    this.background = background;
    this.report = report;
    this.tickedNs = host.nowNs();
    this.pauses = host.pauses();
    this.loop = host.newLoop("slow-answers");
    loop.every(TICK, this::tick);
  }

  /** Notes that an attempt has just been answered. The last stage that it reached has the rest. */
  void answered(Attempt attempt, long arrivedNs) {
    long nowNs = host.nowNs();
    if (nowNs - arrivedNs < SLOW_NS) {
      return;
    }
    long preparedNs = attempt.preparedNs.orElse(nowNs);
    long startedNs = attempt.startedNs.orElse(preparedNs);
    long judgedNs = attempt.judgedNs.orElse(nowNs);
    Stages stages =
        new Stages(
            startedNs - arrivedNs, preparedNs - startedNs, judgedNs - preparedNs, nowNs - judgedNs);
    synchronized (this) {
      count++;
      if (slowest == null || stages.totalNs() > slowest.totalNs()) {
        slowest = stages;
      }
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private void tick() {
    long nowNs = host.nowNs();
    stillNs = Math.max(stillNs, nowNs - tickedNs - TICK.toNanos());
    tickedNs = nowNs;
    if (++ticks % TICKS_PER_REPORT != 0) {
      return;
    }
    Stages worst;
    int slow;
    synchronized (this) {
      worst = slowest;
      slow = count;
      slowest = null;
      count = 0;
    }
    Pauses now = host.pauses();
    if (worst != null) {
      report.accept(
          ("%s answered %d requests slowly. The slowest took %d ms: %d queued, %d being prepared, %d"
                  + " for the serial stage and %d for the log. A timer was up to %d ms late, and the"
                  + " collector paused it for %d ms%s")
              .formatted(
                  host.name(),
                  slow,
                  ms(worst.totalNs()),
                  ms(worst.queuedNs),
                  ms(worst.preparedNs),
                  ms(worst.serialNs),
                  ms(worst.loggedNs),
                  ms(stillNs),
                  now.totalMs() - pauses.totalMs(),
                  background.get()));
    }
    pauses = now;
    stillNs = 0;
  }

  private static long ms(long ns) {
    return ns / 1_000_000;
  }
}
