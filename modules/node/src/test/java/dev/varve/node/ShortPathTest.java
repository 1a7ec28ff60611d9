package dev.varve.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that hears of no changed keys reads claims that another peer changes. */
class ShortPathTest {
  private static final String WHOLE =
      "[:claim/reserve {:claim/party [:party/name]} {:claim/status [:db/doc]}]";
  private static final List<Object> CLAIM = List.of("claim/number", "C-1");
  private static final Viewer NORTH = Viewer.of("ann", "adjusters", "north");

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(
          new UUID(0, 1),
          List.of(
              node("storage", Role.STORAGE),
              node("writer", Role.TRANSACTOR),
              node("indexer", Role.INDEXER),
              node("relay", Role.RELAY)));
  private final Connection writer;
  private Connection reader;

  ShortPathTest() {
    cluster
        .nodes()
        .forEach(
            node -> Nodes.start(world.host(node), cluster, node.role(), NodeConfig.defaults()));
    SimHost admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    writer = Peer.start(admin, cluster, PeerConfig.defaults());
    writer.transact(
        """
        [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
         {:db/ident :claim/reserve :db/valueType :long :db/cardinality :one}
         {:db/ident :claim/region :db/valueType :string :db/cardinality :one}
         {:db/ident :claim/status :db/valueType :ref :db/cardinality :one}
         {:db/ident :claim/party :db/valueType :ref :db/cardinality :one}
         {:db/ident :party/name :db/valueType :string :db/cardinality :one}
         {:db/ident :party/id :db/valueType :long :db/cardinality :one :db/unique :identity}
         {:db/ident :status/open :db/doc "Open"}]\
        """);
    write(
        """
        {:db/id "party" :party/id 1 :party/name "Ada"}
        {:claim/number "C-1" :claim/reserve 10 :claim/region "north" :claim/party "party"
         :claim/status :status/open}\
        """);
    world.runFor(Duration.ofSeconds(3));
    reader = Peer.start(world.host("reader", Role.PEER), cluster, PeerConfig.defaults());
    world.runFor(Duration.ofSeconds(2));
    assertThat(shown(reader.db())).isEqualTo("10 Ada Open");
  }

  @Test
  void aValueKeepsItsTAndItsPastNeedsNoCall() {
    Database before = reader.db();
    write("{:claim/number \"C-1\" :claim/reserve 11}");
    assertThat(inCalls(1, () -> shown(reader.db()))).isEqualTo("11 Ada Open");
    assertThat(inCalls(0, () -> shown(before))).isEqualTo("10 Ada Open");
  }

  @Test
  void aChangeToWhatAClaimNamesComesInTheSameCall() {
    write("{:party/id 1 :party/name \"Bea\"}");
    assertThat(inCalls(1, () -> shown(reader.db()))).isEqualTo("10 Bea Open");
  }

  @Test
  void anEntityWithAnIdentIsFetchedAgainOnlyOnceOneHasChanged() {
    write("{:db/id :status/open :db/doc \"Pending\"}");
    assertThat(inCalls(2, () -> shown(reader.db()))).isEqualTo("10 Ada Pending");
    write("{:party/id 2}");
    assertThat(inCalls(1, () -> shown(reader.db()))).isEqualTo("10 Ada Pending");
  }

  @Test
  void aLargePartyIsSentOnceAndAgainOnlyWhenItChanges() {
    write("{:party/id 1 :db/doc \"" + "x".repeat(20_000) + "\"}");
    assertThat(shown(reader.db())).isEqualTo("10 Ada Open");
    write("{:party/id 2}");
    assertThat(inCalls(1, () -> shown(reader.db()))).isEqualTo("10 Ada Open");
    write("{:party/id 1 :party/name \"Bea\"}");
    assertThat(inCalls(2, () -> shown(reader.db()))).isEqualTo("10 Bea Open");
  }

