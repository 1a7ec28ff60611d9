package dev.varve.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a provider's JWT says, once it has been checked. */
record AccessToken(
    Provider provider,
    Token providerLine,
    Person person,
    List<String> groups,
    @Nullable Instant issued,
    Instant expires) {
  /** OpenID Connect allows 255 characters. */
  private static final String SUBJECT = "\\P{C}{1,255}";

  static boolean looksLikeOne(String secret) {
    return secret.indexOf('.') >= 0;
  }

  /** Takes the access list, and the keys of each issuer. */
  static AccessToken verify(
      String text, List<Token> lines, Function<String, ProviderKeys> keys, Instant now) {
    try {
      SignedJWT jwt = SignedJWT.parse(text);
      String issuer = jwt.getJWTClaimsSet().getIssuer();
      Token line = Provider.lineOf(lines, issuer);
      if (line == null) {
        throw refusal("no provider has the issuer " + Coercion.describe(issuer));
      }
      Provider provider = Provider.of(line);
      JWTClaimsSet claims = checked(jwt, provider, keys.apply(issuer), now);
      if (!(claims.getClaim("sub") instanceof String subject && subject.matches(SUBJECT))) {
        throw refusal("its subject must be 1 to 255 printable characters");
      }
      if (claims.getExpirationTime() == null) {
        throw refusal("it has no expiry");
      }
      return new AccessToken(
          provider,
          line,
          Person.of(provider, subject),
          groups(claims, provider.groupsClaim()),
          claims.getIssueTime() == null ? null : claims.getIssueTime().toInstant(),
          claims.getExpirationTime().toInstant());
    } catch (VarveException e) {
      throw e;
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      throw refusal(String.valueOf(e.getMessage()));
    }
  }

  private static JWTClaimsSet checked(
      SignedJWT jwt, Provider provider, ProviderKeys keys, Instant now)
      throws BadJOSEException, JOSEException {
    try {
      return processor(provider, keys, now).process(jwt, null);
    } catch (BadJWSException e) {
      // The provider may have replaced a key that has no name, or put a new one under the old name.
      keys.startFetch();
      if (jwt.getHeader().getKeyID() == null && keys.haveNoNames()) {
        keys.requireAskedAbout(jwt.getSignature().toString());
      }
      throw e;
    }
  }

  private static DefaultJWTProcessor<SecurityContext> processor(
      Provider provider, ProviderKeys keys, Instant now) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            JOSEObjectType.JWT,
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            provider.algorithms().stream().map(JWSAlgorithm::parse).collect(Collectors.toSet()),
            (selector, _) -> keys.select(selector)));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(provider.audience(), null, Set.of()) {
          @Override
          protected Date currentTime() {
            return Date.from(now);
          }
        });
    return processor;
  }

  private static List<String> groups(JWTClaimsSet claims, String name) {
    Object found = claims.getClaims();
    for (String step :
        name.startsWith("/") ? List.of(name.substring(1).split("/", -1)) : List.of(name)) {
      found = found instanceof Map<?, ?> map ? map.get(step) : null;
    }
    return switch (found) {
      case String group -> List.of(group);
      case List<?> groups ->
          groups.stream().filter(String.class::isInstance).map(String.class::cast).toList();
      case null, default -> List.of();
    };
  }

  private static VarveException refusal(String cause) {
    return new VarveException(ErrorCode.UNAUTHORIZED, "the token is refused: " + cause);
  }
}
