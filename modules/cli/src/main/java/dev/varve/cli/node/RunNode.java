package dev.varve.cli.node;

import dev.varve.api.Connection;
import dev.varve.audit.notary.Notary;
import dev.varve.audit.source.NodeMemo;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.Trust;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.directory.PidFile;
import dev.varve.cli.directory.RevocationList;
import dev.varve.cli.output.Logging;
import dev.varve.linux.DirectoryDisk;
import dev.varve.linux.TimeSlice;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.KeyFiles;
import dev.varve.node.NodeConfig;
import dev.varve.node.Nodes;
import dev.varve.node.functions.Workers;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.relay.RelayConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.SystemHost;
import dev.varve.server.Server;
import dev.varve.server.auth.AcceptedTokens;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.TokenFile;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.readlog.ReadLog;
import dev.varve.server.readlog.ReadsCall;
import dev.varve.sql.wire.SqlServer;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.access.LogClock;
import dev.varve.storage.segment.Keepers;
import dev.varve.tx.functions.Isolation;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground, until SIGTERM or SIGINT stops it gracefully. */
public class RunNode implements Callable<Integer> {
  /** A node ends within this time of a signal. */
  static final Duration STOP_PATIENCE = Server.PATIENCE.plusSeconds(5);

  private static final int SHORTEST_LEASE_SECONDS = 10;
  private static final Duration CONNECT_REPORT = Duration.ofSeconds(10);

  @Command(name = "storage", description = "Run a storage node in the foreground.")
  public static final class Storage extends RunNode {
    Storage() {
      super(Role.STORAGE);
    }
  }

  @Command(name = "transactor", description = "Run a transactor in the foreground.")
  public static final class Transactor extends RunNode {
    Transactor() {
      super(Role.TRANSACTOR);
    }
  }

  @Command(name = "indexer", description = "Run an indexer in the foreground.")
  public static final class Indexer extends RunNode {
    Indexer() {
      super(Role.INDEXER);
    }
  }

  @Command(name = "relay", description = "Run a relay in the foreground.")
  public static final class Relay extends RunNode {
    @Option(
        names = "--cache",
        paramLabel = "SIZE",
        description =
            "Memory outside the heap for recently written entities, such as 800m or 12g. Default: twice the heap.")
    private @Nullable String cache;

    @Option(
        names = "--disk-cache",
        paramLabel = "SIZE",
        description =
            "The most disk for copies of the index, such as 50g. Default, and upper limit: half of the room that other files leave.")
    private @Nullable String diskCache;

    Relay() {
      super(Role.RELAY);
    }

    @Override
    NodeConfig configure(NodeConfig defaults) {
      RelayConfig relay = defaults.relay();
      if (cache != null) {
        relay = relay.withCacheBytes(bytes("--cache", cache));
      }
      if (diskCache != null) {
        relay = relay.withDiskCacheBytes(bytes("--disk-cache", diskCache));
      }
      return defaults.withRelay(relay);
    }

    private static long bytes(String option, String text) {
      Matcher size = Pattern.compile("(?i)(\\d{1,7})([mg])").matcher(text);
      if (!size.matches()) {
        throw VarveException.invalid(option + " takes a size such as 800m or 12g, not " + text);
      }
      return Long.parseLong(size.group(1)) << (size.group(2).equalsIgnoreCase("g") ? 30 : 20);
    }
  }

  @Command(name = "peer", description = "Run a peer that serves HTTP and SQL, in the foreground.")
  public static final class PeerNode extends RunNode {
    @Option(
        names = "--token-lease",
        paramLabel = "SECONDS",
        description =
            "How long to go on accepting tokens while the log group is out of reach. Default: 300.")
    private int tokenLease = (int) AcceptedTokens.LEASE.toSeconds();

    @Option(
        names = "--sql-port",
        paramLabel = "PORT",
        defaultValue = "${env:VARVE_SQL_PORT}",
        description =
            "Serve read-only SQL on this port of the HTTP address, by PostgreSQL's protocol. Default: $$VARVE_SQL_PORT, or none.")
    private @Nullable Integer sqlPort;

    PeerNode() {
      super(Role.PEER);
    }

