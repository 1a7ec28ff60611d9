package dev.varve.server;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whoever showed a valid token.
 *
 * @param adminSecret the token itself, if it has the admin role, for other nodes to check
 * @param tokenHash the token's hash in hex
 * @param standing throws if the token would be refused now
 * @param vouch see {@link TokenSource#vouch}
 */
record Client(
    String name,
    @Nullable String adminSecret,
    String tokenHash,
    Runnable standing,
    Supplier<CompletableFuture<?>> vouch) {
  @Override
  public String toString() {
    return name;
  }
}
