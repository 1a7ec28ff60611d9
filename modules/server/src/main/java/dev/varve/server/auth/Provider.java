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
 * @param further what else it may say of people. Null if release 0.5.0 stored it
 * @param consoleClient the console's client id, if people may sign in there
 */
public record Provider(
    String name,
    String issuer,
    String audience,
    List<String> algorithms,
    String groupsClaim,
    Map<Access, List<String>> groups,
    @Nullable Further further,
    @Nullable String consoleClient,
    String consoleScope) {
  /** Groups that have no role, and that a policy may use. */
  public record Further(List<String> names, List<String> prefixes) {
    boolean includes(String group) {
      return names.contains(group) || prefixes.stream().anyMatch(group::startsWith);
    }
  }

  /** The option that tells a line from one of release 0.5.0. */
  public static final String FORMAT = "format";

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
        line.option(FORMAT) == null
            ? null
            : new Further(line.all("group"), line.all("group-prefix")),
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
    if (further != null) {
      options.put(FORMAT, List.of("2"));
      options.put("group", further.names);
      options.put("group-prefix", further.prefixes);
    }
    options.put("console-client", consoleClient == null ? List.of() : List.of(consoleClient));
    options.put("console-scope", List.of(consoleScope));
    options.forEach((key, values) -> {
      if (values.stream().anyMatch(String::isBlank)) {
        throw VarveException.invalid("the setting " + key + " is empty");
      }
    });
    return Token.withoutSecret(Token.checkName(name), options);
  }

  /**
   * Returns those of a token's groups that this provider may assert, among the lines of an access
   * list. A policy's groups have no provider, so any other could be another provider's.
   */
  List<String> trusted(List<String> claimed, List<Token> lines) {
    if (further == null && lines.stream().filter(Provider::isIn).count() == 1) {
      return claimed;
    }
    return claimed.stream()
        .filter(
            group -> roleOf(List.of(group)) != null || (further != null && further.includes(group)))
        .toList();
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
