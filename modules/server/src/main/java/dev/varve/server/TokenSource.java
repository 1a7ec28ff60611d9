package dev.varve.server;

import dev.varve.runtime.Unit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a server learns which tokens to accept. Thread-safe. */
public interface TokenSource {
  /** Returns those that are accepted now, as the same list until they may have changed. */
  List<TokenFile.Token> get();

  /**
   * Completes once they are as new as the facts that the node has now. It fails within seconds if
   * they cannot be.
   */
  default CompletableFuture<Unit> vouch() {
    return Unit.done();
  }
}