    @Override
    @Nullable Address sqlAddress(Address http) {
      if (sqlPort != null && (sqlPort < 1 || sqlPort > 65535)) {
        throw VarveException.invalid("--sql-port must be from 1 to 65535");
      }
      return sqlPort == null ? null : new Address(http.host(), sqlPort);
    }

    @Override
    Duration tokenLease() {
      if (tokenLease < SHORTEST_LEASE_SECONDS) {
        throw VarveException.invalid("--token-lease must be at least " + SHORTEST_LEASE_SECONDS);
      }
      return Duration.ofSeconds(tokenLease);
    }
  }

  @Option(names = "--name", description = "The node's name. Default: the one in its credentials.")
  private @Nullable String name;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where to find the files that are not named.")
  private @Nullable Path root;

  @Option(names = "--cluster", paramLabel = "FILE", description = "Default: D/cluster.json.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--credentials",
      paramLabel = "PEM",
      description = "Default: D/credentials/NAME.pem.")
  private @Nullable Path pem;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "A storage node's data, a transactor's or relay's cache, or what an indexer has signed. Default: D/NAME.")
  private @Nullable Path data;

  @Option(
      names = "--tokens",
      paramLabel = "FILE",
      description =
          "Used until the cluster has tokens. Default: token-hashes, beside the cluster file.")
  private @Nullable Path tokens;

  @Option(
      names = "--read-log",
      paramLabel = "DIR",
      description =
          "Where a peer logs who read what. Default: logs/NAME-reads, beside the cluster file.")
  private @Nullable Path readLog;

  @Option(
      names = "--read-log-size",
      paramLabel = "MIB",
      description = "How much of that log to keep. Default: 2048.")
  private int readLogMib = 2048;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where other nodes call. Default: as listed. None calls a peer.")
  private @Nullable Address listen;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve HTTP; HTTPS off loopback. Default: as listed.")
  private @Nullable Address http;

  @Option(names = "--index-after", paramLabel = "FACTS", description = "As for \"varve up\".")
  private @Nullable Long indexAfter;

  @Option(
      names = "--pid-file",
      paramLabel = "FILE",
      description = "A file to lock and write the pid to.")
  private @Nullable Path pidFile;

  private final Role role;
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private volatile int exitStatus;
  private Era era;
  private Supplier<@Nullable String> functionTrouble = () -> null;

  /** What this process knew before a recovery, which may have lost that too. */
  private Supplier<AccessList> revokedEarlier = () -> AccessList.EMPTY;

  RunNode(Role role) {
    this.role = role;
    this.era = role == Role.STORAGE ? Era.ANY : Era.first();
  }

  @Override
  public Integer call() throws IOException {
    Logging.forNode();
    Workers workers = new Workers();
    Isolation.use(workers);
    functionTrouble = workers::trouble;
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
    try (Closeable _ = pidFile == null ? null : new PidFile(pidFile).claim()) {
      while (true) {
        start();
        era = era.next().join();
        log()
            .info(
                "Some of the log may have been given up, so this node drops what it holds and starts afresh");
        closeParts();
      }
    } finally {
      exitStatus = 1;
    }
  }

  /** Returns a directory's node, set to index at once. */
  public static RunNode of(Cluster.Node listed, ClusterDir dir) {
    RunNode node = new RunNode(listed.role());
    node.name = listed.name();
    node.root = dir.root();
    node.indexAfter = 1L;
    return node;
  }

  /** Applies the options that only one role has. */
  NodeConfig configure(NodeConfig config) {
    return config;
  }

  /** Returns where to serve SQL, or null. */
  @Nullable Address sqlAddress(Address http) {
    return null;
  }

  /** Other nodes take a token only for their metrics, which matter most during an outage. */
  Duration tokenLease() {
    return role == Role.PEER ? AcceptedTokens.LEASE : ChronoUnit.FOREVER.getDuration();
  }

  /** Starts the node's parts. For a peer, it waits until it can read. */
  public void start() {
    Path file = clusterFile != null ? clusterFile : dir("--cluster").clusterFile();
    Cluster cluster = ClusterFile.read(file);
    if (pem == null && name == null) {
      throw VarveException.invalid("give --name or --credentials");
    }
    Path pemFile =
        pem != null ? pem : dir("--credentials").credentials(Objects.requireNonNull(name));
    Credentials credentials = Credentials.load(pemFile);
    String self = name != null ? name : credentials.holder().name();
    if (credentials.holder().role() != role) {
      throw VarveException.invalid(
          "those credentials have the role "
              + credentials.holder().role().label()
              + ", not "
              + role.label());
    }
    if (role != Role.PEER && !self.equals(credentials.holder().name())) {
      throw VarveException.invalid(
          "%s holds the credentials of %s, so no node would take this one for %s"
              .formatted(pemFile, credentials.holder().name(), self));
    }
    findAddresses(cluster, self);
    Address httpAddress = Objects.requireNonNull(http);
    Address sql = sqlAddress(httpAddress);
    DirectoryDisk disk = openDisk(self);
    ClusterDir beside = new ClusterDir(file.resolveSibling("."));
    beside.checkNotRetired();
    TokenFile tokenFile = tokens != null ? new TokenFile(tokens) : beside.tokens();

    Revocations revoked = Revocations.awaitingCluster(file);
    Host host =
        keep(
            SystemHost.start(
                self, cluster, listen, disk, credentials, revoked, era, TimeSlice::shorten));
    host.metrics()
        .gauge(
            "keeper_list_format",
            "The newest format of the keeper list that this node reads",
            () -> Keepers.ZONED_FORMAT);
    host.metrics().watch(functionTrouble);
    Cluster current = beside.withoutLeavers(cluster);
    AccessWatch access = AccessWatch.start(host, current, revoked, credentials.authority());
    access.revoke(revokedEarlier.get());
    revokedEarlier = access::revocations;
    AcceptedTokens accepted =
        new AcceptedTokens(host, access, tokenLease(), tokenFile, beside.revokedTokens());
    Authenticator authenticator = new Authenticator(accepted, LogClock.start(host, current));
    access.checkAdminsWith(authenticator::isAdmin);
    if (role == Role.PEER || role == Role.TRANSACTOR) {
      host.newLoop("providers")
          .every(AccessWatch.PACE, () -> authenticator.refreshKeys(access.list()));
    }
    if (role == Role.STORAGE) {
      NodeMemo.keep(host, current, access);
    }
    if (role == Role.TRANSACTOR || role == Role.RELAY || role == Role.STORAGE) {
      access.share();
    }
    if (role != Role.PEER) {
      NodeConfig config =
          configure(
              disk == null || role == Role.INDEXER ? NodeConfig.defaults() : NodeConfig.withDisk());
      keep(
          Nodes.start(
              host,
              current,
              role,
              indexAfter == null ? config : config.withIndexAfter(indexAfter),
              access));
    }
    if (role == Role.STORAGE) {
      ZoneMonitor.start(host, current, file);
    }
    Survey survey =
        new Survey(
            new Client(beside, cluster, new Trust(credentials::authority, () -> revoked)),
            () -> beside.unretired(ClusterFile.read(file)));
    if (role == Role.INDEXER && disk == null) {
      Notary.abstain(host);
    } else if (role == Role.INDEXER) {
      Path key = pemFile.resolveSibling(KeyFiles.SECRET);

      Notary.start(host, cluster, () -> KeyFiles.load(key), host.disk());
      if (!Files.exists(key)) {
        log().warn("{} signs no checkpoints until there is a {}", self, key);
      }
    }
    if (role == Role.PEER) {
      // Calls that come at once would otherwise be refused for want of the tokens.
      host.awaitAtMost(AccessWatch.PACE, access.answered());
      authenticator.refreshKeys(access.list());
      host.metrics().watch(accepted::trouble);
    }
    ReadsCall reads =
        role == Role.PEER ? new ReadsCall(openReadLog(beside, host), survey.peersBut(self)) : null;
    Server server =
        keep(
            Server.start(
                new Server.Node(
                    self,
                    role,
                    cluster.database(),
                    host.metrics(),
                    survey::take,
                    RevocationList.served(host, cluster)),
                httpAddress,
                () -> tls(credentials),
                authenticator,
                reads,
                ServerConfig.defaults()));
    if (role == Role.PEER) {
      Connection peer = connect(host, cluster);
      if (peer == null) {
        return;
      }
      // The server is closed first, so that its calls can finish.
      parts.remove(server);
      keep(peer);
      if (sql != null && reads != null) {
        SqlServer port =
            new SqlServer(sql, tls(credentials), authenticator, reads.log(), peer, host.metrics());
        server.serveSql(keep(port)::answer);
      }
      keep(server).serve(peer);
    }
    log().info("{} is up at {}", self, Server.url(httpAddress));
  }

  private ReadLog openReadLog(ClusterDir beside, Host host) {
    if (readLogMib < 1) {
      throw VarveException.invalid("--read-log-size must be at least 1");
    }
    Path folder =
        readLog != null ? readLog : beside.log(host.name()).resolveSibling(host.name() + "-reads");
    return keep(new ReadLog(folder, host.name(), (long) readLogMib << 20, host.metrics()));
  }

  /**
   * A peer waits for storage however long that takes, and says every so often why. Returns null if
   * its era passes first.
   */
  private @Nullable Connection connect(Host host, Cluster cluster) {
    while (true) {
      try {
        return Peer.start(host, cluster, PeerConfig.defaults().withConnectTimeout(CONNECT_REPORT));
      } catch (VarveException e) {
        if (e.code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        if (era.hasPassed()) {
          return null;
        }
        log().warn("Still waiting for storage: {}", e.getMessage());
      }
    }
  }

  private void findAddresses(Cluster cluster, String self) {
    boolean listed = cluster.nodes().stream().anyMatch(node -> node.name().equals(self));
    if (listed || (role != Role.PEER && role != Role.RELAY)) {
      Cluster.Node node = cluster.node(self);
      if (node.role() != role) {
        throw VarveException.invalid(
            "the cluster file gives " + self + " the role " + node.role().label());
      }
      // No node calls a peer, so its listed address is free for SQL.
      listen = listen != null || role == Role.PEER ? listen : node.address();
      http = http != null ? http : node.http();
    } else if (http == null || (role == Role.RELAY && listen == null)) {
      throw VarveException.invalid(
          "the cluster file does not list "
              + self
              + ": give "
              + (role == Role.RELAY ? "--listen and --http" : "--http"));
    }
  }

  /** A relay or a transactor keeps only caches there, so a broken disk does not stop it. */
  private @Nullable DirectoryDisk openDisk(String self) {
    Path folder = dataDir(self);
    try {
      return folder == null ? null : DirectoryDisk.forWriting(folder);
    } catch (VarveException e) {
      if ((role != Role.RELAY && role != Role.TRANSACTOR)
          || !(e.getCause() instanceof IOException)) {
        throw e;
      }
      log().warn("{} goes without its disk until it is restarted: {}", self, e.getMessage());
      return null;
    }
  }

  /** A transactor or an indexer can do without one. */
  private @Nullable Path dataDir(String self) {
    if (role == Role.PEER) {
      return null;
    }
    if (data == null && role != Role.STORAGE && (root == null || !Files.isWritable(root))) {
      log()
          .warn(
              "{} has no --data, so {}",
              self,
              role == Role.INDEXER
                  ? "it signs no checkpoints or exports"
                  : "a restart of every " + role.label() + " will leave it cold");
      return null;
    }
    if (data == null && role == Role.STORAGE) {
      try {
        new Copies(dir("--data")).claimFolder(self);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return data != null ? data : dir("--data").data(self);
  }

  private ClusterDir dir(String alternative) {
    if (root == null) {
      throw VarveException.invalid("give --dir or " + alternative);
    }
    return new ClusterDir(root);
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  private synchronized void closeParts() {
    for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
      try {
        part.close();
      } catch (Exception e) {
        log().warn("A part did not stop cleanly", e);
      }
    }
  }

  /** A signal would otherwise leave a status that service managers take for a failure. */
  private void stop() {
    int status = exitStatus;
    Thread closing = Thread.ofPlatform().daemon().start(this::closeParts);
    try {
      if (closing.join(STOP_PATIENCE) && status == 0) {
        log().info("Stopped");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Logging.finish();
    Runtime.getRuntime().halt(status);
  }

  public static SslContext tls(Credentials credentials) {
    try {
      return SslContextBuilder.forServer(credentials.key(), credentials.certificate()).build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Not a constant, which would set up logging for every command. */
  private static Logger log() {
    return LoggerFactory.getLogger(RunNode.class);
  }
}
