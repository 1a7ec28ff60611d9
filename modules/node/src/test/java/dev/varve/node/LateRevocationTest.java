package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.Keyword;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.tail.TailProtocol;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No node shows a fact before it has the revocations that preceded it, whatever its clock says. */
class LateRevocationTest {
  private static final Duration SLEEP = Duration.ofSeconds(4);
  private static final List<String> STORAGE = List.of("storage-a", "storage-b", "storage-c");

  /** How facts reach the peer. */
  enum Source {
    WRITER,
    LOG,
    RELAY
  }

  private final SimWorld world = new SimWorld(1);
  private final Map<String, SimHost> hosts = new HashMap<>();
  private final Map<String, AccessWatch> watches = new HashMap<>();
  @TempDir private Path dir;
  private Cluster cluster;
  private SimHost admin;
  private Connection operator;
  private Connection peer;

  @ParameterizedTest
  @EnumSource
  void aSuspendedPeerStaysAtItsBasisUntilItHasTheList(Source source) {
    start(source);
    long before = peer.db().t();
    SimHost host = hosts.get("peer-1");
    host.pause();
    long sleptNs = host.nowNs();
    long after = revokeAndWrite();
    host.sleptFor(Duration.ofNanos(host.nowNs() - sleptNs));
    try (SimNetwork.Trap _ = loseTheList("peer-1")) {
      host.resume();
      for (int i = 0; i < 300; i++) {
        world.runFor(Duration.ofMillis(20));
        assertThat(peer.db().t()).isEqualTo(before);
      }
      assertThat(doc()).contains("before");
    }
    world.runFor(SLEEP);
    assertThat(peer.db().t()).isEqualTo(after);
    assertThat(watches.get("peer-1").isRevoked("00")).isTrue();
  }

  @Test
  void aWokenRelayServesItsOldBasisUntilItHasTheList() {
    start(Source.RELAY);
    SimHost relay = hosts.get(cluster.nodes(Role.RELAY).getFirst().name());
    relay.pause();
    long after = revokeAndWrite();
    try (SimNetwork.Trap _ = loseTheList(relay.name())) {
      relay.resume();
      world.runFor(SLEEP);
      assertThat(relay.metrics().values()).containsEntry("t", after - 1.0);
    }
    world.runFor(SLEEP);
    assertThat(relay.metrics().values()).containsEntry("t", (double) after);
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "RELAY"})
  void aPeerThatIsCutOffFromStorageGetsTheListWhereItGetsFacts(Source source) {
    start(source);
    world.network().partition(List.of("peer-1"), STORAGE);
    if (source != Source.WRITER) {
      world.network().partition(List.of("peer-1"), List.of("writer"));
    }
    revoke();
    world.await(watches.get("writer").refresh());
    long after = write();
    peer.db(Basis.NEWEST.raisedTo(after));
    assertThat(watches.get("peer-1").isRevoked("00")).isTrue();
  }

  @Test
  void readsGoOnWhileTheLogGroupIsAwayAndANewPeerCanStart() {
    start(Source.RELAY);
    long after = revokeAndWrite();
    world.runFor(SLEEP);
    STORAGE.forEach(name -> hosts.get(name).kill());
    world.runFor(Duration.ofSeconds(20));
    assertThat(doc()).contains("after");
    SimHost late = watched(world.host("peer-3", Role.PEER));
    assertThat(Peer.start(late, cluster, PeerConfig.defaults()).db().t()).isEqualTo(after);
  }

  @Test
  void aLogMemberGivesNoFactsUntilItHasTheList() {
    start(Source.WRITER);
    long after;
    try (SimNetwork.Trap _ = loseTheList("storage-c")) {
      after = revokeAndWrite();
      assertThatThrownBy(() -> logOf("storage-c")).hasMessageContaining("access list has changed");
    }
    world.runFor(SLEEP);
    assertThat(logOf("storage-c").batch().end().t()).isEqualTo(after);
  }

  @Test
  void aWriterThatLacksTheListLearnsItsVersionFromTheVotes() {
    start(Source.WRITER);
    loseTheList("writer");
    revokeAndWrite();
    assertThat(watches.get("writer").list()).isNull();
    assertThat(AccessVersion.of(hosts.get("writer")).heard()).isEqualTo(1);
  }

  private void start(Source source) {
    List<Cluster.Node> nodes = new ArrayList<>();
    STORAGE.forEach(name -> nodes.add(node(name, Role.STORAGE)));
    nodes.add(node("writer", Role.TRANSACTOR));
    if (source == Source.RELAY) {
      nodes.add(node("relay-2", Role.RELAY));
    }
    cluster = new Cluster(new UUID(0, 1), nodes);
    for (Cluster.Node node : nodes) {
      SimHost host = watched(world.host(node));
      AccessWatch watch = watches.get(node.name());
      watch.share();
      Nodes.start(host, cluster, node.role(), NodeConfig.defaults().withRelayCache(8 << 20), watch);
    }
    admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    operator = Peer.start(admin, cluster, PeerConfig.defaults());
    operator.transact("[{:db/ident :x/y :db/doc \"before\"}]");
    if (source == Source.LOG) {
      world.network().partition(List.of("peer-1"), List.of("writer"));
    }
    peer = Peer.start(watched(world.host("peer-1", Role.PEER)), cluster, PeerConfig.defaults());
    world.runFor(Duration.ofSeconds(15));
  }

  private SimHost watched(SimHost host) {
    hosts.put(host.name(), host);
    Revocations refused = Revocations.beside(dir.resolve("cluster.json"));
    watches.put(host.name(), AccessWatch.start(host, cluster, refused));
    return host;
  }

  private long revokeAndWrite() {
    revoke();
    world.runFor(SLEEP);
    long t = write();
    world.runFor(Duration.ofMillis(200));
    return t;
  }

  private long write() {
    return operator.transact("[{:db/ident :x/y :db/doc \"after\"}]").t();
  }

  private void revoke() {
    AccessList list = new AccessList(List.of(), List.of("leaked read 00"), List.of());
    QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    world.await(quorum.refs().compareAndSet(AccessList.REF, 0, list.encode()));
  }

  private SimNetwork.Trap loseTheList(String node) {
    Set<String> questions = Set.of("log.glance", "access.revoked");
    return world
        .network()
        .drop(call -> call.reply() && call.to().equals(node) && questions.contains(call.rpc()));
  }

  private String doc() {
    return String.valueOf(peer.db().pull("[:db/doc]", Keyword.of("x/y")));
  }

  private TailProtocol.Frames logOf(String member) {
    Address address = cluster.node(member).address();
    return admin.await(
        admin.network().call(address, TailProtocol.READ, new TailProtocol.Read(0, 1 << 20), SLEEP));
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    boolean stores = role == Role.STORAGE;
    return new Cluster.Node(name, role, address, address, stores, stores);
  }
}
