package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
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
  /** How often a node reads its files. */
  private static final Duration RELOAD = Duration.ofMillis(250);

  /** A peer's lease, unless it is given another. */
  public static final Duration LEASE = Duration.ofMinutes(5);

  private static final Logger LOG = LoggerFactory.getLogger(AcceptedTokens.class);

  private record Copy(
      @Nullable AccessList shared, AccessList heard, AccessList own, TokenSource tokens) {}

  private final AccessWatch cluster;
  private final Duration lease;
  private final TokenFile initial;
  private final TokenFile revoked;
  private volatile Copy copy;

  /** What the files said last. Null if they cannot be read, since they may revoke any token. */
  private volatile @Nullable AccessList files;

  /** Accepts no token once the log group has been out of reach for the lease. */
  public AcceptedTokens(
      Host host, AccessWatch cluster, Duration lease, TokenFile initial, TokenFile revoked) {
    this.lease = lease;
    this.cluster = cluster;
    this.initial = initial;
    this.revoked = revoked;
    AccessList own = read();
    this.files = own;
    this.copy = combine(null, cluster.revocations(), own);
    // Tokens are checked on the network's threads, which must not wait for a disk.
    host.newLoop("token-files").every(RELOAD, this::reload);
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
    AccessList own = files;
    if (own == null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this node cannot read its files of tokens, so it cannot tell which have been revoked");
    }
    Copy current = copy;
    AccessList shared = cluster.list();
    AccessList heard = cluster.revocations();
    if (shared != current.shared() || heard != current.heard() || own != current.own()) {
      current = combine(shared, heard, own);
      copy = current;
    }
    return current.tokens().get();
  }

  /** Says why every token is refused just now, or returns null. */
  public @Nullable String trouble() {
    try {
      get();
      return null;
    } catch (VarveException e) {
      return e.getMessage();
    }
  }

  @Override
  public CompletableFuture<Unit> renewal() {
    return cluster.renewal(lease);
  }

  @Override
  public boolean isRevoked(String hash) {
    return cluster.isRevoked(hash) || copy.tokens().isRevoked(hash);
  }

  private void reload() {
    try {
      AccessList own = read();
      if (!own.equals(files)) {
        files = own;
      }
    } catch (RuntimeException e) {
      if (files != null) {
        LOG.error("Refusing every token: {}", e.getMessage());
      }
      files = null;
    }
  }

  private AccessList read() {
    return new AccessList(
        cluster.list() == null ? initial.read() : List.of(), revoked.read(), List.of());
  }

  private static Copy combine(@Nullable AccessList shared, AccessList heard, AccessList own) {
    AccessList all = shared == null ? own : shared.merge(own.withTokens(_ -> false));
    try {
      return new Copy(shared, heard, own, TokenSource.of(all.merge(heard)));
    } catch (RuntimeException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "this node cannot read a line of the access list", e);
    }
  }
}
