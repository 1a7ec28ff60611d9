package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  @Test
  void aPeerThatIsCutOffTrustsItsPolicyForFiveMinutes() {
    SimWorld world = new SimWorld(1);
    Address silent = new Address("storage", 1);
    Cluster cluster =
        new Cluster(
            new UUID(0, 1),
            List.of(new Cluster.Node("storage", Role.STORAGE, silent, silent, true, true)));
    Host host = world.host("peer", Role.PEER, new Address("peer", 1));
    try (Freshness freshness =
        Freshness.start(host, new TailClient(host, cluster), () -> Position.start(true))) {
      world.runFor(Duration.ofMinutes(4));
      freshness.requireRecentPolicy();
      world.runFor(Duration.ofMinutes(2));
      assertThatThrownBy(freshness::requireRecentPolicy).hasMessageContaining("who may see what");
    }
  }
}
