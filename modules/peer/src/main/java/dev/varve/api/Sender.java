package dev.varve.api;

import dev.varve.model.Viewer;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a transaction comes from, for a process that passes on the requests of others.
 *
 * @param client whom this process authenticated, recorded as part of the author
 * @param adminToken the secret of a token with the admin role, to change existing attributes
 * @param database the one that the request's ids and numbers come from. Without it, that in the
 *     connection's settings counts
 * @param age how long ago the client may have sent it. If its key was refused since, it fails as
 *     {@code UNAVAILABLE}. Beside an attempt it only tells whether an admin's token had expired by
 *     then
 * @param attempt the client's count, if the request came by a way that may deliver it late or
 *     twice. Once its key has been refused, only a higher attempt commits
 * @param tokenHash the SHA-256 in hex of the client's token, which saves nothing once the cluster
 *     has revoked it. It counts only beside an attempt
 * @param viewer whose rights the transaction has, if not all. See {@link Connection#as}
 */
public record Sender(
    @Nullable String client,
    @Nullable String adminToken,
    @Nullable UUID database,
    Duration age,
    @Nullable Long attempt,
    @Nullable String tokenHash,
    @Nullable Viewer viewer) {
  /** This process itself. */
  public static final Sender SELF = new Sender(null, null, null, Duration.ZERO);

  /** Makes one whose every call is meant. */
  public Sender(
      @Nullable String client, @Nullable String adminToken, @Nullable UUID database, Duration age) {
    this(client, adminToken, database, age, null);
  }

  /** Makes one whose client showed no token. */
  public Sender(
      @Nullable String client,
      @Nullable String adminToken,
      @Nullable UUID database,
      Duration age,
      @Nullable Long attempt) {
    this(client, adminToken, database, age, attempt, null);
  }

  /** Makes one to whom no policy applies. */
  public Sender(
      @Nullable String client,
      @Nullable String adminToken,
      @Nullable UUID database,
      Duration age,
      @Nullable Long attempt,
      @Nullable String tokenHash) {
    this(client, adminToken, database, age, attempt, tokenHash, null);
  }

  public Sender withViewer(Viewer other) {
    return new Sender(other.name(), adminToken, database, age, attempt, tokenHash, other);
  }

  @Override
  public String toString() {
    return client == null ? "this process" : client;
  }
}
