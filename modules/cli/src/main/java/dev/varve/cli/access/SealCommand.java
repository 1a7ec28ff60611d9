package dev.varve.cli.access;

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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Function;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "seal",
    description = "Hold and erase people whose data is sealed.",
    footer = "VARVE_KEYS is the key store's JDBC URL, and VARVE_MASTER_KEY the master key's file.")
public final class SealCommand {
  static final class Stores {
    @Mixin private final DirOption dir = new DirOption();
    @Mixin private final DatabaseOption database = new DatabaseOption();

    void print(Function<Erasures, Object> work) throws IOException {
      String url = System.getenv("VARVE_KEYS");
      String masterKey = System.getenv("VARVE_MASTER_KEY");
      if (url == null || Driver.parseURL(url, null) == null || masterKey == null) {
        throw VarveException.invalid(
            "set VARVE_KEYS to jdbc:postgresql://HOST/DATABASE?user=ROLE, and VARVE_MASTER_KEY to a file");
      }
      PGSimpleDataSource keys = new PGSimpleDataSource();
      keys.setLoginTimeout(10);
      keys.setUrl(url);
      byte[] master = Files.readAllBytes(Path.of(masterKey));
      PeerConfig config = PeerConfig.defaults().withDatabase(database.get());
      try (Host host = dir.get().adminUntilRecovery();
          Connection peer = Peer.start(host, dir.get().cluster(), config)) {
        Console.print(work.apply(new Seal(peer, keys, master).erasures()).toString());
      }
    }
  }

  static final class Request {
    @Mixin private final Stores stores = new Stores();

    @Parameters(index = "0", description = "The person's UUID.")
    private UUID subject = new UUID(0, 0);

    @Parameters(index = "1", description = "The matter or the request.")
    private String reference = "";

    @Option(names = "--user", required = true, description = "Who decided, as an opaque id.")
    private String user = "";
  }

  @Command(description = "Set up the key store, or change how long an erasure can be cancelled.")
  void init(
      @Mixin Stores stores,
      @Option(names = "--grace-days", required = true, paramLabel = "N") int days)
      throws IOException {
    stores.print(erasures -> {
      erasures.init(Duration.ofDays(days));
      return "the key store is ready";
    });
  }

  @Command(description = "Forbid erasing a person, for one matter.")
  void hold(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> erasures.hold(it.subject, it.reference, it.user));
  }

  @Command(description = "Lift the hold of one matter.")
  void lift(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> erasures.lift(it.subject, it.reference, it.user));
  }

  @Command(description = "Disable a person's key, unless there is a hold.")
  void erase(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> erasures.erase(it.subject, it.reference, it.user));
  }

  @Command(description = "Take back an erasure whose key is not destroyed yet.")
  void cancel(@Mixin Request it) throws IOException {
    it.stores.print(erasures -> erasures.cancel(it.subject, it.reference, it.user));
  }

  @Command(description = "Show whether a person is held or erased.")
  void status(@Mixin Stores stores, @Parameters(paramLabel = "<subject>") UUID subject)
      throws IOException {
    stores.print(erasures -> erasures.status(subject));
  }

  @Command(description = "Bring both stores up to date, and destroy the keys whose grace is over.")
  void sweep(@Mixin Stores stores) throws IOException {
    stores.print(erasures -> "destroyed " + Console.count(erasures.sweep(), "key"));
  }
}
