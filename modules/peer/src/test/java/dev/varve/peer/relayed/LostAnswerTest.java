package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.RelayLoad;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A full heap can lose the callback that would have ended a wait. */
class LostAnswerTest {
  @Test
  void aPeerWhoseOpeningOfStorageIsLostTriesAgainAndLooksForItsRelay() {
    SimWorld world = new SimWorld(1);
    Cluster.Node relay =
        new Cluster.Node("r", Role.RELAY, new Address("r", 1), new Address("r", 2), false, false);
    SimHost host = world.host("peer", Role.PEER);
    SilentStorage stored = new SilentStorage();
    RelayFollower.start(
        host,
        new Cluster(new UUID(0, 0), List.of(relay)),
        stored,
        DbConfig.defaults(),
        FeedConfig.defaults());
    world.runFor(Duration.ofSeconds(10));
    assertThat(stored.opens).isEqualTo(1);
    long probes = world.network().calls().getOrDefault(RelayLoad.ASK.name(), 0L);

    world.runFor(Duration.ofMinutes(1));
    assertThat(stored.opens).isGreaterThan(1);
    assertThat(world.network().calls().get(RelayLoad.ASK.name())).isGreaterThan(probes);
  }
}
