package dev.varve.runtime.flow;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Shares a rate of bytes between callers, first come, first served. Thread-safe. */
public final class Pace {
  private final Host host;
  private final long bytesPerSecond;
  private long freeAtNs;

  public Pace(Host host, long bytesPerSecond) {
    this.host = host;
    this.bytesPerSecond = bytesPerSecond;
    freeAtNs = host.nowNs();
  }

  /** Counts some bytes, and completes once the rate has allowed for all those before them. */
  public CompletableFuture<Unit> turn(long bytes) {
    long waitNs = reserve(bytes);
    return waitNs > 0 ? host.delay(Duration.ofNanos(waitNs)) : Unit.done();
  }

  private synchronized long reserve(long bytes) {
    long nowNs = host.nowNs();
    long waitNs = Math.max(0, freeAtNs - nowNs);
    freeAtNs = nowNs + waitNs + bytes * 1_000_000_000L / bytesPerSecond;
    return waitNs;
  }
}
