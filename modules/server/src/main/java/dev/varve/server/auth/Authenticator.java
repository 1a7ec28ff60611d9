package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens: Varve's own, and the JWTs of providers. It never blocks. Thread-safe. */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";

  private record Known(byte[] header, List<Token> among, Caller client) {}

  private final TokenSource accepted;
  private final InstantSource clock;
  private final Map<String, ProviderKeys> keysByIssuer = new ConcurrentHashMap<>();

  public Authenticator(TokenSource accepted, InstantSource clock) {
    this.accepted = accepted;
    this.clock = clock;
  }

  public Visitor visitor() {
    return new Visitor();
  }

  /** One connection. It remembers its last token until the tokens change, to save checking it. */
  public final class Visitor {
    private @Nullable Known known;

    public boolean hasShownToken() {
      return known != null;
    }

    /** As {@link TokenSource#renewal}. */
    public CompletableFuture<Unit> renewal() {
      return accepted.renewal();
    }

    /** Returns the caller, or throws unauthorized or forbidden. */
    @SuppressWarnings("ReferenceEquality")
    public Caller admit(@Nullable String authorization, Access needed) {
      List<Token> tokens = accepted.get();
      byte[] given = String.valueOf(authorization).getBytes(StandardCharsets.ISO_8859_1);
      // A proxy may put many callers on one connection, so this comparison too must leak nothing.
      if (known == null
          || known.among() != tokens
          || !MessageDigest.isEqual(given, known.header())) {
        known =
            new Known(given, tokens, identify(secret(authorization), accepted, clock.instant()));
      }
      check(known.client(), needed, clock.instant());
      return known.client();
    }
  }

  /** Judges a token for the writer, which does not take a peer's word for it. */
  public boolean isAdmin(AccessList list, String secret, Duration age) {
    try {
      Instant began = clock.instant().minus(age);
      check(identify(secret, TokenSource.of(list), began), Access.ADMIN, began);
      return true;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }

  /** Starts to fetch any provider's keys that are missing or old. Call it every second or so. */
  public void refreshKeys(@Nullable AccessList list) {
    if (list != null) {
      // There may be thousands of other lines, which are not worth parsing.
      List<Token> lines =
          list.tokens().stream()
              .filter(line -> line.contains("issuer="))
              .map(Token::parse)
              .toList();
      Provider.among(lines).forEach(provider -> keys(provider.issuer()).keepFresh());
    }
  }

  /** Returns the providers that this node has heard from, with what they publish. */
  public Map<Provider, Discovery> providers() {
    Map<Provider, Discovery> found = new LinkedHashMap<>();
    for (Provider provider : Provider.among(accepted.get())) {
      Discovery published = keys(provider.issuer()).published();
      if (published != null) {
        found.put(provider, published);
      }
    }
    return found;
  }

  private ProviderKeys keys(String issuer) {
    return keysByIssuer.computeIfAbsent(issuer, _ -> new ProviderKeys(issuer, clock));
  }

  private Caller identify(String secret, TokenSource source, Instant now) {
    return AccessToken.looksLikeOne(secret) ? person(secret, source, now) : holder(secret, source);
  }

  private static Caller holder(String secret, TokenSource source) {
    List<Token> tokens = source.get();
    Token token = Token.find(tokens, secret);
    if (token == null) {
      throw unknown();
    }
    return new Caller(
        token.name(),
        token.access(),
        token.groups(),
        token.expires(),
        token.access() == Access.ADMIN ? secret : null,
        token.hashInHex(),
        standing(source, tokens, token, () -> {}));
  }

  private Caller person(String secret, TokenSource source, Instant now) {
    List<Token> tokens = source.get();
    AccessToken token = AccessToken.verify(secret, tokens, this::keys, now);
    Person person = token.person();
    String ownHash = person.requireAdmitted(source, token.issued(), clock.instant());
    Access role = token.provider().roleOf(token.groups());
    if (role == null) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "%s is in no group that has a role. The token's claim %s has %s"
              .formatted(person.name(), token.provider().groupsClaim(), token.groups()));
    }
    return new Caller(
        person.name(),
        role,
        token.provider().trusted(token.groups(), tokens),
        token.expires(),
        role == Access.ADMIN ? secret : null,
        token.providerLine().hashInHex() + "," + ownHash,
        standing(
            source,
            tokens,
            token.providerLine(),
            () -> person.requireAdmitted(source, token.issued(), clock.instant())));
  }

  /** Returns a check that a line is still listed. It costs nothing until the list changes. */
  @SuppressWarnings("ReferenceEquality")
  private static Runnable standing(
      TokenSource source, List<Token> then, Token line, Runnable further) {
    return () -> {
      List<Token> now = source.get();
      if (now != then) {
        if (now.stream().noneMatch(other -> MessageDigest.isEqual(other.hash(), line.hash()))) {
          throw unknown();
        }
        further.run();
      }
    };
  }

  private static String secret(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    return authorization.substring(SCHEME.length()).strip();
  }

  private static VarveException unknown() {
    return new VarveException(ErrorCode.UNAUTHORIZED, "the token is unknown or has been revoked");
  }

  private void check(Caller caller, Access needed, Instant now) {
    Instant expires = caller.expires();
    if (expires != null && !now.isBefore(expires)) {
      throw new VarveException(ErrorCode.UNAUTHORIZED, "the token expired at " + expires);
    }
    if (!caller.access().includes(needed)) {
      throw caller.lacks(needed);
    }
  }
}
