package dev.varve.simhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Disk;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SimWorldTest {
  private static final Address SERVER = new Address("server", 1);
  private static final Rpc<String, String> ECHO =
      Rpc.restricted("echo", String.class, String.class, Role.PEER);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimWorld world = new SimWorld(1);
  private final SimHost server = world.host("server", Role.STORAGE, SERVER);
  private final SimHost client = world.host("client", Role.PEER);
  private final List<String> heard = new ArrayList<>();

  SimWorldTest() {
    server
        .network()
        .serve(
            ECHO,
            (caller, text) -> {
              heard.add(text);
              return CompletableFuture.completedFuture(caller.name() + ":" + text);
            });
  }

  private CompletableFuture<String> echo(SimHost from, String text) {
    return from.network()
        .call(SERVER, ECHO, text, SECOND)
        .exceptionally(e -> VarveException.from(e).code().name());
  }

  @Test
  void aByteThatIsFlippedBeforeItsSyncReachesTheDeviceFlipped() throws IOException {
    try (Disk.OpenFile file = server.disk().create("f")) {
      file.write(0, new byte[3], 0, 3);
      world.disk("server").flipByte("f", 1);
      file.sync();
    }
    assertThat(server.disk().readAllUncached("f"))
        .isNotEqualTo(new byte[3])
        .isEqualTo(world.disk("server").copy().files().get("f"));
  }

  @Test
  void fibersBlockInVirtualTime() {
    String reply =
        world.run(() -> {
          client.await(client.delay(Duration.ofMinutes(5)));
          return client.await(echo(client, "a"));
        });
    assertThat(reply).isEqualTo("client:a");
    assertThat(world.elapsed().toSeconds()).isEqualTo(300);
  }

  @Test
  void oneFibersAttemptDoesNotPassToAnother() {
    Supplier<String> useDisk =
        () -> {
          try {
            server.disk().create("file").sync();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return "done";
        };
    server.spawn(() -> String.valueOf(NonBlockingAttempt.attempt(useDisk)));
    Supplier<String> keepWaiting =
        () -> {
          for (int i = 0; i < 1000; i++) {
            client.await(client.delay(Duration.ofNanos(10_000)));
          }
          return "waited";
        };
    assertThat(world.await(client.spawn(keepWaiting::get))).isEqualTo("waited");
  }

  @Test
  void rolesAreChecked() {
    assertThat(world.await(echo(world.host("relay", Role.RELAY), "a"))).isEqualTo("FORBIDDEN");
  }

  @Test
  void aKilledHostRefusesAndOneWithoutPowerIsSilent() {
    server.kill();
    assertThat(world.await(echo(client, "a"))).isEqualTo("UNAVAILABLE");
    world.host("server", Role.STORAGE, SERVER).powerLoss();
    assertThat(world.await(echo(client, "a"))).isEqualTo("UNKNOWN_OUTCOME");
  }

  @Test
  void aPausedHostHandlesARequestAfterItsCallerGaveUp() {
    server.pause();
    assertThat(world.await(echo(client, "a"))).isEqualTo("UNKNOWN_OUTCOME");
    assertThat(heard).isEmpty();
    server.resume();
    world.runFor(SECOND);
    assertThat(heard).containsExactly("a");
  }

  @Test
  void aOneWayCutLosesOnlyTheReply() {
    world.network().cut("server", "client");
    assertThat(world.await(echo(client, "a"))).isEqualTo("UNKNOWN_OUTCOME");
    world.network().heal();
    assertThat(world.await(echo(client, "b"))).isEqualTo("client:b");
    assertThat(heard).containsExactly("a", "b");
  }

  @Test
  void aHeldRequestIsOvertaken() {
    try (SimNetwork.Trap trap = world.network().hold(SimNetwork.requests("echo"))) {
      echo(client, "first");
      trap.disarm();
      world.await(echo(client, "second"));
    }
    world.runFor(SECOND);
    assertThat(heard).containsExactly("second", "first");
  }

  @Test
  void blockingInATimerFailsTheTest() {
    client.schedule(SECOND, () -> client.await(Unit.done()));
    assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContaining("blocked");
  }

  @Test
  void blockingWithAMonitorFailsTheTest() {
    Callable<Unit> sleepLocked =
        () -> {
          synchronized (this) {
            return client.await(client.delay(SECOND));
          }
        };
    assertThatThrownBy(() -> world.run(sleepLocked)).hasMessageContaining("with a lock held");
  }

  @Test
  void theTestKeepsItsMonitorWhileFibersBlock() {
    synchronized (this) {
      client.spawn(() -> client.await(client.delay(SECOND.multipliedBy(2))));
      world.runFor(SECOND);
      assertThat(Thread.holdsLock(this)).isTrue();
    }
  }

  @Test
  void aLoopThatThrowsFailsTheTest() {
    client.newLoop("loop").execute(() -> List.of().getFirst());
    assertThatThrownBy(() -> world.runFor(SECOND)).hasMessageContaining("uncaught on client");
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndSomeOfTheRest() throws Exception {
    Set<Integer> sizes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimWorld trial = new SimWorld(seed);
      SimHost host = trial.host("node", Role.STORAGE);
      host.disk().replace("d/kept", new byte[] {1, 2});
      host.disk().create("d/loose").write(0, new byte[2], 0, 2);
      host.powerLoss();
      assertThat(trial.host("node", Role.STORAGE).disk().readAll("d/kept")).containsExactly(1, 2);
      sizes.add(trial.disk("node").files().getOrDefault("d/loose", -1));
    }
    assertThat(sizes).containsExactly(-1, 0, 1, 2);
  }

  @Test
  void aSeedReplays() {
    assertThat(chatter(7)).isEqualTo(chatter(7)).isNotEqualTo(chatter(8));
  }

  private static long chatter(long seed) {
    SimWorld world = new SimWorld(seed);
    SimHost server = world.host("server", Role.STORAGE, SERVER);
    server.network().serve(ECHO, (_, text) -> server.spawn(() -> text));
    world.network().loss(0.1);
    for (int i = 0; i < 5; i++) {
      SimHost peer = world.host("peer" + i, Role.PEER);
      peer.newLoop("chat")
          .every(
              Duration.ofMillis(1),
              () -> peer.network().call(SERVER, ECHO, "" + peer.random().nextInt(), SECOND));
    }
    world.runFor(SECOND);
    return world.traceHash();
  }
}
