package dev.varve.server.auth;

import java.util.List;

/** Where a server learns which tokens to accept. Thread-safe. */
public interface TokenSource {
  /** Returns those that are accepted now, as the same list until they may have changed. */
  List<TokenFile.Token> get();
}
