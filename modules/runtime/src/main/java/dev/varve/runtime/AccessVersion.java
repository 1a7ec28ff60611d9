package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of the access list that a node has heard of, and the one that it holds.
 * Thread-safe.
 *
 * <p>The first spreads as a Lamport clock does: it goes with every reply, and ahead of the requests
 * of those who may send facts. So it reaches a node no later than any fact that was saved after
 * that version. A node that has a fact in hand, and then finds {@link #isHeld}, knows of every
 * revocation that came before the fact.
 */
public final class AccessVersion {
  /** Peers and relays send no facts in requests, so they cannot make a node wait for a version. */
  public static final Rpc<Long, Unit> TELL =
      Rpc.restricted(
          "access.version", Long.class, Unit.class, Role.TRANSACTOR, Role.INDEXER, Role.STORAGE);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Host host;
  private volatile long heard;

  /** A node that follows no list waits for none. */
  private long held = Long.MAX_VALUE;

  private Runnable fetch = () -> {};
  private volatile @Nullable CompletableFuture<Unit> awaited;

  private AccessVersion(Host host) {
    this.host = host;
  }

  public static AccessVersion of(Host host) {
    return host.shared(AccessVersion.class, () -> new AccessVersion(host));
  }

  /** Starts to demand the list. The action runs whenever it falls behind, and must not block. */
  public void require(Runnable whenBehind) {
    synchronized (this) {
      held = 0;
      fetch = whenBehind;
    }
    raise(0);
  }

  public long heard() {
    return heard;
  }

  public synchronized long held() {
    return held;
  }

  public void hear(long version) {
    if (version > heard) {
      raise(version);
    }
  }

  /** Notes that this node now refuses all that a version revokes. */
  public void hold(long version) {
    CompletableFuture<Unit> reached;
    synchronized (this) {
      held = Math.max(held, version);
      heard = Math.max(heard, version);
      reached = awaited;
      if (reached == null || held < heard) {
        return;
      }
      awaited = null;
    }
    reached.complete(Unit.UNIT);
  }

  /** Tells whether all that this node has received so far may be shown. */
  public boolean isHeld() {
    return awaited == null;
  }

  /** Completes once {@link #isHeld}, which may be never. It is shared, so do not complete it. */
  public CompletableFuture<Unit> whenHeld() {
    CompletableFuture<Unit> reached = awaited;
    return reached == null ? Unit.done() : reached;
  }

  /** Gives back some facts once they may be shown, or fails soon as unavailable. */
  public <T> CompletableFuture<T> release(T facts) {
    if (isHeld()) {
      return CompletableFuture.completedFuture(facts);
    }
    return host.within(
            PATIENCE,
            whenHeld(),
            () ->
                new VarveException(
                    ErrorCode.UNAVAILABLE,
                    host.name() + " knows that the access list has changed, and cannot get it"))
        .thenApply(unused -> facts);
  }

  private void raise(long version) {
    Runnable next = () -> {};
    synchronized (this) {
      long newest = Math.max(heard, version);
      if (newest > held && awaited == null) {
        awaited = new CompletableFuture<>();
        next = fetch;
      }
      // Last, since another thread that finds its version here goes straight on to isHeld.
      heard = newest;
    }
    next.run();
  }
}
