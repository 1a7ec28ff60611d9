package dev.varve.node;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.notary.Notary;
import dev.varve.audit.restore.Restore;
import dev.varve.audit.restore.RestorePoint;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.store.FolderStore;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.write.WriterClient;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.runtime.system.SteadyClock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole database inside one process, on one directory: the same storage node, transactor, indexer
 * and peer as in a cluster, with no sockets. It keeps one copy of the data, synced before each
 * acknowledgment.
 */
public final class Embedded {
  /** The file that names the database and its one storage node, whose folder is the directory. */
  public static final String CLUSTER_FILE = "embedded.json";

  /** The file by which an operator says that a directory's database is never to run again. */
  public static final String RETIRED_FILE = "retired";

  private static final String CREATED = "created";
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** The shares of the heap that this process's open databases have, largest first. */
  private static final BitSet SHARES = new BitSet();

  private final LocalNetwork network;
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private Embedded(InstantSource clock) {
    this.network = new LocalNetwork(clock);
  }

  /**
   * Opens the database in a directory, creating it if there is none. One process may have it open.
   */
  public static Connection open(Path directory) {
    return open(directory, SteadyClock.resumed(directory));
  }

  /** As {@link #open(Path)}, and {@linkplain PeerConfig#withDatabase names the database}. */
  public static Connection open(Path directory, @Nullable UUID database) {
    return open(directory, database, SteadyClock.resumed(directory));
  }

  /**
   * As {@link #open(Path)}, for a test that chooses the dates of its transactions. The clock must
   * be thread-safe. Instants still rise strictly, so while it stands still or goes back, each
   * transaction is a microsecond after the last instant that was used or settled. Timeouts follow
   * real time.
   */
  public static Connection open(Path directory, InstantSource clock) {
    return open(directory, null, clock);
  }

  /** As {@link #open(Path, InstantSource)}, and names the database. */
  public static Connection open(Path directory, @Nullable UUID database, InstantSource clock) {
    return open(directory, clock, null, PeerConfig.defaults().withDatabase(database));
  }

  /** As {@link #open(Path)}, with other settings. */
  public static Connection open(Path directory, NodeConfig nodes, PeerConfig peer) {
    return open(directory, SteadyClock.resumed(directory), nodes, peer);
  }

  private static Connection open(
      Path directory, InstantSource clock, @Nullable NodeConfig nodes, PeerConfig peer) {
    Embedded embedded = new Embedded(clock);
    try {
      return embedded.start(directory, clock, nodes != null ? nodes : embedded.takeShare(), peer);
    } catch (RuntimeException e) {
      embedded.close();
      throw e;
    }
  }

  /**
   * Checks a backup, and makes a new database from it in a directory that does not exist yet. The
   * directory appears only once it is whole. Open it with the identity that this returns.
   */
  public static DatabaseInfo restore(Path backup, Path directory) throws IOException {
    if (Files.exists(directory)) {
      throw VarveException.invalid(directory + " exists: restore into a new directory");
    }
    Embedded embedded = new Embedded(SteadyClock.SYSTEM);
    Path draft;
    DatabaseInfo restored;
    try (DirectoryDisk from = DirectoryDisk.withoutLock(backup)) {
      Host admin = embedded.host(node(Role.ADMIN), null);
      BackupSource source = BackupSource.of(admin, new FolderStore(from));
      Restore restore = Restore.checked(RestorePoint.latest(source), _ -> {});
      Path parent = Files.createDirectories(directory.toAbsolutePath().resolveSibling("."));
      draft = Files.createTempDirectory(parent, directory.getFileName() + ".restoring");
      Host storage = embedded.host(node(Role.STORAGE), draft);
      Cluster cluster = cluster(draft.resolve(CLUSTER_FILE));
      embedded.run(storage, cluster, Role.STORAGE, NodeConfig.embedded());
      restored = restore.into(admin, cluster, true, _ -> {});
      KeyFiles.create(draft, cluster.database());
      markCreated(storage);
    } finally {
      embedded.close();
    }
    Files.move(draft, directory, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(draft.resolveSibling("."))) {
      parent.force(true);
    }
    return restored;
  }

  private NodeConfig takeShare() {
    synchronized (SHARES) {
      int share = SHARES.nextClearBit(0);
      SHARES.set(share);
      closers.push(() -> {
        synchronized (SHARES) {
          SHARES.clear(share);
        }
      });
      return NodeConfig.embedded(share);
    }
  }

  private static void markCreated(Host storage) throws IOException {
    storage.disk().replace(CREATED, new byte[0]);
  }

