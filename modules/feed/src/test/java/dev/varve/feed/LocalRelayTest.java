package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Batch;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LocalRelayTest {
  private static final List<Datom> DATOMS =
      List.of(
          new Datom(9, 70, "open", 3, true),
          new Datom(9, 70, "open", 5, false),
          new Datom(4, 71, 12L, 2, true));

  private final SimWorld world = new SimWorld(1);
  private final Storage relays = new Storage();
  private final Storage own = new Storage();
  private Host host;
  private Address relay = new Address("r1", 1);
  private Address keeper = new Address("s9", 1);

  LocalRelayTest() {
    Host server = world.host("r1", Role.RELAY, relay);
    RunsServer.start(server, List.of(), relays, server.newLoop("roots"), FeedConfig.defaults());
  }

  @Test
  void aPeerOnTheRelaysMachineReadsThroughIt() {
    assertThat(fetch(open("p1")))
        .containsExactly(new Runs.Fetched(DATOMS, true), new Runs.Fetched(List.of(), false));
    assertThat(List.of(relays.reads, own.reads)).containsExactly(1, 0);
  }

  @Test
  void aWholeSearchForLastDatomsIsOneCall() {
    Runs runs = open("p1");
    assertThat(
            world.<List<Datom>>run(
                () -> host.await(runs.latest(List.of(new Runs.Seek(9, 70, 0)), 10))))
        .containsExactly(DATOMS.get(1));
    assertThat(List.of(relays.reads, own.reads)).containsExactly(1, 0);
  }

  @Test
  void aListThatTheRelayCannotMakeIsLeftToThePeer() {
    relays.indexedT = 9;
    Runs runs = open("p1");
    Listing.Wish wish =
        new Listing.Wish(List.of(new Listing.Value(70, "open")), List.of(72), 20, 72, false);
    Listing listing = new Listing(new Listing.Value(71, 12L), 10, wish, List.of(9L));
    assertThat(RunsProtocol.LIST.request().decode(RunsProtocol.LIST.request().encode(listing)))
        .isEqualTo(listing);
    assertThat(world.<Listing.Found>run(() -> host.await(runs.list(listing))).complete()).isFalse();
  }

  @Test
  void aPeerElsewhereReadsStorage() {
    fetch(open("p2"));
    assertThat(List.of(relays.reads, own.reads)).containsExactly(0, 1);
  }

  @Test
  void aPeerOnTheSameMachineAsAllOfStorageReadsIt() {
    keeper = new Address("s1", 1);
    fetch(open("p1"));
    assertThat(List.of(relays.reads, own.reads)).containsExactly(0, 1);
  }

  @Test
  void aRelayWhoseRootIsOlderAnswersNothing() {
    relays.indexedT = 9;
    assertThat(fetch(open("p1")).getFirst().datoms()).isEqualTo(DATOMS);
    assertThat(List.of(relays.reads, own.reads)).containsExactly(0, 1);
  }

  @Test
  void aDateIsCutAtThePeersOwnRoot() {
    relays.indexedT = 20;
    Runs runs = open("p1");
    assertThat(world.<Long>run(() -> host.await(runs.tAt(99)))).isEqualTo(10);
  }

  @Test
  void aSilentRelayCostsOneWaitAndIsUsedAgainOnceItAnswers() {
    Runs runs = open("p1");
    world.network().isolate("r1");
    fetch(runs);
    long startNs = host.nowNs();
    fetch(runs);
    assertThat(host.nowNs() - startNs).isLessThan(1_000_000);

    world.network().heal();
    for (int i = 0; i < 3; i++) {
      world.run(() -> host.await(host.delay(Duration.ofSeconds(1))));
      fetch(runs);
    }
    assertThat(relays.reads).isPositive();
  }

  @Test
  void aRelayThatIsOnlySlowIsWaitedFor() {
    Runs runs = open("p1");
    relays.ready = host.delay(Duration.ofSeconds(3));
    assertThat(fetch(runs).getFirst().datoms()).isEqualTo(DATOMS);
    assertThat(own.reads).isZero();
  }

  @Test
  void aRelayThatCannotReachStorageIsNotWaitedForUntilItCan() {
    Runs runs = open("p1");
    relays.reached =
        () ->
            host.delay(Duration.ofSeconds(6))
                .thenCompose(_ ->
                    CompletableFuture.failedFuture(
                        new VarveException(ErrorCode.UNAVAILABLE, "cut off")));
    long cutNs = host.nowNs();
    fetch(runs);
    assertThat(Duration.ofNanos(host.nowNs() - cutNs)).isLessThan(Duration.ofMillis(2500));
    for (int i = 0; i < 10; i++) {
      long startNs = host.nowNs();
      assertThat(fetch(runs).getFirst().datoms()).isEqualTo(DATOMS);
      assertThat(host.nowNs() - startNs).isLessThan(1_000_000);
      world.runFor(Duration.ofSeconds(1));
    }

    relays.reached = Unit::done;
    for (int i = 0; i < 10; i++) {
      world.runFor(Duration.ofSeconds(1));
      fetch(runs);
    }
    assertThat(relays.reads).isPositive();
  }

  @Test
  void aBusyRelayThatFallsSilentIsNotWaitedForToTheEnd() {
    Runs runs = open("p1");
    relays.ready = new CompletableFuture<>();
    world.schedule(Duration.ofSeconds(1), () -> world.network().isolate("r1"));
    long startNs = host.nowNs();
    assertThat(fetch(runs).getFirst().datoms()).isEqualTo(DATOMS);
    assertThat(Duration.ofNanos(host.nowNs() - startNs)).isLessThan(Duration.ofMillis(2500));
  }

  @Test
  void aRelayOfAReleaseThatMadeNoReadsCostsNoWait() {
    relay = new Address("r2", 1);
    world.host("r2", Role.RELAY, relay);
    Runs runs = open("p2");
    long startNs = host.nowNs();
    assertThat(fetch(runs).getFirst().datoms()).isEqualTo(DATOMS);
    fetch(runs);
    assertThat(host.nowNs() - startNs).isLessThan(50_000_000);
    assertThat(host.metrics().counts()).containsEntry("relayed_reads", 1L);
  }

  private Runs open(String peer) {
    host = world.host(peer, Role.PEER, new Address(peer, 1));
    Cluster cluster =
        new Cluster(
            new UUID(1, 1),
            List.of(
                new Cluster.Node("r1", Role.RELAY, relay, relay, false, false),
                new Cluster.Node("s", Role.STORAGE, keeper, keeper, true, true)));
    return LocalRelay.find(host, cluster)
        .<StoredDatabase>map(found -> LocalRelay.at(found, own, host, FeedConfig.defaults()))
        .orElse(own)
        .newest()
        .join()
        .runs();
  }

  private List<Runs.Fetched> fetch(Runs runs) {
    Runs.Read read = new Runs.Read(Scan.value(70, "open"), 0, runs.indexedT(), false);
    return world.run(() -> host.await(runs.fetch(List.of(read, read), 100)));
  }

  /** Counts its short reads, and dates everything at its last transaction. */
  private static final class Storage implements StoredDatabase {
    long indexedT = 10;
    int reads;
    CompletableFuture<?> ready = Unit.done();
    Supplier<CompletableFuture<?>> reached = Unit::done;

    @Override
    public CompletableFuture<Opened> newest() {
      Runs runs =
          (Runs)
              Proxy.newProxyInstance(
                  Runs.class.getClassLoader(),
                  new Class<?>[] {Runs.class},
                  (_, method, _) ->
                      switch (method.getName()) {
                        case "indexedT", "reachBack" -> indexedT;
                        case "mayHoldField" -> true;
                        case "tAt" -> CompletableFuture.completedFuture(indexedT);
                        case "list" -> CompletableFuture.completedFuture(Listing.Found.NOTHING);
                        case "latest" -> {
                          reads++;
                          yield CompletableFuture.completedFuture(List.of(DATOMS.get(1)));
                        }
                        default -> {
                          reads++;
                          yield CompletableFuture.completedFuture(
                              List.of(
                                  new Runs.Fetched(DATOMS, true),
                                  new Runs.Fetched(List.of(), false)));
                        }
                      });
      return reached.get().thenCompose(_ -> ready).thenApply(_ -> new Opened(null, runs));
    }

    @Override
    public CompletableFuture<Position> indexed() {
      return reached.get().thenApply(_ -> Position.start(true));
    }

    @Override
    public CompletableFuture<Batch> log(long afterT, int maxBytes) {
      throw new UnsupportedOperationException();
    }
  }
}
