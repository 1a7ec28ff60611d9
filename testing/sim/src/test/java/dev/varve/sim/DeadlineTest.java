package dev.varve.sim;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.ExportRequest;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.simhost.SimHost;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads end with their time limits, and a peer still finds its way to a relay that works. */
class DeadlineTest {
  private static final Duration SLACK = Duration.ofMillis(100);
  private static final Object CLAIM = Claims.claim(1);
  private static final Query QUERY =
      Query.of("[:find (pull ?c [*]) :in $ ?c :where [?c :claim/number]]", CLAIM);
  private static final Set<String> WAIT_ONLY_FOR_A_DATE =
      Set.of("t", "schema", "bookmark", "since", "within", "asOf", "as", "isFiltered");
  private static final Set<String> NEVER_WAIT =
      Set.of(
          "info",
          "as",
          "bookmark",
          "subscribe",
          "status",
          "metrics",
          "metricsText",
          "openImport",
          "close");
  private static final Map<String, Consumer<Database>> READS =
      new TreeMap<>(
          Map.ofEntries(
              entry("pull", db -> db.pull("[*]", CLAIM)),
              entry("pullMany", db -> db.pullMany("[*]", List.of(CLAIM, Claims.claim(2)))),
              entry("entity", db -> db.entity(CLAIM)),
              entry("datoms", db -> db.datoms(Index.EAVT).forEach(_ -> {})),
              entry("indexRange", db -> db.indexRange("claim/number", null, null).forEach(_ -> {})),
              entry("history", db -> db.history(HistoryRequest.of(CLAIM))),
              entry("diff", db -> db.diff(CLAIM, db.asOf(2))),
              entry("query", db -> db.query(QUERY).value()),
              entry("stream", db -> db.stream(QUERY).value()),
              entry("with", db -> db.with(TxRequest.of(Claims.setReserve(1, 5))))));

  @Test
  void everyMethodIsTried() {
    assertThat(Stream.of(Database.class.getMethods()).map(Method::getName))
        .allMatch(name -> READS.containsKey(name) || WAIT_ONLY_FOR_A_DATE.contains(name));
    assertThat(Stream.of(Entity.class.getMethods()).map(Method::getName))
        .containsOnly("id", "get", "attributes");
    assertThat(Stream.of(Connection.class.getMethods()).map(Method::getName))
        .filteredOn(name ->
            !name.startsWith("transact") && !name.equals("importAll") && !NEVER_WAIT.contains(name))
        .containsOnly("db", "log", "checkpoint", "export");
  }

  @Test
  void anEntityAndANewerBasisEndInTimeToo() {
    Stage.play(
        1,
        stage -> {
          stage.trial.write("p3", Claims.file(IntStream.range(100, 200), 0, "open"));
          stage.world.runFor(Duration.ofSeconds(1));
          Connection peer = stage.restart("p1").peer();
          Entity claim =
              (Entity)
                  ((List<?>) peer.db().entity(List.of("party/id", 0)).get("claim/_party"))
                      .getLast();
          Basis later = Basis.NEWEST.atLeast(peer.db().t() + 1);
          List<SimHost> others =
              Stream.of(Role.STORAGE, Role.RELAY, Role.TRANSACTOR)
                  .flatMap(role -> stage.rig.setup.names(role).stream())
                  .map(stage.rig::host)
                  .toList();
          others.forEach(SimHost::pause);

          List<CompletableFuture<?>> calls =
              Stream.<Runnable>of(
                      () -> claim.get("claim/reserve"),
                      () -> claim.get("claim/_notes"),
                      claim::attributes,
                      () -> peer.db(later),
                      () -> peer.db(Basis.NEWEST.synced()),
                      () -> peer.log(1, later.minT()))
                  .<CompletableFuture<?>>map(read -> start(stage, read))
                  .toList();
          stage.world.runFor(Basis.DEFAULT_TIMEOUT.plus(SLACK));

          assertThat(calls)
              .allMatch(CompletableFuture::isCompletedExceptionally)
              .allSatisfy(call ->
                  assertThat(VarveException.from(call.exceptionNow()).code())
                      .isIn(ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE, ErrorCode.NOT_READY));
          others.forEach(SimHost::resume);
        });
  }

