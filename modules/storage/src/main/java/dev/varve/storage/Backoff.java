package dev.varve.storage;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The pauses between the tries of one read of a relay or of storage. They double, so a refused read
 * soon costs its server almost nothing.
 */
public final class Backoff {
  /** Longer than a relay waits for storage, so that its own account of a failure comes first. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FIRST_PAUSE = Duration.ofMillis(4);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  private final Host host;
  private final long deadlineNs;
  private long pauseNs = FIRST_PAUSE.toNanos();

  public Backoff(Host host) {
    this.host = host;
    deadlineNs = host.nowNs() + READ_TIMEOUT.toNanos();
  }

  /** Returns a reader that tries again whatever storage refuses as overload. */
  public static SegmentReader around(Host host, SegmentReader storage) {
    return new SegmentReader() {
      @Override
      public CompletableFuture<List<BlockRequest.Reply>> read(
          List<BlockRequest> requests, Priority priority) {
        return new Backoff(host).retry(() -> storage.read(requests, priority));
      }

      @Override
      public CompletableFuture<List<BlockRequest.Reply>> read(
          List<BlockRequest> requests, Priority priority, ReplyFilter filter) {
        return new Backoff(host).retry(() -> storage.read(requests, priority, filter));
      }
    };
  }

  /** Returns how much of the read's time is left. */
  public Duration left() {
    return Duration.ofNanos(deadlineNs - host.nowNs());
  }

  /** Completes when the next try is due, or fails with this failure if no time is left. */
  public CompletableFuture<Unit> after(VarveException failure) {
    Duration pause = Duration.ofNanos(pauseNs + host.random().nextLong(pauseNs));
    pauseNs = Math.min(2 * pauseNs, LONGEST_PAUSE.toNanos());
    // The last try needs time for its reply too.
    return pause.plus(LONGEST_PAUSE).compareTo(left()) < 0
        ? host.delay(pause)
        : CompletableFuture.failedFuture(failure);
  }

  private <R> CompletableFuture<R> retry(Supplier<CompletableFuture<R>> read) {
    return read.get()
        .exceptionallyCompose(thrown -> {
          VarveException failure = VarveException.from(thrown);
          return failure.code() == ErrorCode.OVERLOADED
              ? after(failure).thenCompose(unused -> retry(read))
              : CompletableFuture.failedFuture(failure);
        });
  }
}
