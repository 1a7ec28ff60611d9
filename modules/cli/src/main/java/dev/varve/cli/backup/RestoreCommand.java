package dev.varve.cli.backup;

import dev.varve.audit.PassingFaults;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackedUpAccess;
import dev.varve.audit.source.BackupSource;
import dev.varve.cli.access.AccessSync;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.cluster.Up;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.directory.KeptCredentials;
import dev.varve.cli.directory.UnfinishedRevocations;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.SteadyClock;
import dev.varve.server.Server;
import dev.varve.server.auth.Person;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Check a backup, and make a new cluster from it.")
public final class RestoreCommand implements Callable<Integer> {
  /**
   * The setting that names the nodes that a restore has started, and must stop if it is run again.
   */
  public static final String STARTED = "restoreStarted";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "B",
      description = "The backup: a directory, or s3://BUCKET/PREFIX.")
  private BackupLocation from = BackupLocation.parse("");

  @Option(
      names = "--as-of",
      paramLabel = "WHEN",
      description = "The transaction number or instant to end at. Default: the backup's end.")
  private @Nullable String asOf;

  @Option(
      names = KeptCredentials.OPTION,
      paramLabel = "OLD",
      description = KeptCredentials.DESCRIPTION)
  private @Nullable Path credentialsFrom;

  @Option(
      names = "--earlier-rights",
      description =
          "With --as-of: accept the policy and withholdings of that moment, though later ones hid more.")
  private boolean earlierRights;

  @Option(
      names = "--accept-clock",
      description = "With --as-of: the clocks are right, though the backup has later dates.")
  private boolean acceptClock;

  @Mixin private final EncryptionOption encryption = new EncryptionOption();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A new directory, or one from \"varve init\" whose storage nodes are running.")
  private Path root = Path.of("");

  @Option(names = "--port", paramLabel = "P", description = "As for \"varve up\".")
  private @Nullable Integer port;

  @Option(names = "--storage", paramLabel = "N", description = "As for \"varve up\".")
  private @Nullable Integer storage;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDir dir = new ClusterDir(root);
    try (Sources sources = new Sources()) {
      BackupSource newest = sources.backup(from, encryption);
      RestorePin pin = new RestorePin(dir);
      KeptCredentials kept = kept(dir, newest);
      if (kept != null && asOf == null) {
        OldCluster.compare(newest, kept.from());
      }
      OldCluster old = kept == null ? OldCluster.UNSEEN : OldCluster.of(kept.from());
      BackedUpAccess access =
          newest.access().merge(new BackedUpAccess(AccessList.EMPTY, old.replacements()));
      Plan plan = plan(dir, asOf == null ? pin.applyToWhole(newest) : pin.applyTo(newest));
      Restore restore = plan.restore;
      if (kept != null && asOf == null) {
        restore.keepDatesIf(() -> OldCluster.compare(newest, kept.from()));
      }
      checkRights(restore);
      if (acceptClock) {
        restore.acceptClock();
      }
      try (LocalNodes local = new LocalNodes(dir)) {
        checkUnused(dir, plan.point);
        pin.set(plan.backup);
        dir.set(ClusterDir.RESTORING, plan.point.fingerprint());
        boolean isNew = !dir.exists();
        if (isNew) {
          Up up = new Up();
          up.port = port;
          up.storage = storage;
          up.initialise(dir, kept);
        } else if (kept != null) {
          kept.copyAccessTo(dir);
        }
        new AccessFiles(dir).adopt(old.access());
        inheritAccess(dir, access, restore);
        fill(dir, local, restore, access, isNew);
      }
    }
    return 0;
  }

  /** A backup that has been checked, and where its restore ends. */
  private record Plan(BackupSource backup, RestorePoint point, Restore restore) {}

  /** An operator who has named the end gets it from whatever is sound. */
  private Plan plan(ClusterDir dir, BackupSource backup) throws IOException {
    try {
      return checked(dir, backup);
    } catch (VarveException damage) {
      if (damage.code() != ErrorCode.CORRUPT) {
        throw damage;
      }
      BackupSource sound = backup.soundPart();
      if (asOf == null) {
        Console.note(
            "The log is whole up to t = %1$d, and --as-of %1$d needs no index or later log."
                .formatted(sound.lastT()));
        throw damage;
      }
      Console.note(
          "Going on with the sound part of the backup, up to t = %d. As a whole, it failed with: %s"
              .formatted(sound.lastT(), damage.getMessage()));
      return checked(dir, sound);
    }
  }

  private Plan checked(ClusterDir dir, BackupSource backup) throws IOException {
    RestorePoint point = asOf == null ? RestorePoint.latest(backup) : point(backup, asOf);
    checkUnused(dir, point);
    return new Plan(backup, point, Restore.checked(point, Console::note));
  }

  private void checkRights(Restore restore) {
    List<String> renames = restore.undoneRenames();
    if (!renames.isEmpty()) {
      Console.note(
          "The policy goes by names, and these renames came later. Save them first, each line as a transaction:\n"
              + String.join("\n", renames));
    }
    List<String> undone = restore.undoneRights();
    if (!undone.isEmpty()) {
      Console.note(
          "These changes of rights came later, and are not restored:\n["
              + String.join("\n ", undone)
              + "]");
      restore.stepsBeforeRights().forEach(step -> Console.note("Before you save them, " + step));
    }
    if (restore.mayUndoMoreRights()) {
      Console.note("Rights may have changed in the later log that cannot be read.");
    }
    if (!earlierRights
        && (!renames.isEmpty() || !undone.isEmpty() || restore.mayUndoMoreRights())) {
      throw VarveException.invalid(
          "the restored database could show what the backup's end withholds or its policy hides, so nothing was restored."
              + " Give --earlier-rights to accept that, and make those changes again before you let readers in");
    }
  }

  /** People's tokens come from their provider, so their revocations matter under any authority. */
  private static void inheritAccess(ClusterDir dir, BackedUpAccess backedUp, Restore restore)
      throws IOException {
    AccessFiles access = new AccessFiles(dir);
    access.adopt(backedUp.list());
    // Those are people whose readmission the lost cluster's directory had not heard of.
    new UnfinishedRevocations(dir)
        .read().stream()
            .map(UnfinishedRevocations.Holder::name)
            .filter(Person::isNamed)
            .forEach(access::revokeToken);
    KeptCredentials.revokeFormerNodes(dir, backedUp.replacements());
    if (restore.hadRights()) {
      access.requireRights();
    }
    access.ensureAdminToken();
    dir.ensureAdminCredentials();
  }

  private static RestorePoint point(BackupSource backup, String asOf) {
    return asOf.matches("\\d{1,18}")
        ? RestorePoint.asOf(backup, Long.parseLong(asOf))
        : RestorePoint.asOf(backup, Instants.parse(asOf));
  }

  private @Nullable KeptCredentials kept(ClusterDir dir, BackupSource backup) {
    String keptFrom = dir.setting(KeptCredentials.SETTING);
    KeptCredentials.checkAreOf(backup.database(), keptFrom);
    if (credentialsFrom == null) {
      return null;
    }
    if (dir.exists() && keptFrom == null) {
      throw VarveException.invalid(
          "%s has new credentials already: give %s to \"varve init\""
              .formatted(dir.root(), KeptCredentials.OPTION));
    }
    ClusterDir old = new ClusterDir(credentialsFrom);
    KeptCredentials.checkAreOf(backup.database(), old.cluster().database().toString());
    return new KeptCredentials(old);
  }

  private static void checkUnused(ClusterDir dir, RestorePoint point) throws IOException {
    dir.checkNoRemains();
    String begun = dir.setting(ClusterDir.RESTORING);
    if (Files.exists(dir.root().resolve(Embedded.CLUSTER_FILE))
        || (dir.exists() && dir.setting(ClusterDir.CREATE_IMPORTING) == null && begun == null)) {
      throw VarveException.invalid(
          dir.root() + " already holds a database: restore into a new directory");
    }
    if (begun != null && !begun.equals(point.fingerprint())) {
      throw VarveException.invalid(
          dir.root() + " holds part of another backup: restore into a new directory");
    }
    Copies copies = new Copies(dir);
    if (dir.exists() && !copies.isOriginal()) {
      throw copies.notOriginal();
    }
  }

  /** Storage nodes on this machine run only for as long as it takes. */
  private static void fill(
      ClusterDir dir, LocalNodes local, Restore restore, BackedUpAccess access, boolean isNew)
      throws IOException, InterruptedException {
    List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
    Client client = new Client(dir);
    List<String> startedBefore =
        List.of(Objects.requireNonNullElse(dir.setting(STARTED), "").split(",", -1));
    List<Cluster.Node> own =
        client.health(stores).stream()
            .filter(node -> !node.answered() || startedBefore.contains(node.node().name()))
            .map(Client.Health::node)
            .filter(node -> Server.isLoopback(node.address()))
            .toList();
    dir.set(STARTED, own.stream().map(Cluster.Node::name).collect(Collectors.joining(",")));
    try {
      if (isNew) {
        Up.startNewStorage(dir, local);
      } else {
        // The clock may have been set since the last try. A new directory would believe it too.
        for (Cluster.Node node : own) {
          SteadyClock.forget(dir.data(node.name()));
        }
        Up.check(dir, local.start(own, Up.PATIENCE, () -> client.firstUnhealthy(own)));
      }
      try (Host admin = dir.admin()) {
        PassingFaults.patiently(
            admin, () -> AccessSync.foundForRestore(dir, admin, access.replacements()));
        report(
            dir, restore.into(admin, dir.cluster(), isNew, Console::note), restore.isImporting());
      }
      dir.set(ClusterDir.CREATE_IMPORTING, null);
      dir.set(ClusterDir.RESTORING, null);
      new Copies(dir).markUsed();
      new RestorePin(dir).clear();
    } finally {
      local.stop(own);
      dir.set(STARTED, null);
    }
  }

  private static void report(ClusterDir dir, DatabaseInfo database, boolean importing) {
    DatabaseInfo.Fork fork = database.forks().getLast();
    Console.print(
        "Restored database %s up to t = %d, as the new database %s"
            .formatted(fork.parent(), fork.t(), database.id()));
    if (fork.restoredMicros() > fork.settledMicros()) {
      Console.print(
          "The dates after %s up to %s are lost"
              .formatted(
                  importing
                      ? "the last that is imported"
                      : fork.settledMicros() == Position.NEVER
                          ? "its creation"
                          : Instants.format(Instants.ofMicros(fork.settledMicros())),
                  Instants.format(Instants.ofMicros(fork.restoredMicros()))));
    }
    Console.note(DatabaseOption.advice(database));
    Console.note(
        dir.setting(KeptCredentials.SETTING) == null
            ? "Its credentials, tokens and signing key are new."
            : "Applications keep their credentials and tokens, and need the new cluster.json. The signing key is new.");
    new UnfinishedRevocations(dir).advice().ifPresent(advice -> Console.note("Warning: " + advice));
    if (dir.nodes().stream().allMatch(node -> Server.isLoopback(node.address()))) {
      Console.note("Start it with: varve up --dir " + dir.root());
    }
  }
}
