package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Sender;
import dev.varve.index.run.RunConfig;
import dev.varve.model.TxResult;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a writer with no file asks of storage, and what waits for it meanwhile. */
class ColdWriterTest {
  /** They are made in one transaction, which is so large that no warm-up loads them. */
  private static final int CLAIMS = 2000;

  private static final int FIELDS = 20;
  private static final String COUNT = "[:db/add [:claim/number \"C%s\"] :claim/count 1]";
  private static final String NOTE = "[:db/cas [:note/key \"N%s\"] :claim/count 0 1]";

  private final Rig rig = new Rig();
  private final DistantSegments storage = new DistantSegments(rig.peer, rig.segments);
  private int sent;

  ColdWriterTest() {
    rig.b.host.kill();
    rig.startIndexer();
    rig.a.commit(
        "more schema",
        """
        {:db/ident :note/key :db/valueType :string :db/cardinality :one :db/unique :identity}
        {:db/ident :claim/related :db/valueType :ref :db/cardinality :one}
        """
            + each(FIELDS, "{:db/ident :claim/f# :db/valueType :long :db/cardinality :one}"));
    rig.a.commit(
        "claims",
        each(CLAIMS, "{:claim/number \"C#\" :claim/notes [{:note/key \"N#\" :claim/count 0}]}"));
    rig.a.commit("recent", each(50, "{:claim/number \"R#\"}"));
    rig.run(5000);
    rig.a.host.kill();
    rig.log.expireLease();
  }

  @Test
  void aComponentComesWithItsOwnerAndIsNotLookedUp() {
    Rig.Node writer = warmedUp();
    writer.commit("first", COUNT.formatted(0) + NOTE.formatted(0));
    long lookups = writer.figure("db_fetched_keys");

    commitAll(writer, 100, i -> COUNT.formatted(i) + NOTE.formatted(i));

    assertThat(writer.figure("db_fetched_keys") - lookups).isLessThan(50);
  }

  @Test
  void aComponentOfAnotherOwnerIsStillFoundAndChecked() {
    Rig.Node writer = warmedUp();
    writer.commit("first", COUNT.formatted(0) + NOTE.formatted(0));
    String stale = COUNT.formatted(1) + "[:db/cas [:note/key \"N2\"] :claim/count 7 1]";

    assertThat(rig.outcome(writer.send("stale", stale))).isEqualTo("cas");
    assertThat(rig.outcome(writer.send("right", COUNT.formatted(3) + NOTE.formatted(4))))
        .startsWith("t=");
  }

  @Test
  void waitingWritesShareAFetchHoweverManyAttributesTheyChange() {
    Rig.Node writer = writingAndCold();
    long fetches = writer.figure("run_fetches");

    commitAll(
        writer, 250, i -> "{:claim/number \"C%s\" %s}".formatted(i, each(FIELDS, ":claim/f# 1 ")));

    assertThat(writer.figure("run_fetches") - fetches).isLessThan(150);
  }

  @Test
  void anEntityThatIsReferredToOnceIsNotLoaded() {
    Rig.Node writer = writingAndCold();

    commitAll(writer, 200, "{:claim/related [:claim/number \"C%s\"]}"::formatted);

    assertThat(writer.figure("present_loads")).isLessThan(100);
  }

  @Test
  void itsWarmUpWaitsUntilItsBacklogIsGone() {
    Rig.Node writer = writingAndCold();

    commitAll(writer, CLAIMS - 1, COUNT::formatted);

    assertThat(isWarm(writer)).isFalse();
    rig.world.runUntil(() -> isWarm(writer), Duration.ofSeconds(3));
  }

  @Test
  void whatStillWaitsForItsTurnIsRefusedBeforeItsCallerGivesUp() {
    rig.new Node("a", storage, RunConfig.defaults()).awaitWriting();
    rig.run(5000);
    Rig.Client client = rig.new Client(rig.peer);
    rig.world.await(client.send("hello", ""));
    storage.roundTrip = Duration.ofSeconds(3);
    List<CompletableFuture<TxResult>> calls =
        IntStream.range(0, 600)
            .mapToObj(i ->
                client.send(Sender.SELF, "late" + i, COUNT.formatted(i), Duration.ofSeconds(2)))
            .toList();
    assertThat(calls).map(rig::outcome).filteredOn("overloaded"::equals).hasSizeGreaterThan(300);
  }

  @Test
  void thoseDoNotCountAsServed() {
    rig.new Node("a", storage, RunConfig.defaults()).awaitWriting();
    List<TxProtocol.Shortfall> heard = new ArrayList<>();
    rig.world
        .host(rig.cluster.node("b"))
        .network()
        .serve(
            TxProtocol.BEHIND,
            (_, shortfall) -> {
              heard.add(shortfall);
              return Unit.done();
            });
    rig.run(5000);
    Rig.Client client = rig.new Client(rig.peer);
    rig.world.await(client.send("hello", ""));
    storage.roundTrip = Duration.ofMinutes(1);
    for (int i = 0; i < 1500; i++) {
      client.send(Sender.SELF, "late" + i, COUNT.formatted(i), Duration.ofSeconds(2));
      rig.run(10);
    }
    assertThat(heard.getLast().rate()).isZero();
  }

  @Test
  void aStandbyLeavesStorageToABusyColdWriterButNotForEver() {
    Rig.Node writer = writingAndCold();
    storage.roundTrip = Duration.ofMinutes(10);
    writer.send("stuck", COUNT.formatted(0));
    Rig.Node standby = rig.restart("b", new DistantSegments(rig.peer, rig.segments));

    rig.run(100_000);
    assertThat(isWarm(standby)).isFalse();
    rig.run(25_000);
    assertThat(isWarm(standby)).isTrue();
  }

  private Rig.Node warmedUp() {
    Rig.Node writer = rig.restart("a");
    writer.awaitWriting();
    rig.run(2000);
    return writer;
  }

  private Rig.Node writingAndCold() {
    storage.roundTrip = Duration.ofMillis(100);
    Rig.Node writer = rig.restart("a", storage);
    writer.awaitWriting();
    assertThat(isWarm(writer)).isFalse();
    return writer;
  }

  private void commitAll(Rig.Node writer, int count, IntFunction<String> operations) {
    List<CompletableFuture<TxResult>> replies =
        IntStream.rangeClosed(1, count)
            .mapToObj(i -> writer.send("k" + sent++, operations.apply(i)))
            .toList();
    replies.forEach(rig.world::await);
  }

  private static boolean isWarm(Rig.Node node) {
    return node.figure("transactor_warm") == 1;
  }

  private static String each(int count, String pattern) {
    return IntStream.range(0, count)
        .mapToObj(i -> pattern.replace("#", String.valueOf(i)))
        .collect(Collectors.joining());
  }
}
