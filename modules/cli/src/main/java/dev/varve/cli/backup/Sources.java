package dev.varve.cli.backup;

import dev.varve.audit.backup.Backup;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.RunningSource;
import dev.varve.audit.source.SalvagedSource;
import dev.varve.audit.source.StoppedSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.output.Console;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.segments.SegmentFolder;
import dev.varve.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a directory holds, however it can be reached: through its storage nodes if any is running,
 * and otherwise in their folders, which are then locked against a start.
 */
public final class Sources implements AutoCloseable {
  private final Deque<Runnable> closers = new ArrayDeque<>();

  DatabaseSource database(ClusterDir dir, RateOption rate) throws IOException {
    return database(dir, rate, dir::admin);
  }

  /** As {@link #database}, and fails from the next recovery on, which gives numbers again. */
  public DatabaseSource oneHistory(ClusterDir dir, RateOption rate) throws IOException {
    return database(dir, rate, dir::adminUntilRecovery);
  }

  private DatabaseSource database(ClusterDir dir, RateOption rate, Supplier<Host> operator)
      throws IOException {
    if (dir.isEmbedded()) {
      return folders(dir);
    }
    boolean isHere =
        dir.nodes(Role.STORAGE).stream().allMatch(node -> Server.isLoopback(node.address()));
    if (dir.isRetired()) {
      checkStopped(dir);
    } else if (!isHere || !runningStorage(dir).isEmpty()) {
      Host admin = operator.get();
      closers.push(admin::close);
      return RunningSource.of(admin, dir.cluster(), rate.bytesPerSecond());
    }
    Console.note("The cluster is stopped, so its files are read as they lie");
    return folders(dir);
  }

  private static List<String> runningStorage(ClusterDir dir) {
    return new Client(dir)
        .health(dir.nodes(Role.STORAGE)).stream()
            .filter(one -> one.answered() || dir.pidFile(one.node().name()).pid() != null)
            .map(one -> one.node().name())
            .toList();
  }

  static void checkStopped(ClusterDir dir) {
    List<String> running = runningStorage(dir);
    if (!running.isEmpty()) {
      throw VarveException.invalid(
          "the cluster of %s may go on taking writes, since these nodes run: %s"
              .formatted(dir.root(), String.join(", ", running)));
    }
  }

  StoppedSource folders(ClusterDir dir) throws IOException {
    Map<String, Disk> disks = new TreeMap<>();
    if (dir.isEmbedded()) {
      Cluster cluster = dir.embedded();
      disks.put(cluster.nodes(Role.STORAGE).getFirst().name(), read(dir.root()));
      return StoppedSource.of(host(), cluster, disks);
    }
    return StoppedSource.of(host(), dir.cluster(), listedFolders(dir));
  }

  /** The cluster file may be older than some nodes, so the folders say which nodes there are. */
  SalvagedSource survivors(ClusterDir dir) throws IOException {
    if (dir.isEmbedded()) {
      return folders(dir).salvage();
    }
    Cluster cluster = dir.cluster();
    Map<String, Disk> disks = listedFolders(dir);
    List<Path> others;
    try (Stream<Path> all = Files.list(dir.root())) {
      others =
          all.filter(one ->
                  Files.isDirectory(one.resolve(SegmentFolder.OF_NODE))
                      || Files.isDirectory(one.resolve("log")))
              .filter(one -> !disks.containsKey(one.getFileName().toString()))
              .toList();
    }
    for (Path folder : others) {
      Disk disk = read(folder);
      if (StoppedSource.isOf(cluster, disk)) {
        disks.put(folder.getFileName().toString(), disk);
      } else {
        Console.note(folder + " is left out, since it has no log or sound segment of this cluster");
      }
    }
    return StoppedSource.ofSurvivors(host(), cluster, disks).salvage();
  }

  private Map<String, Disk> listedFolders(ClusterDir dir) {
    Map<String, Disk> disks = new TreeMap<>();
    dir.nodes(Role.STORAGE).forEach(node -> disks.put(node.name(), read(dir.data(node.name()))));
    return disks;
  }

  /** Opens a backup, which another process may be adding to. */
  BackupSource backup(BackupLocation from, EncryptionOption encryption) throws IOException {
    ObjectStore store =
        switch (from) {
          case BackupLocation.Bucket bucket -> open(bucket);
          case BackupLocation.Folder(Path path) when Files.isDirectory(path) ->
              new FolderStore(keep(DirectoryDisk.withoutLock(path)));
          case BackupLocation.Folder _ ->
              throw VarveException.invalid(from + " is not a directory");
        };
    BackupSource backup = BackupSource.of(host(), encryption.applyTo(store));
    backup.missingCopy().ifPresent(Console::note);
    backup.unlistedLog().ifPresent(Console::note);
    return backup;
  }

  ObjectStore target(BackupLocation to, EncryptionOption encryption) throws IOException {
    return encryption.applyTo(
        switch (to) {
          case BackupLocation.Bucket bucket -> open(bucket);
          case BackupLocation.Folder(Path path) -> target(path);
        });
  }

  /** Looks first, so that a directory given by mistake is not left with a lock file. */
  public ObjectStore target(Path directory) {
    try (DirectoryDisk look = DirectoryDisk.withoutLock(directory)) {
      Backup.checkTarget(new FolderStore(look));
    }
    return new FolderStore(keep(DirectoryDisk.forWriting(directory)));
  }

  private ObjectStore open(BackupLocation.Bucket bucket) {
    S3Store store = new S3Store(bucket.name(), bucket.prefix());
    closers.push(store::close);
    return store;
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
