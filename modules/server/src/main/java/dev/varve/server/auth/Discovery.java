package dev.varve.server.auth;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.net.URI;
import java.net.URLConnection;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an OpenID Connect provider publishes: its public keys, and where a browser signs in. */
public record Discovery(
    JWKSet keys, @Nullable URI authorizationEndpoint, @Nullable URI tokenEndpoint) {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final int TIMEOUT_MS = 5000;
  private static final int MAX_BYTES = 1 << 20;
  private static final String LOOPBACK = "localhost|127(\\.\\d+){3}|\\[::1]";

  /** Asks the provider. Blocks. */
  public static Discovery fetch(String issuer) {
    try {
      URI home = home(issuer);
      Map<String, Object> settings = get(home);
      if (!issuer.equals(settings.get("issuer"))) {
        throw VarveException.invalid(
            "the provider at %s gives its issuer as %s".formatted(issuer, settings.get("issuer")));
      }
      URI keys = endpoint(settings, "jwks_uri", home);
      if (keys == null) {
        throw VarveException.invalid(home + " has no jwks_uri");
      }
      return new Discovery(
          usableKeys(get(keys)),
          endpoint(settings, "authorization_endpoint", home),
          endpoint(settings, "token_endpoint", home));
    } catch (IOException | ParseException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "cannot fetch the keys of " + issuer + ": " + e, e);
    }
  }

  /** Returns the second that the provider's clock shows, or 1970 if it does not say. Blocks. */
  public static Instant clockOf(String issuer) {
    try {
      URLConnection call = home(issuer).toURL().openConnection();
      call.setConnectTimeout(TIMEOUT_MS);
      call.setReadTimeout(TIMEOUT_MS);
      call.getInputStream().close();
      return Instant.ofEpochMilli(call.getDate());
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "cannot ask " + issuer + " for the time: " + e, e);
    }
  }

  /**
   * Skips each key that cannot be read, as RFC 7517 asks in section 5. To refuse the whole set
   * would leave the keys that it withdraws in use.
   */
  private static JWKSet usableKeys(Map<String, Object> set) throws ParseException {
    List<Object> listed = JSONObjectUtils.getJSONArray(set, "keys");
    if (listed == null) {
      throw new ParseException("the set has no \"keys\"", 0);
    }
    List<JWK> usable = new ArrayList<>();
    for (Object key : listed) {
      try {
        usable.addAll(JWKSet.parse(Map.of("keys", Collections.singletonList(key))).getKeys());
      } catch (ParseException | RuntimeException e) {
        LOG.debug("Skipping a provider's key: {}", e.toString());
      }
    }
    return new JWKSet(usable);
  }

  private static URI home(String issuer) {
    URI home = URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    return requireSafe(home, home);
  }

  private static @Nullable URI endpoint(Map<String, Object> settings, String name, URI home)
      throws ParseException {
    URI url = JSONObjectUtils.getURI(settings, name);
    return url == null ? null : requireSafe(url, home);
  }

  private static URI requireSafe(URI url, URI home) {
    boolean isLocal = "http".equals(url.getScheme()) && isLoopback(url) && isLoopback(home);
    if (!isLocal && !("https".equals(url.getScheme()) && url.getHost() != null)) {
      throw VarveException.invalid(
          "a provider must use HTTPS unless it is on loopback, and " + url + " does not");
    }
    return url;
  }

  private static boolean isLoopback(URI url) {
    return url.getHost() != null && url.getHost().matches(LOOPBACK);
  }

  private static Map<String, Object> get(URI url) throws IOException, ParseException {
    return JSONObjectUtils.parse(
        new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_BYTES)
            .retrieveResource(url.toURL())
            .getContent());
  }
}