  @Test
  void everyReadEndsInTimeWhileAllNodesAreSilent() {
    Consumer<Stage> race =
        stage -> {
          Connection peer = stage.restart("p1").peer();
          Instant settled = Instants.ofMicros(peer.status().position().settledMicros());
          Database db = peer.db();
          Map<String, Runnable> reads = new TreeMap<>();
          reads.put("on a date", () -> db.asOf(settled).pull("[*]", CLAIM));
          READS.forEach((name, read) -> reads.put(name, () -> read.accept(db)));
          reads.put("log", () -> peer.log(2, 2).forEach(_ -> {}));
          reads.put("checkpoint", () -> peer.checkpoint(Basis.NEWEST));
          reads.put("export", () -> peer.export(Basis.NEWEST, ExportRequest.history(CLAIM)));
          List<SimHost> others =
              Stream.of(Role.STORAGE, Role.RELAY, Role.INDEXER)
                  .flatMap(role -> stage.rig.setup.names(role).stream())
                  .map(stage.rig::host)
                  .toList();
          others.forEach(SimHost::pause);
          Map<String, CompletableFuture<?>> calls = new TreeMap<>();
          reads.forEach((name, read) -> calls.put(name, start(stage, read)));
          CompletableFuture<?> brief = start(stage, () -> db.within(SLACK).pull("[*]", CLAIM));
          CompletableFuture<?> patient =
              start(stage, () -> db.within(Duration.ofMinutes(1)).pull("[*]", CLAIM));

          stage.world.runFor(SLACK.multipliedBy(2));
          assertThat(brief).isCompletedExceptionally();
          stage.world.runFor(Basis.DEFAULT_TIMEOUT);
          calls.forEach((name, call) -> {
            assertThat(call).as(name).isCompletedExceptionally();
            assertThat(VarveException.from(call.exceptionNow()).code())
                .as(name)
                .isIn(ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE);
          });
          assertThat(VarveException.from(calls.get("checkpoint").exceptionNow()).code())
              .isEqualTo(ErrorCode.TIMEOUT);
          others.forEach(SimHost::resume);
          // It is answered, unless the silence has made a node refuse it.
          stage.world.runUntil(patient::isDone);
          if (patient.isCompletedExceptionally()) {
            assertThat(VarveException.from(patient.exceptionNow()).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
          }
        };
    Stage.play(1, race);
    Stage.playWithoutRelays(race);
  }

  @Test
  void aRelayThatCannotReachStorageIsLeftAlthoughReadsEndSooner() {
    Stage.play(
        1,
        stage -> {
          stage.rig.start("r1");
          stage.until(() -> stage.rig.figure("r1", "t") > 0);
          Database db = stage.restart("p1").peer().db().within(Duration.ofSeconds(1));
          long old = Ids.transaction(stage.indexedT() / 2);
          try (var _ = stage.network.hold(Stage.from("r1", "segments.read"))) {
            assertThat(db.pull("[*]", Ids.transaction(2))).isNotNull();
            stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") > 0);
            assertThat(db.pull("[*]", old)).isNotNull();
          }
        });
  }

  @Test
  void aPeerIsSoonBackWithItsRelayAfterBothStoodStill() {
    Stage.play(stage -> {
      Database db = stage.restart("p1").peer().db();
      List<SimHost> machine = List.of(stage.rig.host("r1"), stage.rig.host("p1"));
      machine.getFirst().pause();
      CompletableFuture<?> read =
          start(stage, () -> db.query(QUERY.within(Duration.ofMinutes(5))).value());
      stage.world.runFor(Duration.ofMillis(5));
      machine.getLast().pause();
      stage.world.runFor(Duration.ofSeconds(15));
      machine.getLast().resume();
      stage.world.await(read);
      machine.getFirst().resume();

      stage.world.runFor(Duration.ofSeconds(10));
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
    });
  }

  @Test
  void aPeerIsSoonBackWithARelayThatHasFailedItAgainAndAgain() {
    Stage.play(
        1,
        stage -> {
          stage.restart("p1");
          for (int claim = 0; claim < 4; claim++) {
            try (var _ =
                stage.network.drop(
                    Stage.from("p1", Timed.READ.name()).and(m -> m.to().equals("r1")))) {
              assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(claim))).isTrue();
            }
            stage.world.runFor(Duration.ofMillis(10));
            assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(1);
            stage.world.runFor(Duration.ofSeconds(10));
            assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
          }
        });
  }

  @Test
  void aKnownBasisIsReadWhileOnlyTheRelaysAreSlow() {
    Stage.play(
        1,
        stage -> {
          stage.restart("p1");
          try (var _ = stage.network.hold(Stage.from("p1", Timed.READ.name()))) {
            assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(3))).isTrue();
          }
        });
  }

  @Test
  void aListIsReadWhicheverCallTheRelaysAreSlowWith() {
    Stage.play(
        1,
        stage -> {
          stage.trial.write("p3", Claims.file(IntStream.range(0, 100), 0, "open"));
          stage.trial.write("p3", Claims.file(IntStream.range(100, 600), 1, "open"));
          stage.world.runFor(Duration.ofSeconds(3));
          for (Rpc<?, ?> rpc :
              List.of(QueryProtocol.TIMED_QUERY, Timed.READ, Timed.VALUES, Timed.ESTIMATE)) {

            stage.restart("p1");
            try (var slow = stage.network.hold(Stage.from("p1", rpc.name()))) {
              assertThat(
                      stage.answers(
                          "p1",
                          Basis.NEWEST,
                          Question.claimsOfParty(
                              0, "open", !rpc.equals(QueryProtocol.TIMED_QUERY))))
                  .as(rpc.name())
                  .isTrue();
              assertThat(slow.caught()).as(rpc.name()).isPositive();
            }
          }
        });
  }

  @Test
  void readsGoOnWhileEveryRelayRefusesThemAndReturnAfterwards() {
    Stage.play(
        1,
        stage -> {
          stage.restart("p1");
          List<String> relays = stage.rig.setup.names(Role.RELAY);
          for (String relay : relays) {
            stage
                .rig
                .host(relay)
                .network()
                .serve(
                    Timed.READ,
                    (_, _) -> {
                      throw new VarveException(ErrorCode.OVERLOADED, "too much is under way");
                    });
          }
          for (int claim = 0; claim < Claims.CLAIMS; claim++) {
            assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(claim))).isTrue();
            stage.world.runFor(Duration.ofSeconds(2));
          }
          relays.forEach(stage.rig::start);
          stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") == 0);
        });
  }

  @Test
  void aReadOfSeveralCallsDoesNotSpendAllItsTimeOnSlowOnes() {
    Stage.play(
        1,
        stage -> {
          CompletableFuture<?> read = slowly(stage, Duration.ofMillis(1500), Basis.DEFAULT_TIMEOUT);
          assertThat(read).isCompleted();
        });
  }

  @Test
  void aReadThatRunsOutOfTimeGetsFurtherWhenItIsMadeAgain() {
    Stage.play(
        1,
        stage -> {
          Duration perCall = Duration.ofMillis(200);
          Duration limit = perCall.multipliedBy(5).dividedBy(2);
          assertThat(slowly(stage, perCall, limit)).isCompletedExceptionally();
          assertThat(IntStream.range(0, Claims.CLAIMS))
              .anyMatch(_ -> !again(stage, perCall, limit).isCompletedExceptionally());
        });
  }

  private static CompletableFuture<?> slowly(Stage stage, Duration perCall, Duration limit) {
    stage.restart("p1");
    return again(stage, perCall, limit);
  }

  /** Makes one read that resolves six claims in turn, while each call of a relay takes so long. */
  private static CompletableFuture<?> again(Stage stage, Duration perCall, Duration limit) {
    Database db = stage.rig.client("p1").peer().db();
    Host host = stage.rig.host("p1");
    CompletableFuture<?> read =
        start(
            stage,
            () ->
                host.limited(
                    limit,
                    () -> new VarveException(ErrorCode.TIMEOUT, "late"),
                    () ->
                        IntStream.range(0, 6).mapToObj(i -> db.entity(Claims.claim(i))).toList()));
    while (!read.isDone()) {
      try (var _ = stage.network.hold(Stage.from("p1", Timed.READ.name()))) {
        stage.world.runFor(perCall);
      }
    }
    return read;
  }

  private static CompletableFuture<?> start(Stage stage, Runnable read) {
    return stage
        .rig
        .host("p1")
        .spawn(() -> {
          read.run();
          return true;
        });
  }
}
