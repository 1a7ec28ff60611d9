package dev.varve.transactor.pipeline;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What came with a request from its peer.
 *
 * @param leftNs how much longer its peer may send it again, or 0 if that is not known
 * @param tokenHash that of the token which its client showed
 * @param adminCheck fails unless the admin's token with which it came is good. That takes a call to
 *     the log group, so it is made only for a request that needs the role
 */
record Sending(
    long leftNs, @Nullable String tokenHash, @Nullable Supplier<CompletableFuture<?>> adminCheck) {
  /** That of an import's transactions. */
  static final Sending PLAIN = new Sending(0, null, null);
}
