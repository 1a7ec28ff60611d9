package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Keepers and a client in a simulation, beside an in-memory model of what they should answer. */
final class SegmentWorld {
  static final byte[] FIRST = {};
  static final byte[] LAST = {-1, -1, -1, -1, -1};

  /** Returns a keeper's defaults, with other limits on its reads. */
  static SegmentConfig reading(long cacheBytes, int threads, int queued, int replyBytes) {
    SegmentConfig config = Parts.with(SegmentConfig.defaults(), "directoryCacheBytes", cacheBytes);
    config = Parts.with(config, "readThreads", threads);
    config = Parts.with(config, "queuedReads", queued);
    return Parts.with(config, "replyBytes", replyBytes);
  }

  final SimWorld world;
  final MemoryRefs refs = new MemoryRefs();
  final MemorySegments model = new MemorySegments();
  final Cluster cluster;
  final Map<String, SimHost> hosts = new TreeMap<>();
  final SimHost indexer;
  final SegmentClient client;
  final KeeperAdmin admin;
  private final SegmentConfig config;

  SegmentWorld(long seed, int keepers) {
    this(seed, keepers, SegmentConfig.defaults());
  }

  SegmentWorld(long seed, int keepers, SegmentConfig config) {
    this.config = config;
    world = new SimWorld(seed);
    cluster =
        new Cluster(
            new UUID(1, seed),
            IntStream.range(0, keepers)
                .mapToObj(i -> "s" + i)
                .map(name ->
                    new Cluster.Node(name, Role.STORAGE, address(name), address(name), false, true))
                .toList());
    cluster.nodes().forEach(node -> start(node.name()));
    indexer = world.host("indexer", Role.INDEXER);
    client = new SegmentClient(indexer, cluster, refs);
    admin = new KeeperAdmin(world.host("admin", Role.ADMIN), cluster, refs);
  }

  static Address address(String name) {
    return new Address(name, 1);
  }

  static SegmentId id(long job, long shard) {
    return new SegmentId(new SegmentId.Job(1, job), 0, shard);
  }

  static byte[] key(int number) {
    return ByteBuffer.allocate(4).putInt(number).array();
  }

  /** Returns blocks of which the nth holds the keys 10n to 10n + 5. */
  static List<Block> blocks(RandomGenerator random, int count, int payloadBytes) {
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      blocks.add(new Block(i, key(10 * i), key(10 * i + 5), payload));
    }
    return blocks;
  }

  static BlockRequest whole(SegmentId id) {
    return new BlockRequest(id, FIRST, LAST, 0, Integer.MAX_VALUE);
  }

  static double metric(Host host, String name) {
    return host.metrics().values().getOrDefault(name, 0.0);
  }

  void start(String name) {
    SimHost host = world.host(name, Role.STORAGE, address(name));
    hosts.put(name, host);
    SegmentNode.start(host, cluster, refs, config);
  }

  void add(String name) {
    start(name);
    admin.add(name, address(name));
  }

  /** Deals the founders round the zones z0, z1 and so on, as an operator would online. */
  void giveZones(int zones) {
    List<Cluster.Node> nodes =
        IntStream.range(0, cluster.nodes().size())
            .mapToObj(i -> cluster.nodes().get(i).in("z" + i % zones))
            .toList();
    new KeeperAdmin(indexer, new Cluster(cluster.database(), nodes), refs).applyZones();
  }

  /** Returns a client that can learn of a newer keeper list only from the keepers. */
  SegmentClient staleReader(String name) {
    return new SegmentClient(
        world.host(name, Role.PEER),
        cluster,
        _ -> CompletableFuture.completedFuture(RefReader.Ref.ABSENT));
  }

  SegmentId put(long job, long shard) {
    SegmentId id = id(job, shard);
    List<Block> blocks = blocks(world.random(), 20, 100);
    world.await(client.put(id, blocks));
    model.put(id, blocks);
    return id;
  }

  /** Stores a segment in each of so many shards, and waits for the third copies. */
  List<SegmentId> fill(int shards) {
    List<SegmentId> ids = IntStream.range(0, shards).mapToObj(i -> put(i, i)).toList();
    world.runFor(Duration.ofSeconds(2));
    return ids;
  }

  void check(SegmentReader reader, List<BlockRequest> requests, Priority priority) {
    assertThat(describe(world.await(reader.read(requests, priority))))
        .isEqualTo(describe(model.read(requests, priority).join()));
  }

  void check(SegmentReader reader, SegmentId id) {
    check(reader, List.of(whole(id)), Priority.SHORT);
  }

  /** Returns how a read fails, or null if it does not. */
  ErrorCode failure(SegmentReader reader, SegmentId id) {
    return failure(reader.read(List.of(whole(id)), Priority.SHORT));
  }

  ErrorCode failure(CompletableFuture<?> call) {
    return world.await(call.handle((_, e) -> e == null ? null : VarveException.from(e).code()));
  }

  List<String> owners(SegmentId id) {
    return admin.list().owners(id.shard()).stream().map(Keepers.Keeper::name).toList();
  }

  List<String> holders(SegmentId id) {
    return hosts.keySet().stream()
        .filter(name ->
            hosts.get(name).alive()
                && world.disk(name).files().containsKey(LocalSegmentStore.path(id)))
        .toList();
  }

  void checkPlacement() {
    for (SegmentId id : model.segments().keySet()) {
      assertThat(holders(id)).as("%s", id).containsExactlyInAnyOrderElementsOf(owners(id));
    }
  }

  double total(String metric) {
    return hosts.values().stream().mapToDouble(host -> metric(host, metric)).sum();
  }

  private static String describe(List<BlockRequest.Reply> replies) {
    StringBuilder text = new StringBuilder();
    for (BlockRequest.Reply reply : replies) {
      for (Block block : reply.blocks()) {
        int hash =
            Arrays.deepHashCode(new byte[][] {block.firstKey(), block.lastKey(), block.payload()});
        text.append(block.number()).append(':').append(hash).append(' ');
      }
      text.append(reply.more() ? "more\n" : "end\n");
    }
    return text.toString();
  }
}
