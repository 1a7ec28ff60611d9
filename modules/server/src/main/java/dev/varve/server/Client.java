package dev.varve.server;

import org.jspecify.annotations.Nullable;

/**
 * Whoever showed a valid token.
 *
 * @param adminSecret the token itself, if it has the admin role, for other nodes to check
 */
record Client(String name, @Nullable String adminSecret) {
  @Override
  public String toString() {
    return name;
  }
}
