package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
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
}
