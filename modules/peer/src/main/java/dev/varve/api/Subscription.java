package dev.varve.api;

import java.util.concurrent.CompletableFuture;

/** A running {@link Connection#subscribe}. */
public interface Subscription extends AutoCloseable {
  /** Completes with the last transaction delivered once closed, or fails with what stopped it. */
  CompletableFuture<Long> ended();

  /**
   * Ends it, so that the listener is not called again. From another thread, it waits up to 5 s for
   * a call that has begun. To outwait a slower listener, use {@link #ended}.
   */
  @Override
  void close();
}
