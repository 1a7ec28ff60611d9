package dev.varve.transactor;

import dev.varve.tx.protocol.TxProtocol;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What came with a request from its peer.
 *
 * @param isOnlyOffer whether it has all its sender's rights, so that any verdict binds every copy
 * @param tokenHash that of the token which its client showed
 * @param adminCheck fails unless the admin's token with which it came is good. That takes a call to
 *     the log group, so it is made only for a request that needs the role
 */
record Sending(
    TxProtocol.Call call,
    boolean isOnlyOffer,
    @Nullable String tokenHash,
    @Nullable Supplier<CompletableFuture<?>> adminCheck) {
  /** That of an import's transactions. */
  static final Sending PLAIN = new Sending(TxProtocol.Call.UNKNOWN, true, null, null);
}
