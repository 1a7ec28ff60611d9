package dev.varve.server.auth;

import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Where a server learns which tokens to accept. Thread-safe. */
public interface TokenSource {
  /** Returns those that are accepted now, as the same list until they may have changed. */
  List<Token> get();

  /** Takes a hash in hex. The answer is at least as new as the last list that was returned. */
  boolean isRevoked(String hash);

  /**
   * Completes, within a moment, when it is worth calling {@link #get}. It is nearly always done.
   */
  default CompletableFuture<Unit> renewal() {
    return Unit.done();
  }

  /** Returns one that never changes. */
  static TokenSource of(AccessList list) {
    record Fixed(List<Token> tokens, Set<String> revoked) implements TokenSource {
      @Override
      public List<Token> get() {
        return tokens;
      }

      @Override
      public boolean isRevoked(String hash) {
        return revoked.contains(hash);
      }
    }
    return new Fixed(Token.parseAll(list.tokens()), list.revokedHashes());
  }
}
