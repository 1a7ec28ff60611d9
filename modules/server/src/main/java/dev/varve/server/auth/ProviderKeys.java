package dev.varve.server.auth;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of what a provider publishes. Tokens are checked on network threads, so it never
 * blocks: it fetches in the background. Thread-safe.
 */
final class ProviderKeys {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderKeys.class);
  private static final Duration REFRESH = Duration.ofMinutes(5);
  private static final Duration LONGEST_OUTAGE = Duration.ofHours(24);

  /** However many tokens name unknown keys, the provider is asked no more often than this. */
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(5);

  private final String issuer;
  private final InstantSource clock;
  private @Nullable Discovery published;
  private Instant fetchedAt = Instant.EPOCH;
  private Instant triedAt = Instant.EPOCH;
  private boolean fetching;
  private @Nullable String failure;

  ProviderKeys(String issuer, InstantSource clock) {
    this.issuer = issuer;
    this.clock = clock;
  }

  synchronized @Nullable Discovery published() {
    return hasPassed(LONGEST_OUTAGE, fetchedAt) ? null : published;
  }

  synchronized void keepFresh() {
    if (hasPassed(REFRESH, fetchedAt)) {
      startFetch();
    }
  }

  /** Returns the keys that may have signed a token, or throws if the provider must be asked. */
  synchronized List<JWK> select(JWKSelector selector) {
    Discovery known = published();
    List<JWK> keys = known == null ? List.of() : selector.select(known.keys());
    if (keys.isEmpty() && hasPassed(LEAST_PAUSE, fetchedAt)) {
      startFetch();
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this node lacks the token's key, and "
              + (failure == null ? "is asking " + issuer + " for it: try again" : failure));
    }
    return keys;
  }

  private void startFetch() {
    if (!fetching && hasPassed(LEAST_PAUSE, triedAt)) {
      fetching = true;
      Thread.ofVirtual().name("provider-keys").start(this::fetch);
    }
  }

  private void fetch() {
    Discovery found = null;
    String problem = null;
    try {
      found = Discovery.fetch(issuer);
    } catch (VarveException e) {
      problem = e.getMessage();
    } finally {
      finish(found, problem);
    }
  }

  private synchronized void finish(@Nullable Discovery found, @Nullable String problem) {
    if (problem != null && failure == null) {
      LOG.warn("Keeping any keys that this node has: {}", problem);
    }
    failure = problem;
    fetching = false;
    triedAt = clock.instant();
    if (found != null) {
      published = found;
      fetchedAt = triedAt;
    }
  }

  /** A clock that was set back must not put the next fetch off. */
  private boolean hasPassed(Duration time, Instant since) {
    return Duration.between(since, clock.instant()).abs().compareTo(time) >= 0;
  }
}
