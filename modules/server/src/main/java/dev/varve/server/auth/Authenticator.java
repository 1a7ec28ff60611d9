package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens against those that the node accepts at the moment. */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";

  private record Known(
      byte[] header, List<TokenFile.Token> among, TokenFile.Token token, Caller client) {}

  private final TokenSource accepted;

  public Authenticator(TokenSource accepted) {
    this.accepted = accepted;
  }

  public Visitor visitor() {
    return new Visitor();
  }

  /** One connection. It remembers its last token until the tokens change, to save a hash. */
  public final class Visitor {
    private @Nullable Known known;

    public boolean hasShownToken() {
      return known != null;
    }

    /** Returns the caller, or throws unauthorized or forbidden. */
    @SuppressWarnings("ReferenceEquality")
    public Caller admit(@Nullable String authorization, Access needed) {
      List<TokenFile.Token> tokens = accepted.get();
      byte[] given = String.valueOf(authorization).getBytes(StandardCharsets.ISO_8859_1);
      // A proxy may put many callers on one connection, so this comparison too must leak nothing.
      if (known == null
          || known.among() != tokens
          || !MessageDigest.isEqual(given, known.header())) {
        String secret = secret(authorization);
        TokenFile.Token token = find(secret, tokens);
        Runnable standing =
            () -> {
              List<TokenFile.Token> now = accepted.get();
              if (now != tokens) {
                var _ = find(secret, now);
              }
            };
        Caller client =
            new Caller(
                token.name(),
                token.access() == Access.ADMIN ? secret : null,
                HexFormat.of().formatHex(token.hash()),
                standing);
        known = new Known(given, tokens, token, client);
      }
      check(known.token(), needed);
      return known.client();
    }
  }

  private static String secret(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    return authorization.substring(SCHEME.length()).strip();
  }

  private static TokenFile.Token find(String secret, List<TokenFile.Token> tokens) {
    TokenFile.Token token = TokenFile.find(tokens, secret);
    if (token == null) {
      throw new VarveException(ErrorCode.UNAUTHORIZED, "the token is unknown or has been revoked");
    }
    return token;
  }

  private static void check(TokenFile.Token token, Access needed) {
    if (!token.access().includes(needed)) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "the token %s has the role %s, and this call needs %s"
              .formatted(token.name(), token.access().label(), needed.label()));
    }
  }
}
