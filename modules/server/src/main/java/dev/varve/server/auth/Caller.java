package dev.varve.server.auth;

import org.jspecify.annotations.Nullable;

/**
 * Whoever showed a valid token.
 *
 * @param adminSecret the token itself, if it has the admin role, for other nodes to check
 * @param tokenHash the token's hash in hex
 * @param standing throws if the token would be refused now
 */
public record Caller(
    String name, @Nullable String adminSecret, String tokenHash, Runnable standing) {
  @Override
  public String toString() {
    return name;
  }
}
