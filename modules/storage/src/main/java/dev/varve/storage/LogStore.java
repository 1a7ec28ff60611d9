package dev.varve.storage;

import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/** The replicated log, as transactors and indexers use it. Storage does the fencing. */
public interface LogStore extends LogTail {
  /** What a standby holds against the writer. */
  enum Suspicion {
    /** It refuses connections. Its lease is cut short, unless it is heard from again. */
    GONE,
    /** Peers cannot reach it. Its lease ends. */
    UNREACHABLE,
    /** Its clock is far behind the caller's. Its lease ends, if the caller's clock is right. */
    SLOW_CLOCK
  }

  /**
   * Becomes the only writer: raises the epoch, then recovers the tail, then commits it.
   *
   * <p>The lease only decides when to try. Unless forced, this fails with {@code UNAVAILABLE}, and
   * disturbs nobody, while storage has lately heard from another writer.
   */
  CompletableFuture<LogWriter> acquire(String writer, boolean force);

  /**
   * Asks storage to let a standby in sooner, if this writer holds the lease. The writer goes on
   * until one does. It is only advice, which may be lost or ignored.
   */
  default void suspect(String writer, Suspicion suspicion) {}

  /** Lets storage drop the transactions up to t, which the sealed log now holds. */
  CompletableFuture<Unit> trim(long t);
}
