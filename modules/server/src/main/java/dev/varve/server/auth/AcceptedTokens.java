package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a node accepts: the cluster's, less any that its own files revoke. Its file of
 * tokens counts only while the cluster has no list, as after an upgrade. Thread-safe.
 */
public final class AcceptedTokens implements TokenSource {
  /** A node acts on a change to its files within this time. */
  public static final Duration RELOAD = Duration.ofMillis(250);

  /** A peer's lease, unless it is given another. */
  public static final Duration LEASE = Duration.ofMinutes(5);

  private static final Logger LOG = LoggerFactory.getLogger(AcceptedTokens.class);

  private record Copy(
      long readNs,
      @Nullable AccessList shared,
      AccessList heard,
      TokenSource tokens,
      boolean unreadable) {}

  private final AccessWatch cluster;
  private final Duration lease;
  private final TokenFile initial;
  private final TokenFile revoked;
  private volatile Copy copy;

  /** Accepts no token once the log group has been out of reach for the lease. */
  public AcceptedTokens(AccessWatch cluster, Duration lease, TokenFile initial, TokenFile revoked) {
    this.lease = lease;
    this.cluster = cluster;
    this.initial = initial;
    this.revoked = revoked;
    this.copy = new Copy(System.nanoTime(), null, cluster.revocations(), read(null), false);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public List<Token> get() {
    if (!cluster.answered().isDone()) {
      throw new VarveException(
          ErrorCode.NOT_READY,
          "this node is starting, and has not yet read the tokens from storage");
    }
    if (cluster.lacksSeal()) {
      throw new VarveException(
          ErrorCode.NOT_READY,
          "this node has yet to find an admin's signature on the tokens. If that lasts, run \"varve token sync\"");
    }
    if (Thread.currentThread().isVirtual()) {
      // A call's own thread may wait. The network's puts its work off instead.
      renewal().join();
    }
    if (cluster.age().compareTo(lease) > 0) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this peer has not reached a majority of the log group for over %d s, so it cannot tell which tokens have been revoked"
              .formatted(lease.toSeconds()));
    }
    Copy current = copy;
    AccessList shared = cluster.list();
    long nowNs = System.nanoTime();
    AccessList heard = cluster.revocations();
    if (shared != current.shared()
        || heard != current.heard()
        || nowNs - current.readNs() >= RELOAD.toNanos()) {
      try {
        current = new Copy(nowNs, shared, heard, read(shared), false);
      } catch (RuntimeException e) {
        // The unreadable version may be the one that revokes a token.
        LOG.error("Refusing every token: {}", e.getMessage());
        current = new Copy(nowNs, shared, heard, current.tokens(), true);
      }
      copy = current;
    }
    if (current.unreadable()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this node cannot read its files of tokens, so it cannot tell which have been revoked");
    }
    return current.tokens().get();
  }

  @Override
  public CompletableFuture<Unit> renewal() {
    return cluster.renewal(lease);
  }

  @Override
  public boolean isRevoked(String hash) {
    return cluster.isRevoked(hash) || copy.tokens().isRevoked(hash);
  }

  private TokenSource read(@Nullable AccessList shared) {
    AccessList own =
        new AccessList(shared == null ? initial.read() : List.of(), revoked.read(), List.of());
    return TokenSource.of(
        (shared == null ? AccessList.EMPTY : shared).merge(own).merge(cluster.revocations()));
  }
}
