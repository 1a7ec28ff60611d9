package dev.varve.server.auth;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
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

  private static final int MOST_UNKNOWN = 1024;

  private final String issuer;
  private final InstantSource clock;
  private @Nullable Discovery published;
  private Instant fetchedAt = Instant.EPOCH;
  private Instant triedAt = Instant.EPOCH;
  private boolean fetching;

  /** How many fetches have begun, and which of them last succeeded. */
  private long begun;

  private long succeeded;

  /** For the hash of each name that no key fitted, how many fetches had begun when it was met. */
  private final LinkedHashMap<Hash, Long> unknown = new LinkedHashMap<>();

  private @Nullable String failure;

  ProviderKeys(String issuer, InstantSource clock) {
    this.issuer = issuer;
    this.clock = clock;
  }

  synchronized @Nullable Discovery published() {
    return hasPassed(LONGEST_OUTAGE, fetchedAt) ? null : published;
  }

  synchronized boolean haveNoNames() {
    return published != null
        && published.keys().getKeys().stream().allMatch(key -> key.getKeyID() == null);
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
    if (known == null) {
      throw asking();
    }
    if (keys.isEmpty()) {
      requireAskedAbout(selector.getMatcher().toString());
    }
    return keys;
  }

  /**
   * Throws unless a fetch has succeeded that began after this was first called with a name. An
   * earlier one, however recent, may have come before the provider made the key.
   */
  synchronized void requireAskedAbout(String name) {
    long met = unknown.computeIfAbsent(Hash.of(name.getBytes(StandardCharsets.UTF_8)), _ -> begun);
    if (unknown.size() > MOST_UNKNOWN) {
      unknown.pollFirstEntry();
    }
    if (succeeded <= met) {
      throw asking();
    }
    startFetch();
  }

  private VarveException asking() {
    startFetch();
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "this node lacks the token's key, and "
            + (failure == null ? "is asking " + issuer + " for it: try again" : failure));
  }

  synchronized void startFetch() {
    if (!fetching && hasPassed(LEAST_PAUSE, triedAt)) {
      fetching = true;
      begun++;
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
      succeeded = begun;
      fetchedAt = triedAt;
    }
  }

  /** A clock that was set back must not put the next fetch off. */
  private boolean hasPassed(Duration time, Instant since) {
    return Duration.between(since, clock.instant()).abs().compareTo(time) >= 0;
  }
}
