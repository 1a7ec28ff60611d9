package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.feed.DataCodec;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.Timed;
import dev.varve.model.KeyedRow;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.PulledEntity;
import dev.varve.model.ValueSet;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A peer whose queries run in a relay is told just what a peer without relays is. */
class EitherPlaceTest {
  /** The checksum of the generated queries' answers, for each {@link QueryProtocol#ENGINE}. */
  private static final List<Long> ANSWERS =
      List.of(
          922711633L,
          922711633L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          725086546L,
          4129098100L,
          2981787068L);

  private static final int CLAIMS = 40;
  private static final String SCHEMA =
      """
      [{:db/ident :c/number :db/valueType "long" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :c/status :db/valueType "keyword" :db/cardinality "one" :db/index true}
       {:db/ident :c/reserve :db/valueType "bigdec" :db/cardinality "one" :db/index true}
       {:db/ident :c/title :db/valueType "string" :db/cardinality "one"}
       {:db/ident :c/at :db/valueType "instant" :db/cardinality "one"}
       {:db/ident :c/link :db/valueType "uri" :db/cardinality "many"}
       {:db/ident :c/step :db/valueType "tuple" :db/tupleTypes ["keyword" "double"] :db/cardinality "one"}
       {:db/ident :c/above :db/valueType "ref" :db/cardinality "one"}
       {:db/ident :c/parts :db/valueType "ref" :db/cardinality "many" :db/isComponent true}]
      """;
  private static final String RULES =
      "[[(under ?a ?b) [?a :c/above ?b]] [(under ?a ?b) [?a :c/above ?m] (under ?m ?b)]]";

  /** Each has an entry of :in, its argument, and clauses that give ?v. */
  private static final List<String> WHERE =
      """
      ?x | "open" | [?c :c/status ?x] [?c :c/reserve ?v]
      ?x | 2.50M | [?c :c/reserve ?v] [(> ?v ?x)]
      ?x | true | [?c :c/reserve ?x] [?c :c/title ?v]
      [?x ...] | [1 "2" 3.0] | [?c :c/number ?x] [?c :c/link ?v]
      [?x ...] | #{:open :held} | [?c :c/status ?x] [?c :c/step ?v]
      [[?x ?v]] | {:open 1N :held nil} | [?c :c/status ?x]
      ?v | #{1.5M :a} | [?c :c/status :open]
      ?v | {:a [1]} | [?c :c/status :open]
      ?v | [#uuid "00000000-0000-0000-0000-000000000001" a/b 1.5] | [?c :c/title]
      ?x | "Asia/Tokyo" | [?c :c/at ?at] [(date ?at ?x) ?v]
      ?x | "Nowhere" | [?c :c/at ?at] [(year ?at ?x) ?v]
      ?x | #inst "2024-03-05T00:00:00Z" | [?c :c/at ?v] [(< ?v ?x)]
      ?x | 1 | [?c :c/title ?t] [(subs ?t 0 ?x) ?v]
      ?x | 12 | [?c :c/number ?k] [(quot ?x ?k) ?v]
      ?x | [:c/number 0] | (under ?c ?x) [?c :c/above ?v]
      ?x | :c/title | [?c ?x ?t] [(clojure.string/upper-case ?t) ?v]
      ?x | :c/later | [(get-else $ ?c ?x "none") ?v]
      ?x | :c/never | [?c ?x ?v]
      ?x | 20 | [?c _ ?v ?tx] [(> ?tx ?x)]
      $x | [[1 :a] [2 "b"]] | [$x ?n ?v]
      ?x | :held | (not [?c :c/status ?x]) (or [?c :c/parts ?v] [?c :c/above ?v])
      """
          .lines()
          .toList();

  private static final List<String> FIND =
      """
      ?n ?v
      ?v .
      [?v ...]
      [?c ?v]
      ?n ?v :keys number value
      ?c ?v :strs claim value
      ?v (count ?c) :syms value claims
      (distinct ?v) (min 2 ?c) (avg ?n)
      (sum ?v) :with ?c
      ?v (pull ?c [*])
      [(pull ?c [[:c/number :as "n"] :c/later {:c/above 2} {:c/_above [:db/id]}]) ...]
      (pull ?v [[:c/title :default "none"] :c/above]) ?n :order-by [?n :desc] :limit 3
      """
          .lines()
          .toList();

