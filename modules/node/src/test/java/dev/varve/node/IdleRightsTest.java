package dev.varve.node;

import static dev.varve.node.Office.ABE;
import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A note was withheld a second ago, while a peer had long had neither a relay nor a reader. */
class IdleRightsTest {
  private final SimWorld world = new SimWorld(1);
  private final Connection idle;
  private final long withheldT;

  IdleRightsTest() {
    Cluster cluster =
        new Cluster(
            new UUID(0, 1),
            List.of(
                node("storage", Role.STORAGE),
                node("writer", Role.TRANSACTOR),
                node("indexer", Role.INDEXER),
                node("relay", Role.RELAY)));
    cluster.nodes().stream()
        .filter(node -> node.role() != Role.RELAY)
        .forEach(
            node -> Nodes.start(world.host(node), cluster, node.role(), NodeConfig.defaults()));
    SimHost admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    Office office = new Office(Peer.start(admin, cluster, PeerConfig.defaults())).guarded();
    idle = Peer.start(world.host("idle", Role.PEER), cluster, PeerConfig.defaults());
    world.runFor(Duration.ofSeconds(3));
    assertThat(idle.as(ABE).db().query(NOTES)).contains("Hail");
    world.runFor(Duration.ofSeconds(40));
    world.network().isolate("indexer");
    withheldT = office.write(ADMIN, "[:db/withhold $hail :note/body 2]");
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aViewWithNoTimeToWaitHasTheWithholding() {
    Basis hurried = Basis.NEWEST.within(Duration.ofMillis(1));
    assertThat(idle.as(ABE).db(hurried).t()).isEqualTo(withheldT);
  }

  @Test
  void itStaysHiddenIfThePeerThenLosesTheLog() {
    try (var _ =
        world
            .network()
            .drop(call -> call.from().equals("idle") && !call.rpc().startsWith("segments."))) {
      assertThat(idle.as(ABE).db().query(NOTES)).containsExactly("Flood", "Whiplash");
    }
  }

  @Test
  void aPlainReadOfThePastLeavesThePeerCurrent() {
    assertThat(idle.db(Basis.NEWEST.asOf(2)).t()).isEqualTo(2);
    world.runFor(Duration.ofSeconds(1));
    assertThat(idle.status().position().t()).isEqualTo(withheldT);
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    return new Cluster.Node(
        name, role, address, address, role == Role.STORAGE, role == Role.STORAGE);
  }
}
