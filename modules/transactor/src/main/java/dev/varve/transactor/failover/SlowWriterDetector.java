package dev.varve.transactor.failover;

import dev.varve.tx.protocol.TxProtocol.Shortfall;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from a term's answers whether the writer is behind its load: for several seconds on
 * end, many requests have waited, and each for long. Thread-safe.
 */
public final class SlowWriterDetector {
  private static final long SAMPLE_NS = Duration.ofSeconds(1).toNanos();
  private static final long WINDOW_NS = Duration.ofSeconds(5).toNanos();
  private static final long LATE_NS = Duration.ofMillis(250).toNanos();

  /** Fewer requests may each be slow for reasons of their own, on any writer. */
  private static final int LEAST_WAITING = 16;

  /** Unless so much is waiting for the log all the time, and it takes them slowly. */
  private static final long LEAST_WAITING_BYTES = 1 << 20;

  private static final long GOOD_BYTES_A_SECOND = 8 << 20;

  /** So many refusals take about as long as one commit. */
  private static final int REFUSALS_PER_ANSWER = 5;

  /** What the counters showed at some moment. */
  private record Totals(
      long atNs,
      long served,
      long turnedAway,
      long shed,
      long waitNs,
      long logWaitNs,
      long bytes,
      long logByteMs) {
    Totals minus(Totals earlier) {
      return new Totals(
          atNs - earlier.atNs,
          served - earlier.served,
          turnedAway - earlier.turnedAway,
          shed - earlier.shed,
          waitNs - earlier.waitNs,
          logWaitNs - earlier.logWaitNs,
          bytes - earlier.bytes,
          logByteMs - earlier.logByteMs);
    }

    boolean isCrowded() {
      long ms = TimeUnit.NANOSECONDS.toMillis(atNs);
      boolean logIsNarrow =
          logWaitNs >= atNs
              && logByteMs >= LEAST_WAITING_BYTES * ms
              && 1000 * bytes < GOOD_BYTES_A_SECOND * ms;
      return waitNs >= LEAST_WAITING * atNs || logIsNarrow || isShedding();
    }

    /** An overloaded writer's waits are short only because it refuses the rest. */
    boolean isLate() {
      return waitNs > served * (turnedAway > 0 ? LATE_NS / 2 : LATE_NS) || isShedding();
    }

    boolean waitsForLog() {
      return 2 * logWaitNs > waitNs && (turnedAway == 0 || logWaitNs > served * LATE_NS);
    }

    boolean isShedding() {
      return shed > served / 4;
    }
  }

  private final LongSupplier nowNs;
  private final LongAdder served = new LongAdder();
  private final LongAdder turnedAway = new LongAdder();
  private final LongAdder shed = new LongAdder();
  private final LongAdder waitNs = new LongAdder();
  private final LongAdder logWaitNs = new LongAdder();
  private final LongAdder bytes = new LongAdder();
  private final LongAdder logByteMs = new LongAdder();

  // Guarded by this.
  private final Deque<Totals> samples = new ArrayDeque<>();
  private Totals windowStart;
  private @Nullable Totals firstLate;
  private long lateNs;

  /** Only a load that it kept up with counts, since the rate at its limit varies by half. */
  private long bestRate;

  public SlowWriterDetector(LongSupplier nowNs) {
    this.nowNs = nowNs;
    this.windowStart = totals();
    this.lateNs = windowStart.atNs - WINDOW_NS;
    samples.add(windowStart);
  }

  /** Counts an answer, with how long it took in all and how much of that went on the log. */
  public void served(long tookNs, long forLogNs, int requestBytes) {
    served.increment();
    waitNs.add(tookNs);
    logWaitNs.add(forLogNs);
    bytes.add(requestBytes);
    logByteMs.add(requestBytes * TimeUnit.NANOSECONDS.toMillis(forLogNs));
  }

  /** Counts a request that was refused as it came. A flood of those would slow any writer. */
  public void turnedAway() {
    turnedAway.increment();
  }

  /** Counts a request that queued until its caller's time was up, unless that was very short. */
  public void expired(long waitedNs) {
    if (waitedNs > LATE_NS) {
      shed.increment();
    }
  }

  /** Call it often. While the writer is behind, about one call a second says how far. */
  public synchronized @Nullable Shortfall sample() {
    Totals now = totals();
    Totals latest = now.minus(samples.getLast());
    // A slow link answers in bursts, so a second with no answer shows nothing.
    if (latest.atNs < (latest.served + latest.shed == 0 ? WINDOW_NS : SAMPLE_NS)) {
      return null;
    }
    samples.add(now);
    while (now.atNs - samples.getFirst().atNs >= WINDOW_NS) {
      windowStart = samples.removeFirst();
    }
    Totals window = now.minus(windowStart);
    long work = window.served + window.turnedAway / REFUSALS_PER_ANSWER;
    long rate = work * SAMPLE_NS / Math.max(WINDOW_NS, window.atNs);
    if (!latest.isLate()) {
      bestRate = now.atNs - lateNs < WINDOW_NS ? bestRate : Math.max(bestRate, rate);
      firstLate = null;
      return null;
    }
    lateNs = now.atNs;
    firstLate = firstLate == null ? now : firstLate;
    return window.isCrowded() && now.atNs - firstLate.atNs >= WINDOW_NS
        ? new Shortfall(rate, Math.max(rate, bestRate), window.waitsForLog())
        : null;
  }

  private Totals totals() {
    return new Totals(
        nowNs.getAsLong(),
        served.sum(),
        turnedAway.sum(),
        shed.sum(),
        waitNs.sum(),
        logWaitNs.sum(),
        bytes.sum(),
        logByteMs.sum());
  }
}
