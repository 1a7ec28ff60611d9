package dev.varve.tx.functions;

import java.util.concurrent.CompletableFuture;

/** Says that a plan was not applied, since its predicates are slow and its turn could not wait. */
public final class StillRunning extends RuntimeException {
  private final transient CompletableFuture<?> end;

  StillRunning(CompletableFuture<?> end) {
    super(null, null, false, false);
    this.end = end;
  }

  /** Completes as they do, and fails once they have overrun. */
  public CompletableFuture<?> end() {
    return end;
  }
}
