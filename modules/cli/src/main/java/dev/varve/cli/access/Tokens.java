package dev.varve.cli.access;

import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.server.auth.AcceptedTokens;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.TokenFile.Token;
import dev.varve.storage.access.AccessList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Add, list and revoke HTTP tokens. Every node follows within seconds.")
public final class Tokens {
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
          Access role) {
    AccessSync cluster = new AccessSync(dir.get());
    cluster.tryMerge();
    AccessFiles files = new AccessFiles(dir.get());
    String secret = files.addToken(name, role);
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

  @Command(description = "List the tokens' names and roles.")
  void list(@Mixin DirOption dir) {
    AccessList list;
    try {
      list = new AccessSync(dir.get()).merge().list();
    } catch (VarveException e) {
      Console.note(
          "These are the directory's tokens. The cluster was not asked: " + e.getMessage());
      list = new AccessFiles(dir.get()).read();
    }
    Console.table(
        list.tokens().stream()
            .map(Token::parse)
            .map(token -> List.of(token.name(), token.access().label()))
            .toList());
  }

  @Command(description = "Stop accepting a token.")
  void revoke(@Mixin DirOption dir, @Parameters(paramLabel = "NAME") String name) {
    AccessSync cluster = new AccessSync(dir.get());
    cluster.tryMerge();
    AccessFiles files = new AccessFiles(dir.get());
    if (!files.knowsToken(name)) {
      throw VarveException.invalid("there is no token named " + name);
    }
    files.revokeToken(name);
    cluster.enforceEverywhere();
    Console.print("Revoked " + name);
    Console.note(
        "A peer that is cut off from the cluster may show it older facts for %d s more, or for its --token-lease."
            .formatted(AcceptedTokens.LEASE.toSeconds()));
  }

  @Command(description = "Send the cluster any tokens and revocations that only the directory has.")
  void sync(@Mixin DirOption dir) {
    new AccessSync(dir.get()).enforceEverywhere();
  }
}
