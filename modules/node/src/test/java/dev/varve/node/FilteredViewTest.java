package dev.varve.node;

import static dev.varve.node.Office.ABE;
import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.NOTES;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.ExportRequest;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.ImportWriter;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a user's view keeps its rights, and what it does while its peer is in trouble. */
class FilteredViewTest {
  private static final Duration PAST_THE_LEASE = Duration.ofSeconds(302);
  private static final Duration LIMIT_WITH_SLACK = Basis.DEFAULT_TIMEOUT.plusMillis(100);
  private static final String WITHHOLD = "[:db/withhold $hail :note/body 2]";
  private static final String MOVE = "[:db/add $north :claim/region \"south\"]";
  private static final TxRequest NOTHING = TxRequest.of(List.of());

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(
          new UUID(0, 1),
          List.of(
              node("storage", Role.STORAGE),
              node("writer", Role.TRANSACTOR),
              node("indexer", Role.INDEXER)));
  private final SimHost host;
  private final Connection varve;
  private final Office office;

  FilteredViewTest() {
    cluster
        .nodes()
        .forEach(node ->
            Nodes.start(
                world.host(node),
                cluster,
                node.role(),
                NodeConfig.defaults().withIndexAfter(1000)));
    host = world.host("admin", Role.ADMIN);
    Nodes.create(host, cluster, false);
    varve = Peer.start(host, cluster, PeerConfig.defaults());
    office = new Office(varve);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatIsCutOffEndsItsViewsWhetherOrNotItHasHeardOfRights(boolean hasHeard) {
    Connection app = application(world.host("app", Role.PEER), hasHeard);
    Database kept = app.as(ABE).db();
    world.network().isolate("app");
    office.guarded().write(ADMIN, WITHHOLD);
    world.runFor(Duration.ofMinutes(4));
    assertThat(app.as(ABE).db().query(NOTES)).contains("Hail");

    world.runFor(Duration.ofSeconds(62));
    refusal(ErrorCode.UNAVAILABLE, () -> app.as(ABE).db());
    refusal(ErrorCode.UNAVAILABLE, () -> kept.query(NOTES));
    assertThat(app.db().query(NOTES)).contains("Hail");

    world.network().heal();
    world.runFor(Duration.ofSeconds(30));
    assertThat(kept.query(NOTES)).containsExactly("Flood", "Whiplash");
  }

  @Test
  void aMachinesSleepCounts() {
    SimHost machine = world.host("app", Role.PEER);
    Connection app = application(machine, true);
    world.network().isolate("app");
    machine.jumpClock(PAST_THE_LEASE);
    refusal(ErrorCode.UNAVAILABLE, () -> app.as(ABE).db());
    world.network().heal();
    world.runFor(Duration.ofSeconds(30));
    assertThat(app.as(ABE).db().query(NOTES)).contains("Hail");
  }

  @ParameterizedTest
  @ValueSource(strings = {WITHHOLD, MOVE})
  void nothingThatIsKeptOutlastsTheLease(String change) {
    Connection view = office.guarded().varve.as(ANN);
    Database db = view.db();
    Entity note = db.entity(office.id("hail"));
    Iterator<Transaction> log = view.log(2, 2).iterator();
    Iterable<Fact> facts = db.datoms(Index.AEVT, "note/body");
    Iterator<Fact> scan = facts.iterator();
    Iterator<?> stream = db.stream(NOTES).iterator();
    QueryResult ofSource =
        varve.db().query(Query.of("[:find [?text ...] :in $v :where [$v _ :note/body ?text]]", db));
    Database tried = db.with(NOTHING).after();
    office.write(ADMIN, change);
    world.runFor(PAST_THE_LEASE);

    assertThat(db.query(NOTES)).isEmpty();
    assertThat(facts).isEmpty();
    assertThat(note.get("note/body")).isNull();
    assertThat(log.next().toString()).doesNotContain("Hail");
    refusal(ErrorCode.INVALID, scan::next);
    refusal(ErrorCode.INVALID, stream::next);
    refusal(ErrorCode.INVALID, ofSource::value);
    refusal(ErrorCode.INVALID, () -> tried.query(NOTES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamGoesOnWhileItsRightsCannotHaveChanged(boolean hasPolicy) {
    Iterator<?> stream =
        (hasPolicy ? office.guarded() : office).varve.as(ABE).db().stream(NOTES).iterator();
    for (String text : List.of("Flood", "Hail")) {
      office.write(ADMIN, MOVE);
      world.runFor(PAST_THE_LEASE);
      assertThat(stream.next()).isEqualTo(text);
    }
  }

  @Test
  void aTransactionIsNotTriedByTheRightsOfAKeptValue() {
    Database kept = office.guarded().varve.db();
    assertThat(kept.as(ANN).with(NOTHING).after().query(NOTES)).containsExactly("Hail");
    office.write(ADMIN, MOVE);
    refusal(ErrorCode.FORBIDDEN, () -> kept.as(ANN).with(NOTHING));
    assertThat(kept.as(ABE).with(NOTHING).after().query(NOTES)).hasSize(3);
    office.write(ADMIN, WITHHOLD);
    refusal(ErrorCode.FORBIDDEN, () -> kept.as(ABE).with(NOTHING));
  }

  @Test
  void aPeerThatLacksItsOwnOrdinaryWriteStillReadsThePast() {
    Basis past = Basis.NEWEST.asOf(office.guarded().varve.as(ANN).db().t());
    try (var _ = withoutNews()) {
      office.write(ADMIN, "[:db/add $north :claim/reserve 5]");
      try (ImportWriter more = varve.openImport("more")) {
        more.add(() -> NOTHING.withKey("more"));
      }
      assertThat(varve.as(ADMIN).db(past).query(NOTES)).hasSize(3);
      assertThat(varve.as(ANN).db(past).query(NOTES)).containsExactly("Hail");
    }
  }

  @Test
  void aSubscriptionOutlastsTheEndOfTheLease() {
    SimHost machine = world.host("app", Role.PEER);
    Connection app = application(machine, true);
    List<Long> heard = new ArrayList<>();
    try (Subscription subscription =
        app.as(ABE).subscribe(app.db().t(), saved -> heard.add(saved.t()))) {
      long t;
      try (var _ =
          world
              .network()
              .drop(call -> call.from().equals("app") && call.rpc().equals("log.glance"))) {
        machine.jumpClock(PAST_THE_LEASE);
        t = office.write(ADMIN, MOVE);
        world.runFor(Duration.ofSeconds(20));
        assertThat(heard).isEmpty();
      }
      world.runFor(Duration.ofSeconds(20));
      assertThat(subscription.ended()).isNotDone();
      assertThat(heard).containsExactly(t);
    }
  }

  @Test
  void itWaitsForTheNewestPolicyOnlyWithinItsTimeLimit() {
    varve.transact("[[:db/enableRights]]");
    varve.transact("[[:db/setPolicy [{:group \"*\" :read [\"*\"]}]]]");
    long note = varve.transact("[{:db/id \"n\" :db/doc \"secret\"}]").tempids().get("n");
    Viewer ann = Viewer.of("ann");
    Duration limit = Duration.ofMillis(200);
    Database past = varve.db().within(limit);
    assertThat(past.as(ann).pull("[*]", note)).containsValue("secret");

    try (var _ = withoutNews()) {
      varve.transact("[[:db/setPolicy []]]");
      long startNs = host.nowNs();
      assertThatThrownBy(() -> past.as(ann)).hasMessageContaining("has not been reached");
      assertThat(Duration.ofNanos(host.nowNs() - startNs)).isBetween(limit, limit.plusMillis(50));

      startNs = host.nowNs();
      assertThatThrownBy(() -> varve.as(ann).db(Basis.NEWEST.asOf(past.t()).within(limit)))
          .hasMessageContaining("has not been reached");
      assertThat(Duration.ofNanos(host.nowNs() - startNs)).isBetween(limit, limit.plusMillis(50));
    }
    assertThat(past.within(Duration.ofMinutes(1)).as(ann).pull("[*]", note)).isNull();
  }

  @Test
  void everyReadEndsInTimeWhileStorageIsSilent() {
    long t = fileClaims();
    Connection view = coldPeer("app").as(ANN);
    Database db = view.db();
    Connection other = coldPeer("other");
    List<?> claim = List.of("claim/number", "N-9000");
    world.network().isolate("storage");
    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> other.as(ANN).db().pull("[*]", claim),
            () -> other.db().as(ANN).pull("[*]", claim),
            () -> db.pullMany("[*]", List.of(claim, claim)),
            () -> db.entity(claim),
            () -> db.datoms(Index.EAVT).forEach(_ -> {}),
            () -> db.indexRange("claim/number", null, null).forEach(_ -> {}),
            () -> db.history(HistoryRequest.of(claim)),
            () -> db.diff(claim, db.asOf(2)),
            () -> db.query(NOTES).value(),
            () -> db.stream(NOTES).value(),
            () -> db.with(TxRequest.of(List.of(List.of("db/retractEntity", claim)))),
            () -> view.log(t, t).forEach(_ -> {}),
            () -> view.checkpoint(Basis.NEWEST),
            () -> view.export(Basis.NEWEST, ExportRequest.history(claim)))) {
      long startNs = host.nowNs();
      assertThat(catchThrowableOfType(VarveException.class, read).code())
          .isIn(ErrorCode.TIMEOUT, ErrorCode.UNAVAILABLE);
      assertThat(Duration.ofNanos(host.nowNs() - startNs)).isLessThan(LIMIT_WITH_SLACK);
    }
  }

  @Test
  void aStepOfTheLogHasOneTimeLimitAndTheNextGetsFurther() {
    long t = fileClaims();
    SimHost machine = world.host("app", Role.PEER);
    Iterator<Transaction> log =
        Peer.start(machine, cluster, PeerConfig.defaults()).as(ANN).log(t, t).iterator();
    int steps = 0;
    for (; log.hasNext() && steps < 100; steps++) {
      CompletableFuture<Transaction> step = machine.spawn(log::next);
      for (int waits = 0; waits < 3 && !step.isDone(); waits++) {
        try (var _ =
            world
                .network()
                .hold(call -> call.from().equals("app") && call.rpc().startsWith("segments."))) {
          world.runFor(LIMIT_WITH_SLACK.dividedBy(3));
        }
      }
      assertThat(step).isDone();
    }
    assertThat(steps).isBetween(2, 99);
  }

  @Test
  void aScanHasItsTimeLimitAnewForEachHiddenFact() {
    fileClaims();
    office.write(ADMIN, "{:claim/number \"last\" :claim/region \"east\"}");
    SimHost machine = world.host("app", Role.PEER);
    Database db =
        Peer.start(machine, cluster, PeerConfig.defaults())
            .as(Viewer.of("eve", "adjusters", "east"))
            .db();
    long startNs = host.nowNs();
    CompletableFuture<Fact> first =
        machine.spawn(db.datoms(Index.AEVT, "claim/number").iterator()::next);
    for (int waits = 0; waits < 1000 && !first.isDone(); waits++) {
      try (var _ =
          world
              .network()
              .hold(call -> call.from().equals("app") && call.rpc().startsWith("segments."))) {
        world.runFor(Basis.DEFAULT_TIMEOUT.dividedBy(3));
      }
    }
    assertThat(host.await(first).v()).isEqualTo("last");
    assertThat(Duration.ofNanos(host.nowNs() - startNs)).isGreaterThan(LIMIT_WITH_SLACK);
  }

  /** Files enough northern claims, in one transaction, for them to be indexed. */
  private long fileClaims() {
    long t =
        office
            .guarded()
            .write(
                ADMIN,
                IntStream.range(0, 10_000)
                    .mapToObj("{:claim/number \"N-%d\" :claim/region \"north\"}"::formatted)
                    .collect(Collectors.joining()));
    world.runUntil(() -> varve.status().indexedT() >= t);
    return t;
  }

  private Connection coldPeer(String name) {
    return Peer.start(world.host(name, Role.PEER), cluster, PeerConfig.defaults());
  }

  private Connection application(SimHost machine, boolean underPolicy) {
    if (underPolicy) {
      office.guarded();
    }
    Connection app = Peer.start(machine, cluster, PeerConfig.defaults());
    world.runFor(Duration.ofSeconds(3));
    assertThat(app.as(ABE).db().query(NOTES)).contains("Hail");
    return app;
  }

  private SimNetwork.Trap withoutNews() {
    return world
        .network()
        .drop(call ->
            call.reply() && call.to().equals("admin") && call.rpc().matches("(feed|log)\\..*"));
  }

  static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    return new Cluster.Node(
        name, role, address, address, role == Role.STORAGE, role == Role.STORAGE);
  }
}
