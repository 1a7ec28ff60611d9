package dev.varve.storage.access;

import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a transactor or a relay has to do with peers' tokens. Thread-safe. */
public interface RevokedTokens {
  /** Those of a cluster that has no tokens. */
  RevokedTokens NONE = unused -> false;

  /** Takes a token's hash in hex, or several between commas, of which any may be revoked. */
  boolean isRevoked(String hashes);

  /**
   * Tells whether a list gives a token the admin role. Throws unavailable if it cannot tell yet.
   *
   * @param age how long ago its call began, which is when it must not yet have expired
   */
  default boolean isAdmin(AccessList list, String secret, Duration age) {
    return list.isAdminToken(secret);
  }

  /** Tells whether no peer of a release without rights accepts a token any more. */
  default boolean shutsOutOldPeers() {
    return true;
  }

  /** Tells whether the log group has been heard so lately that no operator can know of more. */
  default boolean isRecent() {
    return true;
  }

  /** Asks the log group now. It completes within seconds, and never fails. */
  default CompletableFuture<Unit> refresh() {
    return Unit.done();
  }

  /**
   * Has this node confirm a change only once whatever it let through before has taken effect.
   *
   * @param settled completes when that is so of all until it was called
   */
  default void confirmAfter(Supplier<CompletableFuture<?>> settled) {}
}
