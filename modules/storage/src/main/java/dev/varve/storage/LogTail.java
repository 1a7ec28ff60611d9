package dev.varve.storage;

import dev.varve.model.Batch;
import java.util.concurrent.CompletableFuture;

/** The committed end of the log, which has not been sealed into segments and trimmed yet. */
public interface LogTail {
  /**
   * Reads committed transactions after t from any one copy, which may lag. Needs no writer and no
   * quorum.
   *
   * @param maxBytes a soft limit: one transaction is returned whatever its size
   * @return a batch that follows {@code afterT}. If no copy that answered has more, a watermark at
   *     the furthest position seen, which may lie before {@code afterT}. Fails with {@code GONE} if
   *     the next transaction has been trimmed
   */
  CompletableFuture<Batch> read(long afterT, int maxBytes);
}
