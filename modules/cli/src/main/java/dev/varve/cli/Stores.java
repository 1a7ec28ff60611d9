package dev.varve.cli;

import dev.varve.audit.Backup;
import dev.varve.audit.BackupSource;
import dev.varve.audit.Restore;
import dev.varve.audit.RunningSource;
import dev.varve.audit.Source;
import dev.varve.audit.StoppedSource;
import dev.varve.audit.Verifier;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.node.Embedded;
import dev.varve.node.KeyFiles;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.DirectoryDisk;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that work on all that a database has stored. */
final class Stores {
  private Stores() {}

  private static final class Rate {
    @Option(
        names = "--rate",
        paramLabel = "MIB",
        description = "The most MiB a second to read from a running cluster. Default: 40.")
    private int mib = 40;

    long bytesPerSecond() {
      if (mib < 1) {
        throw VarveException.invalid("--rate must be at least 1");
      }
      return (long) mib << 20;
    }
  }

  /**
   * What a directory holds, however it can be reached: through its storage nodes if any is running,
   * and otherwise in their folders, which are then locked against a start.
   */
  private static final class Opened implements AutoCloseable {
    private final Deque<Runnable> closers = new ArrayDeque<>();

    Source database(ClusterDir dir, Rate rate) throws IOException {
      Map<String, Disk> disks = new TreeMap<>();
      if (dir.isEmbedded()) {
        Cluster cluster = dir.embedded();
        disks.put(cluster.nodes(Role.STORAGE).getFirst().name(), read(dir.root()));
        return StoppedSource.of(host(), cluster, disks);
      }
      List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
      if (stores.stream()
              .anyMatch(node ->
                  !Server.isLoopback(node.address()) || dir.pidFile(node.name()).pid() != null)
          || new Client(dir).health(stores).stream().anyMatch(Client.Health::answered)) {
        Host admin = dir.admin();
        closers.push(admin::close);
        return RunningSource.of(admin, dir.cluster(), rate.bytesPerSecond());
      }
      Console.note("The cluster is stopped, so its files are read as they lie");
      stores.forEach(node -> disks.put(node.name(), read(dir.data(node.name()))));
      return StoppedSource.of(host(), dir.cluster(), disks);
    }

    BackupSource backup(Path directory) throws IOException {
      if (!Files.isDirectory(directory)) {
        throw VarveException.invalid(directory + " is not a directory");
      }
      return BackupSource.of(host(), read(directory));
    }

    /** Looks first, so that a directory given by mistake is not left with a lock file. */
    Disk target(Path directory) throws IOException {
      try (DirectoryDisk look = DirectoryDisk.forReading(directory)) {
        Backup.checkTarget(look);
      }
      return keep(DirectoryDisk.forWriting(directory));
    }

    private Disk read(Path directory) {
      return keep(DirectoryDisk.forReading(directory));
    }

    private Disk keep(DirectoryDisk disk) {
      closers.push(disk::close);
      return disk;
    }

    private Host host() {
      Host host = new LocalNetwork().host("admin", Role.ADMIN, new Address("admin", 0), null);
      closers.push(host::close);
      return host;
    }

    @Override
    public void close() {
      closers.forEach(Runnable::run);
    }
  }

  @Command(
      name = "verify",
      description =
          "Check every stored byte, the log against its tree, and the indexes against the log.")
  static final class Verify implements Callable<Integer> {
    @Option(
        names = "--dir",
        paramLabel = "D",
        defaultValue = "${env:VARVE_DIR}",
        description = "A cluster's or an embedded database's directory. Default: $$VARVE_DIR.")
    private @Nullable Path dir;

    @Option(names = "--backup", paramLabel = "B", description = "A backup, to check in its place.")
    private @Nullable Path backup;

