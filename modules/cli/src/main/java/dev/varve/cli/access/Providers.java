package dev.varve.cli.access;

import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Discovery;
import dev.varve.server.auth.Provider;
import dev.varve.server.auth.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "provider", description = "Let people sign in through an OpenID Connect provider.")
public final class Providers {
  static final class Settings {
    @Option(
        names = "--issuer",
        required = true,
        paramLabel = "URL",
        description = "Exactly as in its tokens.")
    String issuer = "";

    @Option(
        names = "--audience",
        required = true,
        paramLabel = "TEXT",
        description = "What the provider calls this cluster in a token's aud.")
    String audience = "";

    @Option(
        names = "--read",
        paramLabel = "GROUP",
        description = "A group that has the role read. May be repeated.")
    List<String> readers = new ArrayList<>();

    @Option(names = "--write", paramLabel = "GROUP", description = "The same, for write.")
    List<String> writers = new ArrayList<>();

    @Option(names = "--admin", paramLabel = "GROUP", description = "The same, for admin.")
    List<String> admins = new ArrayList<>();

    @Option(
        names = "--group",
        paramLabel = "GROUP",
        description =
            "A further group that this provider may give people, for a policy. May be repeated.")
    List<String> further = new ArrayList<>();

    @Option(
        names = "--group-prefix",
        paramLabel = "TEXT",
        description = "The same, for every group that starts so.")
    List<String> prefixes = new ArrayList<>();

    @Option(
        names = "--groups-claim",
        paramLabel = "CLAIM",
        description =
            "Where a token lists groups: a name, or a path such as /realm_access/roles. Default: groups.")
    String groupsClaim = "groups";

    @Option(
        names = "--algorithm",
        paramLabel = "NAME",
        defaultValue = "RS256",
        description = "How tokens are signed. May be repeated. Default: RS256.")
    List<String> algorithms = new ArrayList<>();

    @Option(
        names = "--console-client",
        paramLabel = "ID",
        description = "The client id with which the console signs people in.")
    @Nullable String consoleClient;

    @Option(
        names = "--console-scope",
        paramLabel = "SCOPES",
        description = "What the console asks for. Default: openid.")
    String consoleScope = "openid";

    Provider named(String name) {
      Map<Access, List<String>> groups =
          Map.of(Access.READ, readers, Access.WRITE, writers, Access.ADMIN, admins);
      return new Provider(
          name,
          issuer,
          audience,
          algorithms,
          groupsClaim,
          groups,
          new Provider.Further(further, prefixes),
          consoleClient,
          consoleScope);
    }
  }

  @Command(description = "Accept a provider's tokens, or replace all of its settings.")
  void set(
      @Mixin DirOption dir,
      @Parameters(paramLabel = "NAME", description = "Its people are recorded as NAME:SUBJECT.")
          String name,
      @Mixin Settings settings) {
    Provider provider = settings.named(name);
    Token line = provider.toLine();
    AccessSync cluster = new AccessSync(dir.get());
    // An old copy of the directory would leave the settings that it lacks in force beside these.
    cluster.merge();
    AccessFiles files = new AccessFiles(dir.get());
    List<Provider> earlier = files.providersEver();
    for (Provider other : earlier) {
      if (other.name().equals(name) != other.issuer().equals(provider.issuer())) {
        throw VarveException.invalid(
            "the name %s belongs to the issuer %s for good, since authors and revocations are recorded under it"
                .formatted(other.name(), other.issuer()));
      }
    }
    if (earlier.stream().noneMatch(other -> other.name().equals(name))) {
      if (files.knowsToken(name)) {
        throw VarveException.invalid("a token has or had the name " + name);
      }
      Discovery.fetch(provider.issuer());
    }
    List<Provider> before = Provider.among(Token.parseAll(files.read().tokens()));
    files.replace(line);
    cluster.enforceEverywhere();
    Console.print("Accepting the tokens of " + provider.issuer());
    Console.note(
        "Only the groups that this command names count. Give any others that a policy uses with --group or --group-prefix.");
    before.stream()
        .filter(other -> !other.name().equals(name))
        .forEach(other -> noteIfOld(other, false));
  }

  private static void noteIfOld(Provider provider, boolean sole) {
    if (provider.further() == null) {
      Console.note(
          "%s was set by release 0.5.0. %s Run \"varve provider set\" for it, with each --group that it may give."
              .formatted(
                  provider.name(),
                  sole
                      ? "While it is the only provider, all its groups count."
                      : "Beside another provider, only its groups that have a role count."));
    }
  }

  @Command(description = "List the providers and their settings.")
  void list(@Mixin DirOption dir) {
    List<List<String>> rows = new ArrayList<>();
    List<Token> lines = Tokens.listed(dir).stream().filter(Provider::isIn).toList();
    for (Token line : lines) {
      Map<String, List<String>> options = new TreeMap<>(line.options());
      options.remove(Provider.FORMAT);
      options.forEach((key, values) ->
          values.forEach(value -> rows.add(List.of(line.name(), "--" + key, value))));
    }
    Console.table(rows);
    Provider.among(lines).forEach(provider -> noteIfOld(provider, lines.size() == 1));
  }

  @Command(description = "Stop accepting a provider's tokens.")
  void revoke(@Mixin DirOption dir, @Parameters(paramLabel = "NAME") String name) {
    Tokens.revokeEverywhere(
        dir,
        name,
        files -> {
          files.requireProvider(name);
          files.revokeToken(name);
        });
  }
}
