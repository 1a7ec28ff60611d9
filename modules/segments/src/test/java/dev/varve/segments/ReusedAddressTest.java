package dev.varve.segments;

import static dev.varve.segments.SegmentWorld.address;
import static dev.varve.segments.SegmentWorld.blocks;
import static dev.varve.segments.SegmentWorld.id;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A keeper's address may come to lead to another node. */
class ReusedAddressTest {
  @Test
  void oneKeeperReachedByThreeAddressesIsOneCopy() {
    SegmentWorld w = new SegmentWorld(1, 3);
    Cluster misled =
        new Cluster(
            w.cluster.database(),
            w.cluster.nodes().stream()
                .map(
                    n -> new Cluster.Node(n.name(), n.role(), address("s0"), n.http(), false, true))
                .toList());
    SegmentClient client = new SegmentClient(w.world.host("misled", Role.INDEXER), misled, w.refs);
    assertThat(w.failure(client.put(id(1, 1), blocks(w.world.random(), 2, 10))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aLostKeeperIsReplacedAtItsOwnAddress() {
    SegmentWorld w = new SegmentWorld(2, 3);
    List<SegmentId> ids = w.fill(8);
    w.hosts.values().stream().filter(host -> host.name().equals("s2")).forEach(SimHost::kill);
    SimHost heir = w.world.host("heir", Role.STORAGE, address("s2"));
    w.hosts.put("heir", heir);
    SegmentNode.start(heir, w.cluster, w.refs, SegmentConfig.defaults());

    assertThat(w.admin.replace("s2", "heir", address("s2"), () -> {}).all())
        .extracting(Keepers.Keeper::name)
        .containsExactly("s0", "s1", "heir");
    w.world.runFor(Duration.ofMinutes(1));
    w.checkPlacement();
    ids.forEach(id -> w.check(w.client, id));
  }
}
