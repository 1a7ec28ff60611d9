package dev.varve.server;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens against those that the node accepts at the moment. */
final class Gate {
  private static final String SCHEME = "Bearer ";

  private record Known(byte[] header, List<TokenFile.Token> among, TokenFile.Token token) {}

  private final Supplier<List<TokenFile.Token>> accepted;

  Gate(Supplier<List<TokenFile.Token>> accepted) {
    this.accepted = accepted;
  }

  Visitor visitor() {
    return new Visitor();
  }

  /** One connection. It remembers its last token until the tokens change, to save a hash. */
  final class Visitor {
    private @Nullable Known known;

    /** Returns the name of the caller's token, or throws unauthorized or forbidden. */
    @SuppressWarnings("ReferenceEquality")
    String admit(@Nullable String authorization, Access needed) {
      List<TokenFile.Token> tokens = accepted.get();
      byte[] given = String.valueOf(authorization).getBytes(StandardCharsets.ISO_8859_1);
      // A proxy may put many callers on one connection, so this comparison too must leak nothing.
      if (known == null
          || known.among() != tokens
          || !MessageDigest.isEqual(given, known.header())) {
        known = new Known(given, tokens, find(authorization, tokens));
      }
      return checked(known.token(), needed);
    }
  }

  private static TokenFile.Token find(
      @Nullable String authorization, List<TokenFile.Token> tokens) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    TokenFile.Token token =
        TokenFile.find(tokens, authorization.substring(SCHEME.length()).strip());
    if (token == null) {
      throw new VarveException(ErrorCode.UNAUTHORIZED, "the token is unknown or has been revoked");
    }
    return token;
  }

  private static String checked(TokenFile.Token token, Access needed) {
    if (!token.access().includes(needed)) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "the token %s has the role %s, and this call needs %s"
              .formatted(token.name(), token.access().label(), needed.label()));
    }
    return token.name();
  }
}