  @Test
  void aNumberThatHasMovedFindsItsHolderAtEachMoment() {
    Database before = reader.db();
    Instant then = instantOf(before);
    write("[:db/add [:claim/number \"C-1\"] :claim/number \"C-2\"]");
    Database between = reader.db();
    write("{:claim/number \"C-1\" :claim/reserve 77}");
    for (int round = 0; round < 2; round++) {
      assertThat(shown(reader.db())).isEqualTo("77 null null");
      assertThat(between.pull(WHOLE, CLAIM)).isNull();
      assertThat(shown(before)).isEqualTo("10 Ada Open");
      assertThat(shown(reader.db(Basis.NEWEST.asOf(then)))).isEqualTo("10 Ada Open");
    }
  }

  /** Whatever earlier reads have left of the numbers and their claims, fresh or stale. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyNumbersAreFetchedTogetherThoughEachHasBeenSeen(boolean writesSince) {
    Database before = reader.db();
    Instant then = instantOf(before);
    List<List<String>> refs =
        IntStream.range(0, 40).mapToObj(i -> List.of("claim/number", "N" + i)).toList();
    write(refs.stream().map(ref -> "{:claim/number \"" + ref.getLast() + "\"}").collect(joining()));
    List<Supplier<Database>> values =
        List.of(
            reader::db,
            () -> before,
            () -> reader.db(Basis.NEWEST.asOf(then)),
            () -> reader.db().with(TxRequest.of(List.of())).after());
    for (Supplier<Database> value : values) {
      refs = refs.stream().map(this::renumbered).toList();
      refs.forEach(ref -> assertThat(reader.db().pull(WHOLE, ref)).isNotNull());
      if (writesSince) {
        write("{:party/id 2}");
      }
      Database db = value.get();
      double callsBefore = calls();
      assertThat(db.pullMany("[:claim/number]", refs))
          .allMatch(row -> (row == null) == (db.t() == before.t()));
      assertThat(calls() - callsBefore).isLessThan(5);
    }
  }

  private List<String> renumbered(List<String> ref) {
    write("[:db/add [:claim/number \"%s\"] :claim/number \"%<s+\"]".formatted(ref.getLast()));
    return List.of(ref.getFirst(), ref.getLast() + "+");
  }

  @Test
  void aReplyWithANewerSchemaMovesThePeerOnlyOnceItHasThatSchema() {
    Database before = reader.db();
    writer.transact("[{:db/ident :claim/code :db/valueType :long :db/cardinality :one}]");
    writer.transact("[{:claim/number \"C-1\" :claim/code 5}]");
    assertThat(before.pull("[*]", List.of("claim/number", "C-9"))).isNull();
    world.runFor(Duration.ofMillis(50));
    assertThat(reader.db().pull("[*]", CLAIM)).containsEntry(new Keyword("claim/code"), 5L);
  }

  @Test
  void aCachedClaimThatHasMovedToAnotherRegionIsHiddenInThePastToo() {
    guard();
    Basis past = Basis.NEWEST.asOf(reader.db().t());
    assertThat(reader.as(NORTH).db(past).pull("[:claim/reserve]", CLAIM)).isNotNull();
    write("{:party/id 2}");
    assertThat(inCalls(1, () -> reader.as(NORTH).db(past).pull("[:claim/reserve]", CLAIM)))
        .isNotNull();
    write("{:claim/number \"C-1\" :claim/region \"south\"}");
    assertThat(reader.as(NORTH).db(past).pull("[:claim/reserve]", CLAIM)).isNull();
  }

  @Test
  void aNewPolicyHoldsForACachedClaim() {
    guard();
    Basis past = Basis.NEWEST.asOf(reader.db().t());
    assertThat(reader.as(NORTH).db(past).pull("[:claim/reserve]", CLAIM)).isNotNull();
    write("[:db/setPolicy [{:group \"auditors\" :read [\"*\"]}]]");
    assertThat(reader.as(NORTH).db(past).pull("[:claim/reserve]", CLAIM)).isNull();
  }

  @Test
  void aBusyPeerComesToNeedNoCallWhileWritesGoOnAndSeesEach() {
    String reserves = "[:find ?r . :where [?c :claim/number \"C-1\"] [?c :claim/reserve ?r]]";
    for (int i = 0; i < 1000; i++) {
      reader.db().query(reserves);
    }
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", 1.0);
    assertThat(shown(reader.db())).isEqualTo("10 Ada Open");
    for (long reserve = 11; reserve < 60; reserve++) {
      write("{:claim/number \"C-1\" :claim/reserve " + reserve + "}");
      assertThat(inCalls(0, () -> shown(reader.db()))).isEqualTo(reserve + " Ada Open");
      assertThat(inCalls(0, () -> reader.db().query(reserves))).isEqualTo(reserve);
    }
    world.runFor(Duration.ofMinutes(3));
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", 0.0);
    write("{:claim/number \"C-1\" :claim/reserve 1}");
    assertThat(shown(reader.db())).isEqualTo("1 Ada Open");
  }

  @Test
  void aBusyPeerWhoseCacheIsTooSmallForTheDatabaseGoesOnCalling() {
    PeerConfig small = PeerConfig.defaults().withCacheBytes(120);
    reader = Peer.start(world.host("small", Role.PEER), cluster, small);
    for (int i = 0; i < 1000; i++) {
      reader.db().query("[:find ?c :where [?c :claim/number \"C-1\"]]");
    }
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", 0.0);
  }

  @Test
  void aPeerWhoseCallsQueueStartsNoSpell() {
    SimHost host = world.host("crowded", Role.PEER);
    reader = Peer.start(host, cluster, PeerConfig.defaults());
    List<CompletableFuture<Object>> reads = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      reads.add(
          host.spawn(() -> reader.db().query("[:find ?c :where [?c :claim/number \"C-1\"]]")));
    }
    reads.forEach(world::await);
    world.runFor(Duration.ofSeconds(2));
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", 0.0);
  }

  @ParameterizedTest
  @CsvSource({"60, 0", "10, 1"})
  void aSpellEndsOnceACrowdOfReadsIsLate(int crowd, double staysBusy) {
    SimHost host = world.host("crowded", Role.PEER);
    reader = Peer.start(host, cluster, PeerConfig.defaults());
    for (int i = 0; i < 1000; i++) {
      reader.db().query("[:find ?c :where [?c :claim/number \"C-1\"]]");
    }
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", 1.0);
    world.network().delay(Duration.ofMillis(15), Duration.ofMillis(16));
    List<CompletableFuture<Boolean>> readers = new ArrayList<>();
    for (int i = 0; i < crowd; i++) {
      String prefix = i + "-";
      readers.add(
          host.spawn(() ->
              IntStream.range(0, 100)
                  .allMatch(
                      n -> reader.db().pull(WHOLE, List.of("claim/number", prefix + n)) == null)));
    }
    assertThat(readers).allMatch(world::await);
    assertThat(reader.metrics()).containsEntry("varve_peer_busy", staysBusy);
  }

  private void guard() {
    writer.transact("[[:db/enableRights]]");
    write(
        "[:db/setPolicy [{:group \"adjusters\" :read [\"claim/*\"] :whereGroup [:claim/region]}]]");
  }

  /** Commits through the other peer, and waits until a read of the newest basis must show it. */
  private void write(String operations) {
    writer.transact("[" + operations + "]");
    world.runFor(Duration.ofMillis(50));
  }

  private <T extends @Nullable Object> T inCalls(int calls, Supplier<T> read) {
    double before = calls();
    T answer = read.get();
    assertThat(calls() - before).isEqualTo(calls);
    return answer;
  }

  private double calls() {
    return reader.metrics().get("varve_peer_relay_calls_total");
  }

  private static Instant instantOf(Database db) {
    return (Instant) db.query("[:find (max ?at) . :where [_ :db/txInstant ?at]]");
  }

  private static String shown(Database db) {
    Map<Keyword, Object> claim = db.pull(WHOLE, CLAIM);
    return claim.get(new Keyword("claim/reserve"))
        + " "
        + only(claim.get(new Keyword("claim/party")))
        + " "
        + only(claim.get(new Keyword("claim/status")));
  }

  private static @Nullable Object only(@Nullable Object entity) {
    return entity == null ? null : ((Map<?, ?>) entity).values().iterator().next();
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    return new Cluster.Node(
        name, role, address, address, role == Role.STORAGE, role == Role.STORAGE);
  }
}
