package dev.varve.quorum.member;

import dev.varve.quorum.protocol.Protocol.Claim;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One member's opinion of whether there is a writer. It decides only when a standby may try. A
 * member that was not listening, because it was down or paused, gives the writer a whole new term.
 */
final class Lease {
  private final long termNs;
  private @Nullable Claim holder;
  private @Nullable Claim released;
  private long expiresNs;
  private long awakeNs;
  private long renewedNs;

  Lease(Duration term, long nowNs) {
    this.termNs = term.toNanos();
    this.expiresNs = nowNs + termNs;
    this.awakeNs = nowNs;
  }

  void renew(Claim claim, long nowNs) {
    if (!claim.equals(released)) {
      holder = claim;
      renewedNs = nowNs;
      expiresNs = nowNs + termNs;
    }
  }

  void release(Claim claim, long nowNs) {
    released = claim;
    if (claim.equals(holder)) {
      holder = null;
      expiresNs = nowNs;
    }
  }

  /** Leaves the writer a third of the term since it last renewed. */
  void shorten(String writer, long nowNs) {
    if (writer.equals(writer(nowNs))) {
      expiresNs = renewedNs + termNs / 3;
    }
  }

  /** Ends the writer's lease, and lets it renew no more in this epoch. */
  void revoke(String writer, long nowNs) {
    if (holder != null && holder.writer().equals(writer)) {
      release(holder, nowNs);
    }
  }

  void tick(long nowNs) {
    if (nowNs - awakeNs > termNs / 2 && expiresNs - awakeNs > 0) {
      renewedNs = nowNs;
      expiresNs = nowNs + termNs;
    }
    awakeNs = nowNs;
  }

  /** Returns the writer's name, which is empty if unknown, or null if the lease is free. */
  @Nullable String writer(long nowNs) {
    tick(nowNs);
    if (nowNs - expiresNs >= 0) {
      return null;
    }
    return holder == null ? "" : holder.writer();
  }
}