  private Connection start(
      Path directory, InstantSource clock, NodeConfig config, PeerConfig peerConfig) {
    if (Files.exists(directory.resolve("cluster.json"))) {
      throw VarveException.invalid(
          directory + " holds a cluster: start it with varve up, and use Varve.connect");
    }
    if (Files.isRegularFile(directory.resolve(RETIRED_FILE))) {
      throw VarveException.invalid(
          "this database is retired. If no new one has taken its place, delete "
              + directory.resolve(RETIRED_FILE));
    }
    boolean begun = Files.exists(directory.resolve(CLUSTER_FILE));
    if (!begun && peerConfig.database() != null) {
      throw VarveException.invalid(directory + " does not hold database " + peerConfig.database());
    }
    if (!begun) {
      Backup.checkNotIn(directory.toString(), name -> Files.exists(directory.resolve(name)));
    }
    Host storage = host(node(Role.STORAGE), directory);
    if (clock instanceof SteadyClock steady) {
      steady.keepOn(storage);
      steady.awaitTrust(storage);
    }
    Cluster cluster = cluster(directory.resolve(CLUSTER_FILE));
    run(storage, cluster, Role.STORAGE, config);
    if (!Files.exists(directory.resolve(CREATED))) {
      Nodes.create(host(node(Role.ADMIN), null), cluster, false, null, !begun);
      try {
        if (!begun || !Files.exists(directory.resolve(KeyFiles.SECRET))) {
          KeyFiles.create(directory, cluster.database());
        }
        markCreated(storage);
      } catch (IOException e) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, "cannot write to " + directory + ": " + e, e);
      }
    }
    run(host(node(Role.TRANSACTOR), null), cluster, Role.TRANSACTOR, config);
    Host indexer = host(node(Role.INDEXER), null);
    run(indexer, cluster, Role.INDEXER, config);
    Notary.start(
        indexer, cluster, () -> KeyFiles.load(directory.resolve(KeyFiles.SECRET)), storage.disk());
    Host admin = host(node(Role.ADMIN), null);
    Connection connection = Peer.start(admin, cluster, peerConfig, this::close);
    if (!connection.info().forks().isEmpty()) {
      endImporting(admin, cluster, connection.info(), peerConfig.connectTimeout());
    }
    connection.db(Basis.NEWEST.synced().within(peerConfig.connectTimeout()));
    return connection;
  }

  /** A backup may be of a database that was importing, and nothing else could end that here. */
  private static void endImporting(
      Host admin, Cluster cluster, DatabaseInfo database, Duration patience) {
    long startNs = admin.nowNs();
    try (WriterClient writer = new WriterClient(admin, cluster)) {
      while (!admin.await(writer.sync(patience)).live()) {
        Instant restored = Instants.ofMicros(database.lastLostMicros());
        if (Instants.ofMicros(admin.wallMicros()).plus(patience).isBefore(restored)) {
          throw VarveException.invalid(
              "this database was importing, so first open it with a clock that is not behind its restore, at "
                  + restored);
        }
        try {
          admin.await(writer.goLive(patience));
        } catch (VarveException e) {
          // It is overloaded until the indexer has caught up with the import.
          if (e.code() != ErrorCode.OVERLOADED || admin.nowNs() - startNs > patience.toNanos()) {
            throw e;
          }
          admin.await(admin.delay(PAUSE));
        }
      }
    }
  }

  private static Cluster cluster(Path file) {
    if (!Files.exists(file)) {
      ClusterFile.write(
          file,
          new Cluster(
              UUID.randomUUID(),
              Stream.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER).map(Embedded::node).toList()));
    }
    return ClusterFile.read(file);
  }

  private static Cluster.Node node(Role role) {
    Address address = new Address(role.label(), 0);
    return new Cluster.Node(
        role == Role.ADMIN ? "embedded" : role.label(),
        role,
        address,
        address,
        role == Role.STORAGE,
        role == Role.STORAGE);
  }

  private Host host(Cluster.Node node, @Nullable Path directory) {
    Host host =
        network.host(
            node.name(),
            node.role(),
            node.address(),
            directory == null ? null : DirectoryDisk.forWriting(directory));
    closers.push(host::close);
    return host;
  }

  private void run(Host host, Cluster cluster, Role role, NodeConfig config) {
    closers.push(Nodes.start(host, cluster, role, config)::close);
  }

  /** Closes every part, even if one fails or the thread is interrupted, so the lock is given up. */
  private void close() {
    if (closers.isEmpty()) {
      return;
    }
    boolean interrupted = Thread.interrupted();
    try {
      closers.pop().run();
    } finally {
      close();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
