package dev.varve.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.storage.access.AccessList;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One line of the access list: a bearer token, a {@link Provider} or a {@link Person}.
 *
 * <p>A line is a name, a role and the SHA-256 of a secret in hex. A secret is 256 random bits, so a
 * slow hash would add nothing. Any options follow the name, as a URL's query does.
 *
 * @param name is recorded in the author of each transaction that the token sends
 */
public record Token(String name, Map<String, List<String>> options, Access access, byte[] hash) {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._@-]{0,63}";

  private static final String EXPIRES = "expires";
  private static final String GROUP = "group";

  /**
   * Goes before the secret of a token with options. No header can hold it, so a release that would
   * ignore the options does not accept the token.
   */
  private static final String WITH_OPTIONS = "options\n";

  /** Makes the token of a secret. */
  public static Token of(String name, Access access, String secret) {
    return of(name, access, secret, null, List.of());
  }

  public static Token of(
      String name, Access access, String secret, @Nullable Instant expires, List<String> groups) {
    Map<String, List<String>> options = new TreeMap<>();
    if (expires != null) {
      options.put(EXPIRES, List.of(expires.toString()));
    }
    if (!groups.isEmpty()) {
      options.put(GROUP, groups);
    }
    return new Token(
        checkName(name), options, access, hash(options.isEmpty() ? secret : WITH_OPTIONS + secret));
  }

  /** Makes a line that no secret matches, with a hash of its own by which it can be revoked. */
  static Token withoutSecret(String name, Map<String, List<String>> options) {
    return new Token(name, options, Access.READ, hash(newSecret()));
  }

  /** Parses lines of the access list, except the one that stands for no token. */
  public static List<Token> parseAll(List<String> lines) {
    return lines.stream()
        .filter(line -> !line.equals(AccessList.RIGHTS_REQUIRED))
        .map(Token::parse)
        .toList();
  }

  public static Token parse(String line) {
    String[] parts = line.split(" ", 3);
    QueryStringDecoder named =
        QueryStringDecoder.builder().maxParams(Integer.MAX_VALUE).build(parts[0]);
    return new Token(
        named.path(), named.parameters(), Access.of(parts[1]), HexFormat.of().parseHex(parts[2]));
  }

  public String line() {
    QueryStringEncoder named =
        new QueryStringEncoder(
            Person.isNamed(name) ? URLEncoder.encode(name, UTF_8).replace("+", "%20") : name);
    new TreeMap<>(options)
        .forEach((key, values) -> values.forEach(value -> named.addParam(key, value)));
    return named + " " + access.label() + " " + hashInHex();
  }

  /** Tells a bearer token from the other kinds of line. */
  public boolean hasSecret() {
    return !Provider.isIn(this) && !Person.isNamed(name);
  }

  public @Nullable Instant expires() {
    String text = option(EXPIRES);
    return text == null ? null : Instant.parse(text);
  }

  public List<String> groups() {
    return all(GROUP);
  }

  public static String newSecret() {
    byte[] random = new byte[32];
    new SecureRandom().nextBytes(random);
    return "varve_" + HexFormat.of().formatHex(random);
  }

  /** Finds a secret's token, in a time that tells nothing about any stored hash. */
  public static @Nullable Token find(List<Token> tokens, String secret) {
    byte[] plain = hash(secret);
    byte[] withOptions = hash(WITH_OPTIONS + secret);
    Token found = null;
    for (Token token : tokens) {
      if (MessageDigest.isEqual(token.hash, token.options.isEmpty() ? plain : withOptions)) {
        found = token;
      }
    }
    return found;
  }

  String hashInHex() {
    return HexFormat.of().formatHex(hash);
  }

  List<String> all(String key) {
    return options.getOrDefault(key, List.of());
  }

  @Nullable String option(String key) {
    return all(key).isEmpty() ? null : all(key).getFirst();
  }

  static String checkName(String name) {
    if (!name.matches(NAME)) {
      throw VarveException.invalid(
          "\""
              + name
              + "\" cannot name a token or a provider: use up to 64 letters, digits and . _ @ -");
    }
    return name;
  }

  static byte[] hash(String text) {
    return Hash.of(text.getBytes(UTF_8)).bytes();
  }
}
