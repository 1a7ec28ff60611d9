package dev.varve.cli.access;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.UnfinishedRevocations;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.server.auth.AcceptedTokens;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Discovery;
import dev.varve.server.auth.Person;
import dev.varve.server.auth.Provider;
import dev.varve.server.auth.Token;
import dev.varve.server.format.Format;
import dev.varve.server.readlog.ReadsCall;
import dev.varve.storage.access.AccessList;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Add, list and revoke HTTP tokens. Every node follows within seconds.")
public final class Tokens {
  private static final Duration SEARCH = Duration.ofSeconds(5);
  private static final String WRITTEN_BY =
      "[:find ?author . :in $ ?end :where [_ :db/txAuthor ?author] [(clojure.string/ends-with? ?author ?end)]]";
  private static final Pattern SPAN = Pattern.compile("\\d{1,6}([dhms])");

  @Command(description = "Make a token and print its secret, which is shown only this once.")
  void add(
      @Mixin DirOption dir,
      @Parameters(paramLabel = "NAME", description = "Recorded in the author of its transactions.")
          String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "read, write or admin.")
          Access role,
      @Option(
              names = "--expires",
              paramLabel = "WHEN",
              description = "A time from now, such as 90d or 12h, or an instant. Default: never.")
          @Nullable String expires,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "A group that its holder is in. May be repeated.")
          @Nullable List<String> groups) {
    Instant end = expires == null ? null : expiry(expires);
    AccessSync cluster = new AccessSync(dir.get());
    cluster.tryMerge();
    AccessFiles files = new AccessFiles(dir.get());
    String secret = files.addToken(name, role, end, groups == null ? List.of() : groups);
    try {
      Console.print(secret);
    } catch (VarveException e) {
      files.revokeToken(name); // Nobody has its secret, and it would keep the name.
      throw e;
    }
    String problem = cluster.spread(null);
    if (problem != null) {
      Console.note("Not every node accepts it yet: " + problem);
    }
  }

  private static Instant expiry(String text) {
    Instant now = Instant.now();
    Matcher span = SPAN.matcher(text);
    Instant end;
    try {
      end =
          span.matches()
              ? now.plus(Duration.parse((span.group(1).equals("d") ? "P" : "PT") + text))
              : Instants.parse(text);
    } catch (VarveException e) {
      throw new VarveException(
          e.code(),
          "--expires takes a time such as 90d, 12h or 30m, or an instant: " + e.getMessage(),
          e);
    }
    if (!end.isAfter(now)) {
      throw VarveException.invalid("the token would have expired already, at " + end);
    }
    return end.truncatedTo(ChronoUnit.SECONDS);
  }

  @Command(description = "List each token's name and role, and any expiry and groups.")
  void list(@Mixin DirOption dir) {
    Console.table(
        listed(dir).stream()
            .filter(Token::hasSecret)
            .map(token ->
                List.of(
                    token.name(),
                    token.access().label(),
                    Objects.toString(token.expires(), ""),
                    String.join(", ", token.groups())))
            .toList());
  }

  static List<Token> listed(DirOption dir) {
    AccessList list;
    try {
      list = new AccessSync(dir.get()).merge().list();
    } catch (VarveException e) {
      Console.note(
          "These are the directory's tokens. The cluster was not asked: " + e.getMessage());
      list = new AccessFiles(dir.get()).read();
    }
    return Token.parseAll(list.tokens());
  }

  @Command(description = "Stop accepting a token, or a person who signs in through a provider.")
  void revoke(
      @Mixin DirOption dir,
      @Parameters(paramLabel = "NAME", description = "A token's name, or PROVIDER:SUBJECT.")
          String name) {
    revokeEverywhere(
        dir,
        name,
        files -> {
          if (Person.isNamed(name)) {
            files.revokePerson(new Person(name));
          } else if (files.knowsToken(name)) {
            files.revokeToken(name);
          } else {
            throw VarveException.invalid("there is no token named " + name);
          }
        });
    if (Person.isNamed(name) && !hasLeftATrace(new Client(dir.get()), name)) {
      Console.note(
          "Warning: no read or write by %s could be found. If that is not exactly their name, they are NOT shut out."
              .formatted(name));
    }
  }

  /** Varve has no list of people, but its logs name those who have used it. */
  private static boolean hasLeftATrace(Client client, String person) {
    Map<String, ?> read = Map.of("client", person, "timeoutMs", SEARCH.toMillis());
    Map<String, ?> written =
        Map.of("query", WRITTEN_BY, "args", List.of("/" + person), "timeoutMs", SEARCH.toMillis());
    try {
      return (client.call(ReadsCall.PATH, read, Format.JSON, SEARCH).field("result")
                  instanceof List<?> rows
              && rows.stream().anyMatch(row -> person.equals(Client.field(row, "client"))))
          || client.call("/v1/query", written, Format.JSON, SEARCH).field("result") != null;
    } catch (VarveException e) {
      Console.note("The logs could not be searched for that name: " + e.getMessage());
      return false;
    }
  }

  @Command(description = "Let a revoked person sign in again. Their earlier tokens stay revoked.")
  void readmit(@Mixin DirOption dir, @Parameters(paramLabel = "PROVIDER:SUBJECT") String name)
      throws InterruptedException {
    AccessSync cluster = new AccessSync(dir.get());
    List<Token> lines = Token.parseAll(cluster.merge().list().tokens());
    AccessFiles files = new AccessFiles(dir.get());
    if (!Person.isNamed(name) || !files.knowsToken(name)) {
      throw VarveException.invalid("no person named " + name + " has been revoked");
    }
    Person person = new Person(name);
    // Tokens are dated by their provider's clock, in whole seconds.
    Instant now =
        Provider.among(lines).stream()
            .filter(provider -> provider.name().equals(person.provider()))
            .map(provider -> Discovery.clockOf(provider.issuer()))
            .reduce(Instant.now(), BinaryOperator.maxBy(Comparator.naturalOrder()));
    Thread.sleep(Duration.ofSeconds(1));
    files.replace(person.readmission(now.plusSeconds(1)));
    cluster.enforce(null);
    Console.print("Readmitted " + name);
  }

  static void revokeEverywhere(DirOption dir, String name, Consumer<AccessFiles> revocation) {
    AccessSync cluster = new AccessSync(dir.get());
    Optional<String> unasked = cluster.tryMerge();
    try {
      revocation.accept(new AccessFiles(dir.get()));
    } catch (VarveException e) {
      if (unasked.isEmpty()) {
        throw e;
      }
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "the cluster could not be asked: %s. As far as this directory knows, %s. Nothing was revoked: run this again once storage is up"
              .formatted(unasked.get(), e.getMessage()),
          e);
    }
    cluster.shutOut(new UnfinishedRevocations.Holder(UnfinishedRevocations.Kind.LINE, name));
    Console.print("Revoked " + name);
    Console.note(
        "A peer that is cut off from the cluster may show it older facts for %d s more, or for its --token-lease."
            .formatted(AcceptedTokens.LEASE.toSeconds()));
  }

  @Command(description = "Send the cluster any tokens and revocations that only the directory has.")
  void sync(@Mixin DirOption dir) {
    new AccessSync(dir.get()).enforceEverywhere();
    Optional<String> advice = new UnfinishedRevocations(dir.get()).advice();
    if (advice.isPresent()) {
      throw VarveException.invalid(advice.get());
    }
  }
}
