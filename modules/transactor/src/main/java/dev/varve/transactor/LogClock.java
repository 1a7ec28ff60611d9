package dev.varve.transactor;

import dev.varve.model.Position;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The time by most log members' clocks, on which writers agree however wrong their own are.
 * Thread-safe.
 */
final class LogClock {
  private static final Duration ASK_EVERY = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private final Host host;
  private final Supplier<CompletableFuture<Long>> members;
  private final ClockReadings earlier;

  /** How far their time is ahead of this host's timer. */
  private volatile long leadMicros;

  /** The same for the latest time that they or the log have shown. */
  private final AtomicLong mostLeadMicros;

  private volatile long askedNs;
  private volatile CompletableFuture<?> answered = Unit.done();

  /**
   * Goes by this host's clock until the members have answered.
   *
   * @param end where the log is now
   */
  LogClock(
      Host host, Position end, Supplier<CompletableFuture<Long>> members, ClockReadings earlier) {
    this.earlier = earlier;
    this.host = host;
    this.members = members;
    this.leadMicros = host.wallMicros() - host.nowNs() / 1000;
    long settledMicros = end.live() ? Math.max(end.settledMicros(), 0) : 0;
    this.mostLeadMicros = new AtomicLong(settledMicros - host.nowNs() / 1000);
    ask();
  }

  /** Blocks briefly if it has not asked lately. */
  long micros() {
    if (host.nowNs() - askedNs > ASK_EVERY.toNanos()) {
      ask();
    }
    Duration left = PATIENCE.minusNanos(host.nowNs() - askedNs);
    if (!answered.isDone() && left.isPositive()) {
      host.awaitAtMost(left, answered);
    }
    return host.nowNs() / 1000 + leadMicros;
  }

  /** As {@link #micros}, but it does not follow clocks that go back. */
  long latestMicros() {
    return Math.max(micros(), host.nowNs() / 1000 + mostLeadMicros.get());
  }

  /** As {@link #micros}, but it does not follow clocks that have lately stepped forward. */
  long earliestMicros() {
    return Math.min(micros(), earlier.earliestMicros());
  }

  private void ask() {
    askedNs = host.nowNs();
    answered =
        members
            .get()
            .thenAccept(now -> {
              leadMicros = now - host.nowNs() / 1000;
              mostLeadMicros.accumulateAndGet(leadMicros, Math::max);
            });
  }
}
