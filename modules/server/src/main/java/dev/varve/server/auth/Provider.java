package dev.varve.server.auth;

import dev.varve.model.VarveException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider whose access tokens the cluster accepts. It is kept as a line of the
 * access list, so it spreads and is revoked as a token is.
 *
 * @param groupsClaim a claim's name, or a path of names that starts with a slash
 * @param groups for each role, the groups whose members have it
 * @param consoleClient the console's client id, if people may sign in there
 */
public record Provider(
    String name,
    String issuer,
    String audience,
    List<String> algorithms,
    String groupsClaim,
    Map<Access, List<String>> groups,
    @Nullable String consoleClient,
    String consoleScope) {
  private static final String ISSUER = "issuer";

  /** Those that sign with a private key. With any other, whoever can check a token can make one. */
  private static final String ALGORITHM = "[RPE]S(256|384|512)";

  /** Returns the providers among the lines of an access list. */
  public static List<Provider> among(List<Token> lines) {
    return lines.stream().filter(Provider::isIn).map(Provider::of).toList();
  }

  public static boolean isIn(Token line) {
    return line.options().containsKey(ISSUER);
  }

  static @Nullable Token lineOf(List<Token> lines, @Nullable String issuer) {
    return lines.stream()
        .filter(line -> isIn(line) && Objects.equals(line.option(ISSUER), issuer))
        .findFirst()
        .orElse(null);
  }

  static Provider of(Token line) {
    return new Provider(
        line.name(),
        line.all(ISSUER).getFirst(),
        line.all("audience").getFirst(),
        line.all("algorithm"),
        line.all("groups-claim").getFirst(),
        Stream.of(Access.values())
            .collect(Collectors.toMap(role -> role, role -> line.all(role.label()))),
        line.option("console-client"),
        line.all("console-scope").getFirst());
  }

  /** Checks these settings, and returns a new line for them. */
  public Token toLine() {
    for (String algorithm : algorithms) {
      if (!algorithm.matches(ALGORITHM)) {
        throw VarveException.invalid(
            "the algorithm %s is not accepted: use RS256, PS256 or ES256, or one of those with 384 or 512"
                .formatted(algorithm));
      }
    }
    if (groups.values().stream().allMatch(List::isEmpty)) {
      throw VarveException.invalid("no group is given a role, so nobody could sign in");
    }
    Map<String, List<String>> options = new HashMap<>();
    options.put(ISSUER, List.of(issuer));
    options.put("audience", List.of(audience));
    options.put("algorithm", algorithms);
    options.put("groups-claim", List.of(groupsClaim));
    groups.forEach((role, names) -> options.put(role.label(), names));
    options.put("console-client", consoleClient == null ? List.of() : List.of(consoleClient));
    options.put("console-scope", List.of(consoleScope));
    options.forEach((key, values) -> {
      if (values.stream().anyMatch(String::isBlank)) {
        throw VarveException.invalid("the setting " + key + " is empty");
      }
    });
    return Token.withoutSecret(Token.checkName(name), options);
  }

  /** Returns the highest role that any of these groups has. */
  @Nullable Access roleOf(Collection<String> memberships) {
    return groups.entrySet().stream()
        .filter(role -> !Collections.disjoint(role.getValue(), memberships))
        .map(Map.Entry::getKey)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
