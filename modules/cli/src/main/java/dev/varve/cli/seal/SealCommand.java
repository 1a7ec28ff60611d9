package dev.varve.cli.seal;

import dev.varve.api.Connection;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Host;
import dev.varve.seal.Erasures;
import dev.varve.seal.Seal;
import dev.varve.seal.Standing;
import dev.varve.seal.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "seal", description = "Hold and erase people whose data is sealed.")
public final class SealCommand {
  /** The two stores. */
  static final class Stores {
    @Mixin private final DirOption dir = new DirOption();
    @Mixin private final DatabaseOption database = new DatabaseOption();

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "URL",
        defaultValue = "${env:VARVE_KEYS}",
        description = "The key store's JDBC URL. The default is VARVE_KEYS.")
    private String url = "";

    @Option(
        names = "--master-key",
        required = true,
        paramLabel = "FILE",
        defaultValue = "${env:VARVE_MASTER_KEY}",
        description = "A file of 64 random bytes. The default is VARVE_MASTER_KEY.")
    private Path masterKey = Path.of("");

    void print(Function<Erasures, String> work) throws IOException {
      PGSimpleDataSource keys = new PGSimpleDataSource();
      keys.setLoginTimeout(10);
      try {
        keys.setUrl(url);
      } catch (IllegalArgumentException _) {
        // Its message would show the password.
        throw VarveException.invalid(
            "--keys takes a URL such as jdbc:postgresql://host/keys?user=varve");
      }
      byte[] master = Files.readAllBytes(masterKey);
      PeerConfig config = PeerConfig.defaults().withDatabase(database.get());
      try (Host host = dir.get().adminUntilRecovery();
          Connection peer = Peer.start(host, dir.get().cluster(), config)) {
        Console.print(work.apply(new Seal(peer, keys, master).erasures()));
      }
    }
  }

  /** The arguments of one step. */
  static final class Request {
    @Mixin private final Stores stores = new Stores();

    @Parameters(index = "0", paramLabel = "SUBJECT", description = "The person's UUID.")
    private UUID subject = new UUID(0, 0);

    @Parameters(index = "1", paramLabel = "REFERENCE", description = "The matter or the request.")
    private String reference = "";

    @Option(names = "--user", required = true, description = "Who decided, as an opaque id.")
    private String user = "";
  }

  @Command(description = "Set up the key store, or change its grace.")
  void init(
      @Mixin Stores stores,
      @Option(
              names = "--grace-days",
              required = true,
              paramLabel = "N",
              description = "How long an erasure can be cancelled.")
          int days)
      throws IOException {
    stores.print(erasures -> {
      erasures.init(Duration.ofDays(days));
      return "The key store is ready";
    });
  }

  @Command(description = "Forbid erasing a person, for one matter.")
  void hold(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> describe(erasures.hold(it.subject, it.reference, it.user)));
  }

  @Command(description = "Lift the hold of one matter.")
  void lift(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> describe(erasures.lift(it.subject, it.reference, it.user)));
  }

  @Command(description = "Disable a person's key, unless there is a hold.")
  void erase(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> describe(erasures.erase(it.subject, it.reference, it.user)));
  }

  @Command(description = "Take back an erasure whose key is not destroyed yet.")
  void cancel(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> describe(erasures.cancel(it.subject, it.reference, it.user)));
  }

  @Command(description = "Show a person's key, holds and steps.")
  void status(@Mixin Stores stores, @Parameters(paramLabel = "SUBJECT") UUID subject)
      throws IOException {
    stores.print(erasures -> describe(erasures.status(subject)));
  }

  @Command(description = "Bring both stores up to date, and destroy the keys whose grace is over.")
  void sweep(@Mixin Stores stores) throws IOException {
    stores.print(erasures -> {
      Erasures.Sweep sweep = erasures.sweep();
      return "Brought %s up to date, and destroyed %s"
          .formatted(
              Console.count(sweep.caughtUp(), "subject"), Console.count(sweep.destroyed(), "key"));
    });
  }

  private static String describe(Standing standing) {
    StringBuilder text = new StringBuilder("The key is " + lower(standing.state()));
    if (!standing.holds().isEmpty()) {
      text.append(", and held for ").append(String.join(", ", standing.holds()));
    }
    for (Step step : standing.steps()) {
      text.append(
          "\n%s  %-7s  %s  by %s"
              .formatted(step.at(), lower(step.action()), step.reference(), step.user()));
    }
    return text.toString();
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
