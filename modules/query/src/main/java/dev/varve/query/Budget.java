package dev.varve.query;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The time and memory that one query may still use. For one thread. */
final class Budget implements AutoCloseable {
  private static final int TICKS_PER_CHECK = 1024;
  private static final long GRANT_BYTES = 256 << 10;

  /** The memory that all of a peer's running queries share. */
  record Pool(long limitBytes, AtomicLong usedBytes) {}

  private final Host host;
  private final Pool pool;
  private final Duration timeout;
  private final long maxBytes;
  private final long startNs;
  private long usedBytes;
  private long grantedBytes;
  private long ticks;

  Budget(Host host, Pool pool, Duration timeout, long maxBytes) {
    this.host = host;
    this.pool = pool;
    this.timeout = timeout;
    this.maxBytes = maxBytes;
    this.startNs = host.nowNs();
  }

  /**
   * Counts a step of work. Now and then it lets other reads run, since nothing preempts a virtual
   * thread.
   */
  void tick() {
    work(1);
  }

  void work(long steps) {
    ticks += steps;
    if (ticks >= TICKS_PER_CHECK) {
      ticks = 0;
      if (!remaining().isPositive() || Thread.currentThread().isInterrupted()) {
        throw late();
      }
      host.giveWay();
    }
  }

  /** Accounts for memory that is kept, or given back if the number is negative. */
  void hold(long bytes) {
    usedBytes += bytes;
    if (usedBytes > maxBytes) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the query needs more than its "
              + maxBytes
              + " bytes of memory: narrow it, aggregate, or ask for a page with :limit");
    }
    if (usedBytes > grantedBytes + GRANT_BYTES) {
      long more = usedBytes - grantedBytes;
      grantedBytes += more;
      if (pool.usedBytes().addAndGet(more) > pool.limitBytes()) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "the queries running on this peer hold all of their "
                + pool.limitBytes()
                + " bytes of memory");
      }
    }
  }

  long maxBytes() {
    return maxBytes;
  }

  void await(CompletableFuture<Unit> fetch) {
    host.await(host.within(remaining(), fetch, this::late));
  }

  @Override
  public void close() {
    pool.usedBytes().addAndGet(-grantedBytes);
    grantedBytes = 0;
  }

  private Duration remaining() {
    return timeout.minusNanos(host.nowNs() - startNs);
  }

  private VarveException late() {
    return new VarveException(
        ErrorCode.TIMEOUT,
        "the query was stopped after "
            + Duration.ofNanos(host.nowNs() - startNs).toMillis()
            + " ms");
  }
}
