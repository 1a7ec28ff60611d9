package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Viewer;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FilteredViewTest {
  @Test
  void itWaitsForTheNewestPolicyOnlyWithinItsTimeLimit() {
    SimWorld world = new SimWorld(1);
    Cluster cluster =
        new Cluster(
            new UUID(0, 1),
            List.of(node("storage", Role.STORAGE), node("writer", Role.TRANSACTOR)));
    cluster
        .nodes()
        .forEach(
            node -> Nodes.start(world.host(node), cluster, node.role(), NodeConfig.defaults()));
    var host = world.host("admin", Role.ADMIN);
    Nodes.create(host, cluster, false);
    Connection varve = Peer.start(host, cluster, PeerConfig.defaults());
    varve.transact("[[:db/enableRights]]");
    varve.transact("[[:db/setPolicy [{:group \"*\" :read [\"*\"]}]]]");
    long note = varve.transact("[{:db/id \"n\" :db/doc \"secret\"}]").tempids().get("n");
    Viewer ann = Viewer.of("ann");
    Duration limit = Duration.ofMillis(200);
    Database past = varve.db().within(limit);
    assertThat(past.as(ann).pull("[*]", note)).containsValue("secret");

    try (SimNetwork.Trap _ =
        world
            .network()
            .drop(call ->
                call.reply()
                    && call.to().equals("admin")
                    && call.rpc().matches("(feed|log)\\..*"))) {
      varve.transact("[[:db/setPolicy []]]");
      long startNs = host.nowNs();
      assertThatThrownBy(() -> past.as(ann)).hasMessageContaining("has not been reached");
      assertThat(Duration.ofNanos(host.nowNs() - startNs)).isBetween(limit, limit.plusMillis(50));

      startNs = host.nowNs();
      assertThatThrownBy(() -> varve.as(ann).db(Basis.NEWEST.asOf(past.t()).within(limit)))
          .hasMessageContaining("has not been reached");
      assertThat(Duration.ofNanos(host.nowNs() - startNs)).isBetween(limit, limit.plusMillis(50));
    }
    assertThat(past.within(Duration.ofMinutes(1)).as(ann).pull("[*]", note)).isNull();
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    return new Cluster.Node(
        name, role, address, address, role == Role.STORAGE, role == Role.STORAGE);
  }
}
