package dev.varve.index.root;

import dev.varve.index.run.Runs;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/** What storage holds of a database, for a reader. Needs no writer and no quorum. Thread-safe. */
public interface StoredDatabase {
  /** A root with its runs open. */
  record Opened(Root root, Runs runs) {}

  /**
   * Opens the newest root that can be found, never one older than before. Runs that were already
   * open cost nothing. Fails with {@code NOT_READY} if the database has not been created.
   */
  CompletableFuture<Opened> newest();

  /** As {@link #newest}, for the runs alone. */
  default CompletableFuture<Runs> newestRuns() {
    return newest().thenApply(Opened::runs);
  }

  /** Reads committed transactions as {@link dev.varve.storage.LogTail#read} does, sealed or not. */
  CompletableFuture<Batch> log(long afterT, int maxBytes);

  /** Completes once a node that {@link #log} would ask has answered, and fetches no transaction. */
  default CompletableFuture<Unit> probeLog(long afterT) {
    return logEnd().thenApply(unused -> Unit.UNIT);
  }

  /** Finds the furthest committed position that a copy knows of, and fetches no transaction. */
  default CompletableFuture<Position> logEnd() {
    return log(Long.MAX_VALUE, 0).thenApply(Batch::end);
  }
}
