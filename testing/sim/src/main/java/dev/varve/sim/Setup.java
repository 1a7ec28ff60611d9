package dev.varve.sim;

import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.IndexerConfig;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import dev.varve.relay.RelayConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.segments.SegmentConfig;
import dev.varve.simhost.Parts;
import dev.varve.transactor.pipeline.TransactorConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes of a cluster and their settings. The storage node named {@link #SPARE} starts outside
 * the log group, and keeps no segments.
 */
record Setup(
    Cluster cluster, List<String> peers, NodeConfig nodes, PeerConfig peer, boolean importing) {
  static final String SPARE = "spare";
  static final List<String> ZONES = List.of("a", "b", "c");

  /** How many nodes of a {@link #growing} cluster never join the log. */
  static final int LATER_KEEPERS = 2;

  /** Three storage nodes and two of everything else, with an indexer that is always busy. */
  static Setup plain() {
    return plain(2);
  }

  /** The same, with so many relays. */
  static Setup plain(int relays) {
    return new Setup(
        cluster(3, 3, 2, 2, relays),
        List.of("p1", "p2", "p3"),
        small(),
        PeerConfig.defaults(),
        false);
  }

  /** Begins with so many members and one keeper, and has the nodes to make them a minority. */
  static Setup growing(int founders) {
    Setup plain = plain(0);
    List<Cluster.Node> nodes = new ArrayList<>();
    for (String name : names("s", 2 * founders + 1 + LATER_KEEPERS)) {
      nodes.add(node(name, Role.STORAGE, nodes.size() < founders, nodes.isEmpty()));
    }
    plain.cluster.nodes().stream().filter(node -> node.role() != Role.STORAGE).forEach(nodes::add);
    return new Setup(
        new Cluster(plain.cluster.database(), nodes), plain.peers, plain.nodes, plain.peer, false);
  }

  /** The plain cluster, whose relays have a cache of 1 MiB. */
  static Setup smallRelays() {
    Setup plain = plain();
    return new Setup(
        plain.cluster, plain.peers, plain.nodes.withRelayCache(1 << 20), plain.peer, false);
  }

  /** Draws sizes at which a few hundred transactions reach every limit. */
  static Setup random(RandomGenerator random) {
    int keepers = Chance.among(random, 3, 3, 4, 5);
    Cluster cluster =
        cluster(
            keepers,
            keepers == 5 ? Chance.among(random, 3, 5, 5) : 3,
            Chance.among(random, 1, 2, 2, 3),
            random.nextInt(1, 3),
            random.nextInt(3));
    NodeConfig config = small();
    config = vary(random, config, "log.fileBytes", 2000, 20_000, 1 << 20);
    config = vary(random, config, "log.spanBytes", 1, 600, 64 << 10);
    config = vary(random, config, "log.copyBytes", 300, 4000, 4 << 20);
    config = vary(random, config, "segments.directoryCacheBytes", 2000L, 1L << 20);
    config = vary(random, config, "segments.readThreads", 1, 4);
    config = vary(random, config, "segments.replyBytes", 500, 1 << 20);
    config = vary(random, config, "segments.hotShardRate", 5, 200);
    config =
        vary(
            random, config, "segments.standInAfter", Duration.ofSeconds(1), Duration.ofMinutes(10));
    config = vary(random, config, "indexer.flushAfterFacts", 1L, 40L, 200L, 250_000L);
    config =
        vary(
            random,
            config,
            "indexer.timing.flush",
            Duration.ofMillis(300),
            Duration.ofSeconds(1),
            Duration.ofSeconds(3));
    config =
        vary(random, config, "indexer.timing.grace", Duration.ofMillis(100), Duration.ofSeconds(2));
    config = vary(random, config, "indexer.limits.readBytes", 512, 1 << 20);
    config = vary(random, config, "indexer.limits.flushBytes", 2048L, 1L << 20);
    config = vary(random, config, "indexer.runTiers.fanIn", 2, 3, 6);
    config = vary(random, config, "indexer.logTiers.fanIn", 2, 3, 16);
    config = vary(random, config, "indexer.runs.blockBytes", 128, 512, 16 << 10);
    config = vary(random, config, "indexer.runs.segmentBytes", 2048, 16 << 10, 4 << 20);
    config = vary(random, config, "indexer.runs.familiesPerShard", 8, 4096);
    config = vary(random, config, "transactor.presentBytes", 600L, 4000L, 1L << 20);
    config = vary(random, config, "transactor.saveAfter", 0L, 1L, 30L, 30L);
    config = vary(random, config, "transactor.queuedBytes", 3000L, 1L << 20, 1L << 20);
    config = vary(random, config, "transactor.noveltyBytes", 100_000L, 16L << 20, 16L << 20);
    config = vary(random, config, "transactor.groupBytes", 400, 1 << 20);
    config = vary(random, config, "transactor.appendsInFlight", 1, 4, 16);
    config = Parts.with(config, "transactor.db", db(random));
    config = Parts.with(config, "transactor.feed", feed(random));
    config = Parts.with(config, "transactorRuns", runs(random).withPreloadedFilters());
    config = vary(random, config, "transactorRuns.filterFileBytes", 0L, 1L, 200L);
    config = Parts.with(config, "feed", feed(random));
    config =
        vary(random, config, "relay.cacheBytes", 0L, 4096L, 16_384L, 1L << 16, 1L << 18, 1L << 20);
    config = Parts.with(config, "relay.db", db(random));
    config = Parts.with(config, "relay.runs", withCopies(runs(random)));
    config = vary(random, config, "relay.noveltyBytes", 120_000L, 16L << 20);
    PeerConfig peer = Parts.with(PeerConfig.defaults(), "db", db(random));
    peer = Parts.with(peer, "runs", runs(random));
    peer =
        Parts.with(
            peer, "feed", vary(random, feed(random), "maxNoveltyBytes", 120_000L, 192L << 20));
    List<String> peers = names("p", random.nextInt(2, 5));
    boolean importing = random.nextInt(10) == 0;
    config = vary(random, config, "transactor.refusals.filterBytes", 1L, 100L, 1L << 20);
    config = vary(random, config, "transactor.refusals.pageBytes", 1, 1, 500, 16 << 10);
    config = vary(random, config, "transactor.refusals.flushPages", 1, 1, 3);
    config = vary(random, config, "transactor.refusals.keysPerPart", 8, 1 << 17);
    config =
        vary(
            random,
            config,
            "transactor.refusals.sweepEvery",
            Duration.ofMillis(500),
            Duration.ofSeconds(20));
    return new Setup(cluster, peers, config, peer, importing);
  }

  /** Returns these settings for a cluster whose roles are each dealt round the three zones. */
  Setup inZones(int keepers, int members, int standbys, int relays) {
    Cluster plain = cluster(keepers, members, 1 + standbys, 1 + standbys, relays);
    List<Cluster.Node> dealt =
        plain.nodes().stream()
            .map(node -> node.in(ZONES.get(plain.nodes(node.role()).indexOf(node) % ZONES.size())))
            .toList();
    return new Setup(new Cluster(plain.database(), dealt), peers, nodes, peer, false);
  }

  /** Also fixes every default that follows the size of the machine. */
  private static NodeConfig small() {
    NodeConfig config = Parts.with(NodeConfig.defaults(), "indexer", IndexerConfig.tiny());
    config = Parts.with(config, "segments", SegmentConfig.defaults());
    config = Parts.with(config, "segments.repairPause", Duration.ofSeconds(3));
    config = Parts.with(config, "segments.standInAfter", Duration.ofSeconds(2));
    config = Parts.with(config, "segments.scrubPause", Duration.ofSeconds(4));
    config = Parts.with(config, "segments.directoryCacheBytes", 1L << 20);
    config = Parts.with(config, "segments.preloadBytes", 1L << 30);
    config = Parts.with(config, "segments.openFiles", 1 << 16);
    config = Parts.with(config, "transactor", TransactorConfig.defaults());
    config = Parts.with(config, "transactor.queuedBytes", 1L << 20);
    config = Parts.with(config, "transactor.noveltyBytes", 16L << 20);
    config = Parts.with(config, "transactor.importNoveltyBytes", 16L << 20);
    config = Parts.with(config, "relay", RelayConfig.forHeap(128 << 20));
    config = Parts.with(config, "relay.saveAfter", 10L);
    config = Parts.with(config, "transactor.saveAfter", 10L);
    config = Parts.with(config, "transactor.refusals.filterBytes", 1L << 20);
    return Parts.with(config, "transactorRuns", RunConfig.defaults().withPreloadedFilters());
  }

  private static DbConfig db(RandomGenerator random) {
    DbConfig config = vary(random, DbConfig.defaults(), "cacheBytes", 1L, 8000L, 1L << 20);
    config = vary(random, config, "viewBytes", 1L, 8000L, 1L << 20);
    config = vary(random, config, "maxFamilyDatoms", 8, 40, 1 << 18);
    config = vary(random, config, "maxLookupDatoms", 4, 1 << 15);
    return vary(random, config, "chunkLinks", 16, 256);
  }

  private static RunConfig runs(RandomGenerator random) {
    return RunConfig.defaults()
        .withCaches(Chance.among(random, 1, 8000, 1 << 20), Chance.among(random, 1, 1 << 20));
  }

  /** Sizes a relay's disk and columns by its other caches, from too small for anything to ample. */
  private static RunConfig withCopies(RunConfig runs) {
    return runs.withLocalCopies(
        (160L << 20) / runs.blockCacheBytes(), Math.max(2000, runs.filterCacheBytes()));
  }

  private static FeedConfig feed(RandomGenerator random) {
    FeedConfig config = vary(random, FeedConfig.defaults(), "bufferBytes", 200L, 3000L, 1L << 20);
    config = vary(random, config, "replyBytes", 300, 1 << 20);
    return vary(
        random,
        config,
        "rootPace",
        Duration.ofMillis(200),
        Duration.ofSeconds(1),
        Duration.ofSeconds(4));
  }

  private static <R> R vary(RandomGenerator random, R config, String path, Object... values) {
    return Parts.with(config, path, Chance.among(random, List.of(values)));
  }

  private static Cluster cluster(
      int keepers, int members, int transactors, int indexers, int relays) {
    List<Cluster.Node> nodes = new ArrayList<>();
    names("s", keepers)
        .forEach(name -> nodes.add(node(name, Role.STORAGE, nodes.size() < members, true)));
    nodes.add(node(SPARE, Role.STORAGE, false, false));
    names("t", transactors).forEach(name -> nodes.add(node(name, Role.TRANSACTOR, false, false)));
    names("i", indexers).forEach(name -> nodes.add(node(name, Role.INDEXER, false, false)));
    names("r", relays).forEach(name -> nodes.add(node(name, Role.RELAY, false, false)));
    return new Cluster(new UUID(1, 1), nodes);
  }

  private static Cluster.Node node(String name, Role role, boolean log, boolean segments) {
    return new Cluster.Node(name, role, new Address(name, 1), new Address(name, 2), log, segments);
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> prefix + i).toList();
  }

  List<String> names(Role role) {
    return role == Role.PEER
        ? peers
        : cluster.nodes(role).stream().map(Cluster.Node::name).toList();
  }

  /** Peers are in no zone: they stand for the applications that are left. */
  List<String> inZone(String zone) {
    return everyone().stream().filter(name -> cluster.zoneOf(name).equals(zone)).toList();
  }

  List<String> everyone() {
    return Stream.concat(cluster.nodes().stream().map(Cluster.Node::name), peers.stream()).toList();
  }

  int majority() {
    return (int) cluster.nodes().stream().filter(Cluster.Node::log).count() / 2 + 1;
  }
}