    @Option(
        names = "--checkpoint",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Checkpoints kept outside, which the log must agree with.")
    private List<Path> checkpoints = new ArrayList<>();

    @Option(
        names = "--key",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Public keys that signed them. Default: those in D.")
    private List<Path> keys = new ArrayList<>();

    @Mixin private final Rate rate = new Rate();

    @Override
    public Integer call() throws IOException {
      List<Checkpoint> kept = kept();
      Verifier.Report report;
      try (Opened opened = new Opened()) {
        report =
            Verifier.verify(
                backup != null ? opened.backup(backup) : opened.database(dir(), rate),
                kept,
                Console::note);
      }
      report.problems().forEach(Console::print);
      if (!report.problems().isEmpty()) {
        throw VarveException.corrupt(
            "database " + report.database().id() + " is not known to be sound");
      }
      Console.print(
          "Sound: database %s up to t = %d, with %s in %s up to t = %d, %s and %s"
              .formatted(
                  report.database().id(),
                  report.t(),
                  Console.count(report.facts(), "fact"),
                  Console.count(report.runs(), "run"),
                  report.indexedT(),
                  Console.count(report.files(), "segment file"),
                  Console.count(kept.size(), "checkpoint")));
      if (kept.isEmpty()) {
        Console.note(
            "Only a --checkpoint kept outside can show that history was not rewritten whole");
      }
      return 0;
    }

    private ClusterDir dir() {
      if (dir == null) {
        throw VarveException.invalid("give --dir or --backup");
      }
      return new ClusterDir(dir);
    }

    private List<Checkpoint> kept() throws IOException {
      boolean own = keys.isEmpty() && backup == null && Files.isDirectory(dir().keys());
      List<PublicKey> known = Evidence.keys(own ? KeyFiles.publicKeys(dir().keys()) : keys);
      List<Checkpoint> kept = new ArrayList<>();
      for (Path file : checkpoints) {
        Checkpoint checkpoint = Evidence.checkpoint(file);
        if (Evidence.checkSignature(checkpoint, known)) {
          kept.add(checkpoint);
        } else if (keys.isEmpty()) {
          Console.note("The signature in " + file + " is not checked: give its --key for that");
          kept.add(checkpoint);
        } else {
          throw VarveException.invalid(
              "no --key is for " + file + ", which is of " + checkpoint.origin());
        }
      }
      return kept;
    }
  }

  @Command(
      name = "backup",
      description = "Copy everything acknowledged so far, or bring such a copy up to date.")
  static final class BackUp implements Callable<Integer> {
    @Mixin private final DirOption dir = new DirOption();

    @Option(
        names = "--to",
        required = true,
        paramLabel = "B",
        description = "A new directory, or an earlier backup of this database.")
    private Path to = Path.of("");

    @Mixin private final Rate rate = new Rate();

    @Override
    public Integer call() throws IOException {
      try (Opened opened = new Opened()) {
        Backup.Result result =
            Backup.run(opened.database(dir.get(), rate), opened.target(to), Console::note);
        result.replaced().forEach(damage -> Console.note("Copied again, because " + damage));
        Console.print(
            "%s holds database %s up to t = %d. Copied %d of its %d segments, %,d bytes"
                .formatted(
                    to,
                    result.database(),
                    result.end().t(),
                    result.copied(),
                    result.segments(),
                    result.copiedBytes()));
      }
      return 0;
    }
  }

  @Command(name = "restore", description = "Check a backup, and make a new cluster from it.")
  static final class RestoreInto implements Callable<Integer> {
    @Option(names = "--from", required = true, paramLabel = "B", description = "The backup.")
    private Path from = Path.of("");

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description =
            "A new directory, or one from \"varve init\" whose storage nodes are running.")
    private Path root = Path.of("");

    @Option(names = "--port", paramLabel = "P", description = "As for \"varve up\".")
    private @Nullable Integer port;

    @Option(names = "--storage", paramLabel = "N", description = "As for \"varve up\".")
    private @Nullable Integer storage;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDir dir = new ClusterDir(root);
      try (Opened opened = new Opened()) {
        BackupSource backup = opened.backup(from);
        checkUnused(dir, backup);
        Restore restore = Restore.checked(backup, Console::note);
        try (LocalNodes local = new LocalNodes(dir)) {
          checkUnused(dir, backup);
          dir.set(ClusterDir.RESTORING, backup.fingerprint());
          if (!dir.exists()) {
            Up up = new Up();
            up.port = port;
            up.storage = storage;
            up.initialise(dir);
          }
          report(dir, fill(dir, local, restore));
        }
      }
      return 0;
    }

    private static void checkUnused(ClusterDir dir, BackupSource backup) {
      String begun = dir.setting(ClusterDir.RESTORING);
      if (Files.exists(dir.root().resolve(Embedded.CLUSTER_FILE))
          || (dir.exists() && dir.setting(ClusterDir.CREATE_IMPORTING) == null && begun == null)) {
        throw VarveException.invalid(
            dir.root() + " already holds a database: restore into a new directory");
      }
      if (begun != null && !begun.equals(backup.fingerprint())) {
        throw VarveException.invalid(
            dir.root() + " holds part of another backup: restore into a new directory");
      }
    }

    /** Storage nodes on this machine run only for as long as it takes. */
    private static DatabaseInfo fill(ClusterDir dir, LocalNodes local, Restore restore)
        throws IOException, InterruptedException {
      List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
      Client client = new Client(dir);
      List<Cluster.Node> own =
          client.health(stores).stream()
              .filter(node -> !node.answered())
              .map(Client.Health::node)
              .filter(node -> Server.isLoopback(node.address()))
              .toList();
      try (Host admin = dir.admin()) {
        Up.check(dir, local.start(own, Up.PATIENCE, () -> client.firstUnhealthy(own)));
        DatabaseInfo database = restore.into(admin, dir.cluster(), Console::note);
        dir.set(ClusterDir.CREATE_IMPORTING, null);
        dir.set(ClusterDir.RESTORING, null);
        return database;
      } finally {
        local.stop(own);
      }
    }

    private static void report(ClusterDir dir, DatabaseInfo database) {
      DatabaseInfo.Fork fork = database.forks().getLast();
      Console.print(
          "Restored database %s up to t = %d, as the new database %s"
              .formatted(fork.parent(), fork.t(), database.id()));
      if (fork.restoredMicros() > fork.settledMicros()) {
        Console.print(
            "The dates after %s up to %s are lost"
                .formatted(
                    Instants.format(Instants.ofMicros(fork.settledMicros())),
                    Instants.format(Instants.ofMicros(fork.restoredMicros()))));
      }
      Console.note("Its credentials, tokens and signing key are new.");
      if (dir.nodes().stream().allMatch(node -> Server.isLoopback(node.address()))) {
        Console.note("Start it with: varve up --dir " + dir.root());
      }
    }
  }
}
