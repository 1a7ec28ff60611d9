package dev.varve.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.Client;
import dev.varve.model.ErrorCode;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.protocol.TxProtocol.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final List<String> FUNCTIONS = List.of("claims/pay");

  private final LocalNetwork network = new LocalNetwork();
  private final Cluster cluster = new Cluster(new UUID(0, 1), List.of(node("a"), node("b")));
  @AutoClose private final Host writer = host("a", Role.TRANSACTOR);
  @AutoClose private final Host standby = host("b", Role.TRANSACTOR);
  @AutoClose private final Host admin = host("admin", Role.ADMIN);

  @Test
  void itWaitsUntilTheSuccessorIsWarm() {
    AtomicInteger asked = new AtomicInteger();
    say(writer, () -> new Standing(0, true, true, false, false, FUNCTIONS));
    say(
        standby,
        () -> new Standing(0, false, asked.incrementAndGet() > 4, false, false, FUNCTIONS));
    Handover.awaitFit(admin, cluster, cluster.node("b"));
    assertThat(asked.get()).isGreaterThan(4);
  }

  @Test
  void itRefusesASuccessorThatLacksAFunction() {
    say(writer, () -> new Standing(0, true, true, false, false, FUNCTIONS));
    say(standby, () -> new Standing(0, false, true, false, false, List.of()));
    assertThatThrownBy(() -> Handover.awaitFit(admin, cluster, cluster.node("b")))
        .hasMessageContaining("b lacks [claims/pay], which a has");
  }

  @Test
  void aHealthyStandbyCountsOnlyOnceItHasReadTheLog() {
    AtomicInteger asked = new AtomicInteger();
    Supplier<List<Client.Health>> stuckAtThree =
        () ->
            List.of(
                new Client.Health(
                    node("b"), null, Map.of("t", Math.min(asked.incrementAndGet(), 3L)), ""));
    assertThat(Successors.reach(3, admin, stuckAtThree, Duration.ofMinutes(1))).isTrue();
    assertThat(Successors.reach(4, admin, stuckAtThree, Duration.ofMillis(200))).isFalse();
  }

  @Test
  void itChoosesNoStandbyThatIsFailing() {
    Client.Health failing =
        new Client.Health(node("a"), ErrorCode.UNAVAILABLE, Map.of("t", 9L), "no storage");
    Client.Health sound = new Client.Health(node("b"), null, Map.of("t", 8L), "");
    assertThat(Handover.standby(List.of(failing, sound))).isEqualTo(node("b"));
  }

  private static void say(Host transactor, Supplier<Standing> standing) {
    transactor
        .network()
        .serve(TxProtocol.STANDING, (_, _) -> CompletableFuture.completedFuture(standing.get()));
  }

  private Host host(String name, Role role) {
    return network.host(name, role, new Address(name, 1), null);
  }

  private static Cluster.Node node(String name) {
    return new Cluster.Node(
        name, Role.TRANSACTOR, new Address(name, 1), new Address(name, 2), false, false);
  }
}
