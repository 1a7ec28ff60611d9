package dev.varve.storage;

import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/** The replicated log, as transactors and indexers use it. Storage does the fencing. */
public interface LogStore extends LogTail {
  /**
   * Becomes the only writer: raises the epoch, then recovers the tail, then commits it.
   *
   * <p>The lease only decides when to try. Unless forced, this fails with {@code UNAVAILABLE}, and
   * disturbs nobody, while storage has lately heard from another writer.
   */
  CompletableFuture<LogWriter> acquire(String writer, boolean force);

  /** Lets storage drop the transactions up to t, which the sealed log now holds. */
  CompletableFuture<Unit> trim(long t);
}
