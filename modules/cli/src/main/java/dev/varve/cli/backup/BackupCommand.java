package dev.varve.cli.backup;

import dev.varve.audit.backup.Backup;
import dev.varve.audit.backup.ContinuousBackup;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.source.SalvagedSource;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.RevocationList;
import dev.varve.cli.node.RunNode;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.auth.AcceptedTokens;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.http.ServerConfig;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.access.LogClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Copy everything acknowledged so far, or bring such a copy up to date.")
public final class BackupCommand implements Callable<Integer> {
  /** The exit status of a follower that must not be started again, or it would take B back. */
  private static final int TAKEN_OVER = 4;

  @Mixin private final DirOption dir = new DirOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "B",
      description =
          "A directory or s3://BUCKET/PREFIX: new, or an earlier backup of this database.")
  private BackupLocation to = BackupLocation.parse("");

  @Option(names = "--follow", description = "Keep running, and add the newest log every second.")
  private boolean follow;

  @Option(
      names = "--salvage",
      description =
          "Most of the log group is gone for good: take what the survivors' folders in D hold.")
  private boolean salvage;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "With --follow, where to serve /metrics and /health; HTTPS off loopback.")
  private @Nullable Address http;

  @Option(
      names = "--http-credentials",
      paramLabel = "PEM",
      description = "For HTTPS, the credentials of any node on this machine.")
  private @Nullable Path httpCredentials;

  @Mixin private final EncryptionOption encryption = new EncryptionOption();
  @Mixin private final RateOption rate = new RateOption();

  @Override
  public Integer call() throws IOException {
    if (http != null && !follow) {
      throw VarveException.invalid("--http goes with --follow");
    }
    if (salvage && follow) {
      throw VarveException.invalid(
          "--salvage reads a stopped cluster, so there is nothing to --follow");
    }
    try (Sources sources = new Sources()) {
      if (follow) {
        throw follow(dir.get(), sources);
      }
      Backup.Result result =
          Backup.run(source(sources), sources.target(to, encryption), authority(), Console::note);
      result.replaced().forEach(damage -> Console.note("Copied again, because " + damage));
      Console.print(to + " " + result.summary());
    } catch (VarveException e) {
      if (!follow || !Backup.wasTakenOver(e)) {
        throw e;
      }
      Console.note("varve: " + e.code().label() + ": " + e.getMessage());
      return TAKEN_OVER;
    }
    return 0;
  }

  /** Folders can be read without any credentials. */
  private @Nullable X509Certificate authority() {
    Path pem = dir.get().credentials("admin");
    return Files.exists(pem) ? Credentials.load(pem).authority() : null;
  }

  private DatabaseSource source(Sources sources) throws IOException {
    if (!salvage) {
      return sources.oneHistory(dir.get(), rate);
    }
    SalvagedSource survivors = sources.survivors(dir.get());
    survivors.risks().forEach(Console::note);
    return survivors;
  }

  private VarveException follow(ClusterDir from, Sources sources) throws IOException {
    try (Host admin = from.adminUntilRecovery()) {
      ContinuousBackup backup =
          new ContinuousBackup(
              RunningSource.of(admin, from.cluster(), rate.bytesPerSecond()),
              authority(),
              Console::note);
      try (Server _ = http == null ? null : serve(from, admin, http)) {
        return backup.follow(sources.target(to, encryption));
      }
    }
  }

  /** Serves the metrics as a node does. */
  private Server serve(ClusterDir from, Host admin, Address address) {
    Cluster cluster = from.cluster();
    AccessWatch access =
        AccessWatch.start(
            admin,
            cluster,
            Revocations.beside(from.clusterFile()),
            Credentials.load(from.credentials("admin")).authority());
    return Server.start(
        new Server.Node(
            "backup",
            Role.ADMIN,
            cluster.database(),
            admin.metrics(),
            List::of,
            RevocationList.served(admin, cluster)),
        address,
        () -> {
          if (httpCredentials == null) {
            throw VarveException.invalid("off loopback, --http needs --http-credentials");
          }
          return RunNode.tls(Credentials.load(httpCredentials));
        },
        new Authenticator(
            new AcceptedTokens(
                admin,
                access,
                ChronoUnit.FOREVER.getDuration(),
                from.tokens(),
                from.revokedTokens()),
            LogClock.start(admin, cluster)),
        null,
        ServerConfig.defaults());
  }
}
