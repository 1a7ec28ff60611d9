package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peers among relays that have no database. */
class RelaysTest {
  private static final int PEERS = 25;
  private static final Position NOW = new Position(1, 1, true);
  private static final Rpc<Unit, Unit> POLL = Rpc.open("poll", Unit.class, Unit.class);

  private final SimWorld world = new SimWorld(1);

  @Test
  void aLostRelaysPeersSpreadOverTheOthersAndReturnGradually() {
    List<Cluster.Node> nodes =
        IntStream.range(0, 20)
            .mapToObj(i -> "relay-" + (char) ('a' + i))
            .map(name ->
                new Cluster.Node(
                    name, Role.RELAY, new Address(name, 1), new Address(name, 2), false, false))
            .toList();
    List<SimHost> relays = nodes.stream().map(world::host).toList();
    relays.forEach(relay -> relay.network().serve(POLL, (_, _) -> Unit.done()));
    relays.forEach(relay ->
        relay
            .network()
            .serve(
                RelayLoad.ASK,
                (_, _) ->
                    CompletableFuture.completedFuture(
                        new RelayLoad(relay.nowNs(), true, true, false, 0))));
    Cluster cluster = new Cluster(new UUID(0, 0), nodes);
    List<Relays> peers = new ArrayList<>();
    for (int i = 0; i < PEERS; i++) {
      peers.add(start(world.host("peer-" + i + "a", Role.PEER), cluster));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(shares(peers)).containsOnlyKeys("relay-a");

    relays.getFirst().pause();
    world.runFor(Duration.ofMillis(200));
    assertThat(shares(peers)).doesNotContainKey("relay-a").hasSizeGreaterThan(10);
    assertThat(shares(peers).values()).allMatch(count -> count <= 5);

    world.runFor(Duration.ofSeconds(20));
    relays.getFirst().resume();
    long back = 0;
    for (int second = 0; second < 12; second++) {
      world.runFor(Duration.ofSeconds(1));
      long now = shares(peers).getOrDefault("relay-a", 0L);
      assertThat(now - back).isLessThanOrEqualTo(PEERS / 3);
      back = now;
    }
    assertThat(back).isEqualTo(PEERS);
  }

  @ParameterizedTest
  @CsvSource({"true, relay", "false, storage"})
  void aLateCallGoesToStorageUnlessItsRelayIsFilling(boolean filling, String source) {
    Cluster.Node node =
        new Cluster.Node("r", Role.RELAY, new Address("r", 1), new Address("r", 2), false, false);
    SimHost relay = world.host(node);
    Rpc<Timed<Unit>, Unit> slow = Timed.of(POLL);
    relay.network().serve(POLL, (_, _) -> Unit.done());
    relay.network().serve(slow, (_, _) -> relay.delay(Duration.ofSeconds(4)));
    relay
        .network()
        .serve(
            RelayLoad.ASK,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new RelayLoad(relay.nowNs(), true, false, filling, 0)));
    SimHost host = world.host("p", Role.PEER);
    Relays peer = start(host, new Cluster(new UUID(0, 0), List.of(node)));
    world.runFor(Duration.ofSeconds(1));

    CompletableFuture<String> answer =
        host.spawn(
            () -> peer.read(Timed.Priority.CLAIM, slow, Unit.UNIT, _ -> "relay", () -> "storage"));
    world.runFor(Duration.ofSeconds(5));
    assertThat(answer).isCompletedWithValue(source);
  }

  private static Relays start(SimHost host, Cluster cluster) {
    Relays relays = new Relays(host, cluster, new SilentStorage(), () -> NOW);
    relays.start();
    host.<Unit>spawn(() -> {
      while (true) {
        var _ = relays.poll(POLL, Unit.UNIT, Duration.ZERO);
        host.await(host.delay(Duration.ofMillis(30)));
      }
    });
    return relays;
  }

  private static Map<String, Long> shares(List<Relays> peers) {
    return peers.stream()
        .collect(
            Collectors.groupingBy(
                peer -> Objects.requireNonNull(peer.choice.inUse()).address.host(),
                Collectors.counting()));
  }
}
