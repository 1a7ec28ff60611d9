package dev.varve.system;

import dev.varve.api.Connection;
import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.IndexerConfig;
import dev.varve.indexer.Tiering;
import dev.varve.node.NodeConfig;
import dev.varve.node.Nodes;
import dev.varve.oracle.Dice;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.relay.RelayConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.segments.SegmentConfig;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.transactor.pipeline.TransactorConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A whole simulated cluster, in which every start of a process draws new sizes for it. */
final class ShrunkCluster {
  private final SimWorld world;
  private final Dice dice;
  private final Cluster cluster;
  private final Map<String, SimHost> hosts = new TreeMap<>();
  private final List<Connection> peers = new ArrayList<>();

  ShrunkCluster(SimWorld world, Dice dice, int peerCount) {
    this.world = world;
    this.dice = dice;
    List<Cluster.Node> nodes = new ArrayList<>();
    add(nodes, Role.STORAGE, 3);
    add(nodes, Role.TRANSACTOR, 2);
    add(nodes, Role.INDEXER, dice.between(1, 2));
    add(nodes, Role.RELAY, dice.between(0, 2));
    cluster = new Cluster(dice.uuid(), nodes);
    nodes.forEach(this::start);
    Nodes.create(world.host("admin", Role.ADMIN), cluster, false);
    for (int i = 0; i < peerCount; i++) {
      peers.add(startPeer(i));
    }
  }

  List<Connection> peers() {
    return peers;
  }

  /** Replaces a peer with a cold one. */
  void restartPeer() {
    int index = dice.index(peers.size());
    peers.set(index, startPeer(index));
  }

  /** Cuts the power of one node, or of all, and starts them again. */
  void restartNodes(boolean all) {
    List<Cluster.Node> chosen = all ? cluster.nodes() : List.of(dice.pick(cluster.nodes()));
    chosen.forEach(node -> hosts.get(node.name()).powerLoss());
    chosen.forEach(this::start);
  }

  private void start(Cluster.Node node) {
    SimHost host = world.host(node);
    hosts.put(node.name(), host);
    RunConfig transactorRuns = runs();
    Nodes.start(
        host,
        cluster,
        node.role(),
        new NodeConfig(
            LogConfig.defaults()
                .withSizes(size(2048, 1 << 20), size(128, 1 << 16), size(512, 1 << 20)),
            segments(),
            transactor(),
            indexer(),
            dice.percent(70)
                ? transactorRuns.withPreloadedFilters().withFilterFiles(size(1, 1024) - 1)
                : transactorRuns,
            feed(),
            relay()));
  }

  private Connection startPeer(int index) {
    return Peer.start(
        world.host("peer-" + index, Role.ADMIN),
        cluster,
        new PeerConfig(db(), runs(), feed(), Duration.ofSeconds(60)));
  }

  private SegmentConfig segments() {
    SegmentConfig config = SegmentConfig.defaults();
    config = Parts.with(config, "directoryCacheBytes", (long) size(1024, 1 << 20));
    config = Parts.with(config, "readThreads", size(1, 8));
    return Parts.with(config, "replyBytes", size(256, 1 << 20));
  }

  /** It saves its current values every few transactions, and warms up from that file. */
  private TransactorConfig transactor() {
    TransactorConfig usual = TransactorConfig.defaults();
    return new TransactorConfig(
        usual.queuedBytes(),
        usual.noveltyBytes(),
        usual.importNoveltyBytes(),
        usual.presentBytes(),
        size(1, 16) - 1,
        usual.groupBytes(),
        usual.appendsInFlight(),
        usual.watermarkEvery(),
        usual.acquireEvery(),
        usual.rootEvery(),
        usual.stallLimit(),
        db(),
        feed(),
        usual.refusals());
  }

  /** Half of them have a cache that holds only a few families. */
  private RelayConfig relay() {
    int few = 64 << 10;
    int cacheBytes = dice.percent(50) ? size(512, few) : size(few, 1 << 20);
    return new RelayConfig(cacheBytes, size(256, 1 << 16), 16 << 20, db(), runs());
  }

  private IndexerConfig indexer() {
    IndexerConfig tiny = IndexerConfig.tiny();
    IndexerConfig.Timing timing = tiny.timing();
    return new IndexerConfig(
        size(1, 200),
        new IndexerConfig.Timing(
            timing.poll(),
            Duration.ofMillis(size(50, 3000)),
            timing.idle(),
            timing.lease(),
            timing.grace()),
        new IndexerConfig.Limits(
            size(256, 1 << 16), size(1024, 1 << 16), dice.between(1, 3), 1 << 20),
        new Tiering(dice.between(2, 5), size(10, 100), size(200, 10_000)),
        new Tiering(dice.between(2, 5), size(200, 2000), size(5000, 100_000)),
        runs(),
        new StretchWriter.Sizes(size(200, 4000), size(4000, 50_000)));
  }

  private RunConfig runs() {
    return new RunConfig(
        size(32, 8192),
        size(512, 1 << 16),
        size(1, 64),
        size(1 << 14, 1 << 20),
        size(64, 1 << 20),
        size(64, 1 << 20),
        false,
        0,
        0,
        1 << 20);
  }

  private DbConfig db() {
    return new DbConfig(
        size(64, 1 << 22),
        size(64, 1 << 20),
        size(2, 1024),
        size(2, 256),
        1 << dice.between(4, 10),
        DbConfig.defaults().readBytes());
  }

  private FeedConfig feed() {
    FeedConfig usual = FeedConfig.defaults();
    return new FeedConfig(
        size(256, 1 << 20),
        size(128, 1 << 16),
        usual.hold(),
        usual.patience(),
        Duration.ofMillis(size(10, 200)),
        Duration.ofMillis(size(50, 5000)),
        usual.maxNoveltyBytes(),
        0);
  }

  /** Draws evenly on a logarithmic scale. */
  private int size(int low, int high) {
    return (int) Math.round(low * StrictMath.pow((double) high / low, dice.fraction()));
  }

  private static void add(List<Cluster.Node> nodes, Role role, int count) {
    for (int i = 0; i < count; i++) {
      String name = role.label() + "-" + i;
      boolean storage = role == Role.STORAGE;
      nodes.add(
          new Cluster.Node(
              name, role, new Address(name, 1), new Address(name, 2), storage, storage));
    }
  }
}
