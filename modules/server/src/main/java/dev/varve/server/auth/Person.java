package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.access.AccessWatch;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whoever a {@link Provider} vouches for. The access list mentions them only once they are revoked.
 *
 * <p>A revocation is never forgotten. To let them back in, the list gains a line that outweighs it
 * for newer tokens, and which can be revoked in its turn.
 *
 * @param name the provider's name, a colon and the subject. No token's name has a colon
 */
public record Person(String name) {
  private static final String SINCE = "since";

  /** No more than a revocation takes, so a token from before one never looks later. */
  private static final Duration MOST_LEAD = AccessWatch.TAKES_HOLD;

  static Person of(Provider provider, String subject) {
    return new Person(provider.name() + ":" + subject);
  }

  /** Tells whether a name is a person's. */
  public static boolean isNamed(String name) {
    return name.indexOf(':') >= 0;
  }

  public String provider() {
    return name.substring(0, name.indexOf(':'));
  }

  /** Returns the line to put among the revoked tokens. */
  public Token revocation() {
    return new Token(name, Map.of(), Access.READ, Token.hash("person\n" + name));
  }

  /** Returns the line that accepts the tokens which they are given from an instant on. */
  public Token readmission(Instant since) {
    return Token.withoutSecret(
        name, Map.of(SINCE, List.of(since.truncatedTo(ChronoUnit.SECONDS).toString())));
  }

  /** Returns the hash whose revocation would shut them out, or throws if they are shut out. */
  String requireAdmitted(TokenSource accepted, @Nullable Instant issued, Instant now) {
    String hash = revocation().hashInHex();
    if (!accepted.isRevoked(hash)) {
      return hash;
    }
    if (issued != null && issued.isAfter(now.plus(MOST_LEAD))) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED,
          "%s was once revoked, and this token's age cannot be told, since it is dated in the future"
              .formatted(name));
    }
    return accepted.get().stream()
        .filter(line -> line.name().equals(name))
        .filter(line ->
            issued != null
                && !issued.isBefore(Instant.parse(Objects.requireNonNull(line.option(SINCE)))))
        .map(Token::hashInHex)
        .findFirst()
        .orElseThrow(() ->
            new VarveException(
                ErrorCode.UNAUTHORIZED, "this sign-in of " + name + " has been revoked"));
  }
}
