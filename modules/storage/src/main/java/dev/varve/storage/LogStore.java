package dev.varve.storage;

import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
   * What storage knows of the writer.
   *
   * @param holder who has the lease, or null if it is free. Empty if it is kept for a writer that
   *     has not been heard from yet
   * @param t the last transaction that is known to have committed
   */
  record Tenure(@Nullable String holder, long t) {}

  /** Asks who has the lease, and disturbs nobody. Fails if too few members answer. */
  default CompletableFuture<Tenure> tenure() {
    return CompletableFuture.completedFuture(new Tenure(null, 0));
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
