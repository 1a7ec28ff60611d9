package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.RelayLoad;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two relays in each of two zones, whose queues grow with their peers, and 80 unlisted peers. */
class LoadBalancerTest {
  private static final int PEERS = 80;
  private static final List<String> NAMES = List.of("a-relay0", "a-relay1", "b-relay2", "b-relay3");

  private final SimWorld world = new SimWorld(1);
  private final List<Relays> peers = new ArrayList<>();
  private final int[] capacity = {50, 50, 50, 50};
  private final long[] slowerNs = new long[NAMES.size()];
  private final boolean[] warm = {true, true, true, true};

  LoadBalancerTest() {
    world.network().delay(Duration.ofNanos(80_000), Duration.ofNanos(160_000));
    world
        .network()
        .distance((from, to) -> Duration.ofMillis(from.charAt(0) == to.charAt(0) ? 0 : 1));
    Cluster cluster =
        new Cluster(new UUID(0, 0), IntStream.range(0, 4).mapToObj(this::relay).toList());
    for (int i = 0; i < PEERS; i++) {
      SimHost host = world.host((i < PEERS / 2 ? "a-" : "b-") + i + "-peer", Role.PEER);
      Relays relays = new Relays(host, cluster, new SilentStorage(), () -> Position.start(false));
      relays.start();
      peers.add(relays);
    }
    world.runFor(Duration.ofMinutes(5));
  }

  @Test
  void peersFindTheirZoneByItsRoundTripAndThenStay() {
    assertThat(peers.subList(0, PEERS / 2)).allMatch(peer -> place(peer) < 2);
    assertThat(peers.subList(PEERS / 2, PEERS)).allMatch(peer -> place(peer) >= 2);
    List<Integer> settled = peers.stream().map(LoadBalancerTest::place).toList();
    world.runFor(Duration.ofMinutes(1));
    assertThat(peers.stream().map(LoadBalancerTest::place)).isEqualTo(settled);
  }

  @Test
  void aSlowRelayKeepsTheShareThatItCanServe() {
    capacity[0] = 12;
    world.runFor(Duration.ofSeconds(10));
    assertThat(share(0)).isBetween(5L, 11L);
  }

  @Test
  void aShortQueueSendsNoPeerOutOfItsZone() {
    slowerNs[0] = slowerNs[1] = Duration.ofMillis(4).toNanos();
    world.runFor(Duration.ofMinutes(2));
    assertThat(share(0) + share(1)).as("peers in the zone").isEqualTo(PEERS / 2);
  }

  @Test
  void aRelayThatIsALittleNearerDrawsNoPeers() {
    world.network().distance((_, to) -> Duration.ofMillis(to.equals(NAMES.getFirst()) ? 1 : 2));
    world.runFor(Duration.ofMinutes(5));
    assertThat(share(0)).isLessThan(PEERS / 3);
  }

  @Test
  void aFullZoneSpillsOverWithoutFlappingAndGetsItsPeersBack() {
    capacity[0] = capacity[1] = 16;
    world.runFor(Duration.ofMinutes(2));
    List<Integer> settled = peers.stream().map(LoadBalancerTest::place).toList();
    world.runFor(Duration.ofMinutes(1));
    assertThat(peers.stream().map(LoadBalancerTest::place)).isEqualTo(settled);
    assertThat(share(0) + share(1)).isBetween(24L, 30L);

    capacity[0] = capacity[1] = 50;
    world.runFor(Duration.ofMinutes(1));
    assertThat(share(0) + share(1)).isEqualTo(PEERS / 2);
  }

  @Test
  void aLoadingRelayIsLeftToLoad() {
    warm[0] = false;
    world.runFor(Duration.ofSeconds(30));
    assertThat(share(0)).isZero();
  }

  private Cluster.Node relay(int place) {
    String name = NAMES.get(place);
    Cluster.Node node =
        new Cluster.Node(
            name, Role.RELAY, new Address(name, 1), new Address(name, 2), false, false);
    SimHost host = world.host(node);
    host.network()
        .serve(
            RelayLoad.ASK,
            (_, _) -> {
              double busy = Math.min(0.998, (double) share(place) / capacity[place]);
              long queuedNs = slowerNs[place] + (long) (100_000 * busy / (1 - busy));
              return CompletableFuture.completedFuture(
                  new RelayLoad(host.nowNs(), true, warm[place], false, queuedNs));
            });
    return node;
  }

  private static int place(Relays peer) {
    return NAMES.indexOf(Objects.requireNonNull(peer.choice.inUse()).address.host());
  }

  private long share(int place) {
    return peers.stream().filter(peer -> place(peer) == place).count();
  }
}
