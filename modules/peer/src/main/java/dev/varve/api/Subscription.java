package dev.varve.api;

import java.util.concurrent.CompletableFuture;

/** A running {@link Connection#subscribe}. */
public interface Subscription extends AutoCloseable {
  /** Completes with the last transaction delivered once closed, or fails with what stopped it. */
  CompletableFuture<Long> ended();

  @Override
  void close();
}
