package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.root.Catalog;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CreateTest {
  @Test
  void noDatabaseIsCreatedOverTheSegmentsOfOneThatLostItsLog() {
    SimWorld world = new SimWorld(1);
    Address address = new Address("storage", 1);
    Cluster.Node node = new Cluster.Node("storage", Role.STORAGE, address, address, true, true);
    Cluster cluster = new Cluster(new UUID(0, 1), List.of(node));
    world.disk("storage").restore(new SimDisk.Image(Map.of("segments/1-1-0-0.seg", new byte[64])));
    SimHost storage = world.host(node);
    Nodes.start(storage, cluster, Role.STORAGE, NodeConfig.defaults());

    assertThatThrownBy(() -> Nodes.create(world.host("admin", Role.ADMIN), cluster, false))
        .hasMessageContaining("has been created before");
    world.runFor(Duration.ofSeconds(2));
    assertThat(storage.metrics().values()).containsEntry("log_voting", 0.0);
  }

  @Test
  void aSecondCreationOnEmptiedNodesHasAnotherIdentity() {
    assertThat(createdIn(new SimWorld(1))).isNotEqualTo(createdIn(new SimWorld(2)));
  }

  @Test
  void anEmptiedMemberTakesNoWriteFromAClientOfTheFirstDatabase() {
    SimWorld world = new SimWorld(1);
    Address address = new Address("storage", 1);
    Cluster.Node node = new Cluster.Node("storage", Role.STORAGE, address, address, true, true);
    Cluster cluster = new Cluster(new UUID(0, 1), List.of(node));
    SimHost storage = world.host(node);
    Nodes.start(storage, cluster, Role.STORAGE, NodeConfig.defaults());
    SimHost admin = world.host("admin", Role.ADMIN);
    world.runFor(Duration.ofSeconds(1));
    Nodes.found(admin, cluster);
    world.runFor(Duration.ofSeconds(1));

    var first = new Network.Caller("indexer", Role.INDEXER, 0, new UUID(1, 1), false, () -> false);
    QuorumClient stayed = new QuorumClient(world.host(first, null), cluster, LogConfig.defaults());
    assertThatThrownBy(() -> world.await(stayed.log().trim(9)))
        .hasMessageContaining("holds nothing of the database");

    UUID second = Nodes.create(admin, cluster, false, null, false).id();
    assertThat(Acquaintances.of(storage).origin()).isEqualTo(second);
  }

  private static UUID createdIn(SimWorld world) {
    Address address = new Address("storage", 1);
    Cluster.Node node = new Cluster.Node("storage", Role.STORAGE, address, address, true, true);
    Cluster cluster = new Cluster(new UUID(0, 1), List.of(node));
    Nodes.start(world.host(node), cluster, Role.STORAGE, NodeConfig.defaults());
    SimHost admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    Refs refs = new QuorumClient(admin, cluster, LogConfig.defaults()).refs();
    return Catalog.decode(world.await(refs.read(Catalog.REF))).root().database().id();
  }
}
