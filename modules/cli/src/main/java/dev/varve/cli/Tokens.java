package dev.varve.cli;

import dev.varve.server.Access;
import dev.varve.server.TokenFile;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Add, list and revoke HTTP tokens. Running nodes follow at once.")
final class Tokens {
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
          Access role)
      throws InterruptedException {
    String secret = file(dir).add(name, role);
    Thread.sleep(TokenFile.RELOAD);
    Console.print(secret);
  }

  @Command(description = "List the tokens' names and roles.")
  void list(@Mixin DirOption dir) {
    Console.table(
        file(dir).read().stream()
            .map(token -> List.of(token.name(), token.access().label()))
            .toList());
  }

  @Command(description = "Stop accepting a token.")
  void revoke(@Mixin DirOption dir, @Parameters(paramLabel = "NAME") String name)
      throws InterruptedException {
    file(dir).revoke(name);
    Thread.sleep(TokenFile.RELOAD);
    Console.print("Revoked " + name);
  }

  private static TokenFile file(DirOption option) {
    option.get().cluster();
    return option.get().tokens();
  }
}
