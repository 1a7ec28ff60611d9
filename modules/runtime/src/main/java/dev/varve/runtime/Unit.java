package dev.varve.runtime;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** The result of something that has none, and a message with no content. */
public enum Unit {
  UNIT;

  /** Returns a future that has already succeeded. */
  public static CompletableFuture<Unit> done() {
    return CompletableFuture.completedFuture(UNIT);
  }

  /** Returns a future that completes when all of these have, and fails if any did. */
  public static CompletableFuture<Unit> all(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
        .thenApply(unused -> UNIT);
  }
}
