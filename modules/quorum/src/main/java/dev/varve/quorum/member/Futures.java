package dev.varve.quorum.member;

import dev.varve.model.VarveException;
import java.util.concurrent.CompletableFuture;

/** What {@link CompletableFuture} lacks. */
final class Futures {
  private Futures() {}

  /** Completes one future as another does. */
  static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
    from.thenAccept(to::complete)
        .exceptionally(failure -> {
          to.completeExceptionally(VarveException.from(failure));
          return null;
        });
  }
}
