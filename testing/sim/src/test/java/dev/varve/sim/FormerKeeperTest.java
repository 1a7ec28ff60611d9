package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.NodeConfig;
import dev.varve.node.Nodes;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.admin.EarlierGrowth;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A cluster has grown from one storage node to three. The founder runs from an old image, apart
 * from the other two, and clients of the present group reach all three.
 */
class FormerKeeperTest {
  private static final List<Block> BLOCKS =
      List.of(new Block(0, new byte[] {1}, new byte[] {2}, new byte[] {3}));

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(new UUID(1, 2), List.of(node("s1", true), node("s2", false), node("s3", false)));
  private final Cluster oldFile = new Cluster(cluster.database(), List.of(cluster.node("s1")));
  private final SimHost admin = world.host("admin", Role.ADMIN);
  private final QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
  private final SimHost founder;
  private final SimDisk.Image image;

  FormerKeeperTest() {
    founder = start("s1", cluster);
    List.of("s2", "s3").forEach(name -> start(name, cluster));
    settle();
    world.await(quorum.found());
    settle();
    image = world.disk("s1").copy();
  }

  private static Cluster.Node node(String name, boolean founder) {
    Address address = new Address(name, 1);
    return new Cluster.Node(name, Role.STORAGE, address, address, founder, founder);
  }

  private static SegmentId id(long job) {
    return new SegmentId(new SegmentId.Job(1, job), 0, job);
  }

  private SimHost start(String name, Cluster file) {
    SimHost host = world.host(cluster.node(name));
    Nodes.start(host, file, Role.STORAGE, NodeConfig.defaults());
    return host;
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(5));
  }

  private SegmentClient client(SimHost host) {
    SegmentClient client = new SegmentClient(host, cluster, new TailClient(host, cluster));
    settle();
    return client;
  }

  private void grow() {
    for (Cluster.Node node : cluster.nodes().subList(1, 3)) {
      world.await(EarlierGrowth.add(admin, quorum, new Group.Member(node.name(), node.address())));
      new KeeperAdmin(admin, cluster, quorum.refs()).add(node.name(), node.address());
    }
    settle();
  }

  /** Returns a client from before the growth, whose host has since heard only of the log group. */
  private SegmentClient growBesideAnIdleClient() {
    SimHost host = world.host("standby", Role.INDEXER);
    SegmentClient idle = client(host);
    grow();
    GroupView.of(host, cluster).learn(world.await(quorum.steadyGroup()));
    return idle;
  }

  private void runFromTheImage() {
    founder.kill();
    world.network().partition(List.of("s1"), List.of("s2", "s3"));
    world.disk("s1").restore(image);
    start("s1", oldFile);
    settle();
  }

  private List<String> holders(SegmentId id) {
    String file = "segments/1-%x-0-%x.seg".formatted(id.job().number(), id.shard());
    return Stream.of("s1", "s2", "s3")
        .filter(name -> world.disk(name).files().containsKey(file))
        .toList();
  }

  private @Nullable ErrorCode failure(CompletableFuture<?> call) {
    return world.await(call.handle((_, e) -> e == null ? null : VarveException.from(e).code()));
  }

  /** Has the founder write its list forward, past the version that a put shows it. */
  private SegmentClient putBesideTheImage() {
    grow();
    SegmentClient writer = client(world.host("indexer", Role.INDEXER));
    runFromTheImage();
    world.await(writer.put(id(1), BLOCKS));
    settle();
    TailClient old = new TailClient(world.host("old", Role.PEER), oldFile);
    assertThat(world.await(old.peek(Keepers.REF)).version())
        .isGreaterThan(world.await(quorum.refs().read(Keepers.REF)).version());
    return writer;
  }

  @Test
  void aWriterDoesNotTakeTheImagesList() {
    world.await(putBesideTheImage().put(id(2), BLOCKS));
    assertThat(holders(id(2))).contains("s2", "s3");
  }

  @Test
  void norDoesAReader() {
    SegmentClient reader = putBesideTheImage();
    for (int i = 0; i < 3; i++) {
      assertThat(world.await(reader.readAll(id(1)))).hasSize(1);
    }
  }

  @Test
  void aCommandThatFirstMetTheImageGivesUpItsList() {
    putBesideTheImage();
    SimHost host = world.host("command", Role.ADMIN);
    SegmentClient command = client(host);
    GroupView.of(host, cluster).learn(world.await(quorum.steadyGroup()));
    world.await(command.put(id(2), BLOCKS));
    assertThat(holders(id(2))).contains("s2", "s3");
  }

  @Test
  void aCommandThatStartsCallsNothingLostThatTheImageLacks() {
    grow();
    world.await(client(admin).put(id(1), BLOCKS));
    runFromTheImage();
    assertThat(failure(client(world.host("command", Role.ADMIN)).readAll(id(1)))).isNull();
  }

  @Test
  void anIdleWriterDoesNotMakeDoWithTheImagesCopy() {
    SegmentClient idle = growBesideAnIdleClient();
    runFromTheImage();
    world.await(idle.put(id(1), BLOCKS));
    assertThat(holders(id(1))).contains("s2", "s3");
  }

  @Test
  void norDoesItCallThatCopyEnough() {
    SegmentClient idle = growBesideAnIdleClient();
    runFromTheImage();
    SimHost old = world.host("old", Role.INDEXER);
    world.await(new SegmentClient(old, oldFile, new TailClient(old, oldFile)).put(id(1), BLOCKS));
    assertThat(holders(id(1))).containsExactly("s1");
    assertThat(world.await(idle.checkCopies(List.of(id(1))))).isFalse();
  }

  @Test
  void anIdleReaderDoesNotCallLostWhatTheImageLacks() {
    SegmentClient idle = growBesideAnIdleClient();
    world.await(client(admin).put(id(1), BLOCKS));
    runFromTheImage();
    assertThat(failure(idle.readAll(id(1)))).isIn(null, ErrorCode.UNAVAILABLE);
    assertThat(world.await(idle.readAll(id(1)))).hasSize(1);
  }

  @Test
  void withoutAnImageAnIdleClientFindsTheListAndALossIsStillReported() {
    SegmentClient idle = growBesideAnIdleClient();
    assertThat(failure(idle.readAll(id(1)))).isEqualTo(ErrorCode.GONE);
    world.await(idle.put(id(1), BLOCKS));
    assertThat(world.await(idle.checkCopies(List.of(id(1))))).isTrue();
  }
}