  private final TwoPlaces places = new TwoPlaces();
  private final SimWorld world = places.world;
  private final Map<Role, Host> hosts = places.hosts;
  private final Connection relayed = places.relayed;
  private final Connection alone = places.alone;
  private final Random random = new Random(1);
  private final List<Instant> instants = new ArrayList<>();

  EitherPlaceTest() {
    transact(SCHEMA);
    transact("[{:c/number 0}]");
    for (int i = 1; i < 2 * CLAIMS; i++) {
      transact(
          """
          [{:c/number %d :c/status %s :c/reserve %d.50M :c/title "%s" :c/at #inst "2024-03-0%dT20:00:00Z"
            :c/link ["http://a/" "http://A/"] :c/step [:a %<d.5] :c/above [:c/number %d] :c/parts [{:c/title "p"}]}]
          """
              .formatted(
                  i % CLAIMS,
                  any(List.of(":open", ":held", ":shut")),
                  random.nextInt(6),
                  any(List.of("straße", "😀", "hail")),
                  random.nextInt(1, 9),
                  i % CLAIMS / 3));
    }
    transact("[{:db/ident :c/later :db/valueType \"long\" :db/cardinality \"one\"}]");
    transact("[{:c/number 1 :c/later 7} [:db/retractEntity [:c/number 39]]]");
  }

  @Test
  void everyQueryHasOneOutcome() {
    CRC32C answers = new CRC32C();
    int refused = 0;
    for (String where : WHERE) {
      for (String find : FIND) {
        String[] parts = where.split(" \\| ", -1);
        String text =
            "[:find %s :in $ %% %s :where [?c :c/number ?n] %s]"
                .formatted(find, parts[0], parts[2]);
        Query whole = Query.of(text, RULES, Edn.parse(parts[1]));
        for (Query query :
            List.of(whole, whole.page(2, null), whole.page(2, "9-1"), whole.withMaxBytes(2000))) {
          String outcome = same(query, db -> describe(db.query(query)));
          refused += outcome.startsWith("refused") ? 1 : 0;
          if (query.maxBytes() == whole.maxBytes()) {
            answers.update(outcome.replaceFirst("^refused.*", "").getBytes(StandardCharsets.UTF_8));
          }
        }
      }
    }
    assertThat(refused).isGreaterThan(100);
    assertThat(count(Role.RELAY, "relay_queries")).isGreaterThan(500);
    assertThat(answers.getValue())
        .as("answers have changed, so add their checksum and raise QueryProtocol.ENGINE")
        .isEqualTo(ANSWERS.get(QueryProtocol.ENGINE - 1));
  }

