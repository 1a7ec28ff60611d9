package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whoever showed a valid token.
 *
 * @param name the token's, or that of a {@link Person}
 * @param adminSecret the token itself, if it has the admin role, for other nodes to check
 * @param tokenHash the hashes in hex, between commas, any of whose revocation shuts the caller out
 * @param standing throws if the token has been revoked since
 */
public record Caller(
    String name,
    Access access,
    List<String> groups,
    @Nullable Instant expires,
    @Nullable String adminSecret,
    String tokenHash,
    Runnable standing) {
  public Viewer viewer() {
    return new Viewer(name, groups, access == Access.ADMIN);
  }

  /** Returns the refusal of a call that needs a higher role. */
  public VarveException lacks(Access needed) {
    return new VarveException(
        ErrorCode.FORBIDDEN,
        "the token %s has the role %s, and this call needs %s"
            .formatted(name, access.label(), needed.label()));
  }

  @Override
  public String toString() {
    return name;
  }
}