  @Test
  void aCallInsideACallIsRefusedInRulesThatAreData() {
    for (String clause :
        List.of("[(count (range 0 20)) ?n]", "[(fulltext $ :c/title (str \"hail\")) [[?n]]]")) {
      Object rules = Objects.requireNonNull(Edn.parse("[[(wanted ?n) " + clause + "]]"));
      Query query = Query.of("[:find ?n :in $ % :where (wanted ?n)] ; " + clause, rules);
      assertThat(same(query, db -> spell(db.query(query).value())))
          .startsWith("refused as INVALID");
    }
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void aDefaultOfAPullHasOneClass() {
    for (Object fallback :
        List.of(0, new Date(5), Instant.ofEpochSecond(1, 1), new byte[] {1}, List.of(1))) {
      Query query =
          Query.of(
              "[:find (pull ?c pattern) . :in $ pattern :where [?c :db/ident]]",
              (Object) List.of(List.of("c/later", "default", fallback)));
      assertThat(same(query, db -> describe(db.query(query)))).doesNotStartWith("refused");
    }
  }

  @Test
  void everyHistoryHasOneOutcome() {
    for (int i = 0; i < 600; i++) {
      Object entity =
          i % 8 == 0
              ? any(List.of(":c/title", ":c/never", 1 << 20, true, List.of("c/title", "p")))
              : List.of("c/number", random.nextInt(CLAIMS + 2));
      HistoryRequest request =
          new HistoryRequest(
              entity,
              random.nextInt(3) > 0 ? null : any(List.of("c/reserve", "c/later", "c/never")),
              random.nextBoolean(),
              any(List.of(0, 0, 30)),
              any(List.of(3, 7, Integer.MAX_VALUE)),
              random.nextInt(4) > 0 ? null : "50-10-2");
      same(request, db -> db.history(request).toString());
    }
    assertThat(count(Role.RELAY, "relay_queries")).isGreaterThan(400);
  }

  @Test
  void aRelayNamesTheOtherHoldersOfANumber() {
    transact("[{:c/number 39}]");
    HistoryRequest request = HistoryRequest.of(List.of("c/number", 39));
    long before = count(Role.RELAY, "relay_queries");
    Basis newest = Basis.NEWEST.atLeast(instants.size());
    assertThat(relayed.db(newest).history(request).otherHolders())
        .hasSize(1)
        .isEqualTo(alone.db(newest).history(request).otherHolders());
    assertThat(count(Role.RELAY, "relay_queries")).isGreaterThan(before);
  }

  @Test
  void aShortReadIsOneCallEvenByDate() {
    Database now = relayed.db(Basis.NEWEST.atLeast(instants.size()));
    long before = count(Role.PEER, "peer_relay_calls");

    assertThat(
            now.asOf(instants.get(50))
                .query(Query.of("[:find (pull ?c [*]) :where [?c :c/status :open]]")))
        .isNotEmpty();
    assertThat(
            now.asOf(instants.get(50)).history(HistoryRequest.of(List.of("c/number", 3))).changes())
        .isNotEmpty();
    assertThat(count(Role.PEER, "peer_relay_calls") - before).isEqualTo(2);
    assertThat(hosts.get(Role.PEER).metrics().values())
        .as("no engine has started")
        .doesNotContainKey("query_waiting");
  }

  @Test
  void aQueryThatIsAskedVeryOftenComesToNeedNoCall() {
    Database now = relayed.db(Basis.NEWEST.atLeast(instants.size()));
    long before = count(Role.PEER, "peer_relay_calls");
    for (int i = 0; i < 1000; i++) {
      now.query("[:find ?c :where [?c :c/status :open]]");
    }
    assertThat(count(Role.PEER, "peer_relay_calls") - before).isLessThan(900);
  }

  @Test
  void aRelayFetchesNoFamilyThatItHolds() {
    world.runFor(Duration.ofMinutes(2));
    Database now = relayed.db();
    assertThat(relayed.status().indexedT()).isEqualTo(now.t());
    String query = "[:find (pull ?c pattern) :in $ pattern :where [?c :c/status :open]]";
    now.query("[:find ?o :where [?c :c/status :open] [?c :c/title] [?c :c/above ?o]]");
    long before = count(Role.RELAY, "db_fetched_keys");

    List<?> claims = (List<?>) now.query(query, "[* {:c/_above [:c/number]}]");

    assertThat(count(Role.RELAY, "db_fetched_keys") - before)
        .as("the refs to each")
        .isBetween(1L, (long) claims.size());
    assertThat(count(Role.RELAY, "db_searched_entities")).isZero();
  }

  @Test
  void aListFollowsEveryChangeToItsValues() {
    Object claims =
        Objects.requireNonNull(alone.db().query("[:find [?c ...] :where [?c :c/number]]"));
    Query list = Query.of("[:find ?c ?r :in $ [?c ...] :where [?c :c/reserve ?r]]", claims);
    for (int i = 0; i < 150; i++) {
      String claim = "[:c/number " + random.nextInt(CLAIMS - 1) + "] :c/reserve ";
      transact(
          i == 100
              ? "[[:db/add :c/reserve :db/cardinality :db.cardinality/many]]"
              : any(List.of("[[:db/add ", "[[:db/retract "))
                  + claim
                  + random.nextInt(6)
                  + ".50M]]");
      for (int basis = 0; basis < 3; basis++) {
        same(i, db -> spell(db.query(list).value()));
      }
    }
  }

  @Test
  void aLongQueryRunsInThePeerAndIsSeldomOffered() {
    Database now = relayed.db(Basis.NEWEST.atLeast(instants.size()));
    String query = "[:find (count ?i) . :in $ ?n :where [?c :c/number 1] [(range ?n) [?i ...]]]";
    for (int i = 0; i < 16; i++) {
      assertThat(now.query(query, 100_000)).isEqualTo(100_000L);
    }
    assertThat(count(Role.RELAY, "relay_queries_declined")).isEqualTo(5);

    for (int i = 0; i < 20; i++) {
      assertThat(now.query(query, 3)).isEqualTo(3L);
    }
    assertThat(count(Role.RELAY, "relay_queries")).isEqualTo(5);
  }

  @Test
  void aRelayDeclinesWhatAnotherBuildMightAnswerOtherwise() {
    String plain = "[:find ?t :where [_ :c/title ?t]]";
    String ofText = "[:find ?v :where [_ :c/title ?t] (or [(.toUpperCase ?t) ?v] [(str ?t) ?v])]";
    String ofZone = "[:find ?v :where [_ :c/at ?at] [(year ?at \"UTC\") ?v]]";
    int engine = QueryProtocol.ENGINE;
    int libraries = QueryProtocol.LIBRARIES;
    List<String> all = List.of(plain, ofText, ofZone);

    assertThat(all).allMatch(query -> isAnswered(engine, libraries, instants.size(), query));
    assertThat(all).noneMatch(query -> isAnswered(engine + 1, libraries, instants.size(), query));
    assertThat(all)
        .filteredOn(query -> isAnswered(engine, libraries + 1, instants.size(), query))
        .containsExactly(plain);
  }

  @Test
  void aRelayUsesNoNameThatThePeerDoesNotTake() {
    for (String query :
        List.of(
            "[:find ?c :where [?c :c/later]]",
            "[:find (pull ?c [:c/later]) :where [?c :c/number 1]]")) {
      assertThat(isAnswered(QueryProtocol.ENGINE, QueryProtocol.LIBRARIES, instants.size(), query))
          .isTrue();
      assertThat(isAnswered(QueryProtocol.ENGINE, QueryProtocol.LIBRARIES, 10, query)).isFalse();
    }
  }

  private boolean isAnswered(int engine, int libraries, long namesT, String query) {
    relayed.db(Basis.NEWEST.atLeast(instants.size()));
    QueryProtocol.At at = new QueryProtocol.At(engine, 10, Position.NEVER, namesT);
    QueryProtocol.Ask ask =
        new QueryProtocol.Ask(
            at, libraries, query, DataCodec.arguments(List.of()), 0, 10, 1 << 20, false);
    Host peer = hosts.get(Role.PEER);
    return peer.await(
                peer.network()
                    .call(
                        new Address("relay", 1),
                        QueryProtocol.TIMED_QUERY,
                        new Timed<>(Timed.UNKNOWN, Timed.Priority.LIST, ask),
                        Duration.ofSeconds(1)))
            .answer()
        != null;
  }

  /** Reads on both peers at a random basis, and returns the one outcome. */
  private String same(Object asked, Function<Database, String> read) {
    Basis newest = Basis.NEWEST.atLeast(instants.size());
    Basis basis =
        any(
            List.of(
                newest, newest.asOf(random.nextInt(instants.size())), newest.asOf(any(instants))));
    List<String> outcomes = new ArrayList<>();
    for (Connection peer : List.of(relayed, alone)) {
      try {
        Database db = peer.db(basis);
        outcomes.add(read.apply(db) + " at " + db.t());
      } catch (VarveException e) {
        outcomes.add("refused as " + e.code() + ": " + e.getMessage());
      }
    }
    assertThat(outcomes.getFirst()).as("%s at %s", asked, basis).isEqualTo(outcomes.getLast());
    return outcomes.getFirst();
  }

  private static String describe(QueryResult result) {
    List<Object> all =
        new ArrayList<>(
            Arrays.asList(
                result.t(),
                result.isSingle(),
                result.hasRows(),
                result.columns(),
                result.next(),
                result.value()));
    result.forEach(all::add);
    for (int i = 0; i < result.columns().size(); i++) {
      all.add(List.of(result.holdsEntities(i), result.holdsEntities(i, List.of(0))));
    }
    assertThat(result.plan()).isNotEmpty();
    return spell(all);
  }

  /** Shows all that a caller can tell of a value. */
  private static String spell(@Nullable Object value) {
    return switch (value) {
      case null -> "nil";
      case Map<?, ?> map -> {
        Keyword alias = Keyword.of("n");
        Object kind =
            map instanceof PulledEntity pulled
                ? List.of(
                    pulled.nameOf(alias),
                    pulled.selects(alias),
                    pulled.selectsAll(),
                    pulled.isUnread())
                : map instanceof KeyedRow;
        yield kind + spell(new ArrayList<>(map.keySet())) + spell(new ArrayList<>(map.values()));
      }
      case Collection<?> items ->
          (items instanceof ValueSet ? "values" : items instanceof Set ? "set" : "")
              + items.stream().map(EitherPlaceTest::spell).toList();
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  private void transact(String edn) {
    instants.add(alone.transact(edn).instant());
  }

  private long count(Role role, String metric) {
    return places.count(role, metric);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
