package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryTest {
  private static final String ABOVE =
      "[[(above ?a ?b) [?a :desk/above ?b]] [(above ?a ?b) (above ?a ?m) (above ?m ?b)]]";

  private static Claims claims;

  @BeforeAll
  static void load(@TempDir Path directory) {
    claims = new Claims(directory);
  }

  @AfterAll
  static void close() {
    claims.close();
  }

  @Test
  void findForms() {
    check(
        "[:find ?n ?s :where [?c :claim/number ?n] [?c :claim/status ?s]]",
        "[['C-1' :closed] ['C-2' :open] ['C-3' :open]]");
    check("[:find [?t ...] :where [_ :claim/tags ?t]]", "['hail' 'roof']");
    check("[:find [?n ?d] :where [?c :claim/number ?n] [?c :claim/days ?d]]", "['C-1' 0]");
    check("[:find ?n . :where [?c :claim/number ?n] [?c :claim/days 9]]", "nil");
    check(
        "{:find [?n] :keys [number] :where [[?c :claim/number ?n] [?c :claim/days 4]]}",
        "[{:number 'C-2'}]");
    check(
        "[:find (pull ?c p) :in $ p :where [?c :claim/days 5]]",
        "[[{:claim/adjuster {:desk/name 'port'}}]]",
        "[{:claim/adjuster [:desk/name]}]");
  }

  @Test
  void bindingForms() {
    check(
        "[:find ?n :in $ [?t ...] [?low ?high] :where [?c :claim/tags ?t] [?c :claim/days ?d] [(<= ?low ?d ?high)] [?c :claim/number ?n]]",
        "[['C-2']]",
        List.of("hail", "fire"),
        List.of(1, 9));
    check(
        "[:find ?x ?d :in $ [[?n ?x]] :where [?c :claim/number ?n] [?c :claim/days ?d]]",
        "[['a' 5]]",
        List.of(List.of("C-3", "a"), List.of("C-9", "b")));
    check(
        "[:find ?x ?d :in $ $t :where [$t ?n ?x] [?c :claim/number ?n] [?c :claim/days ?d]]",
        "[['a' 5]]",
        List.of(List.of("C-3", "a"), List.of("C-9", "b")));
  }

  @Test
  void anArgumentTakesTheAttributesType() {
    check(
        "[:find [?n ...] :in $ ?s ?desk ?since :where [?c :claim/status ?s] [?c :claim/adjuster ?desk] [?c :claim/loss ?at] [(> ?at ?since)] [?c :claim/number ?n]]",
        "['C-2']",
        "open",
        List.of("desk/name", "east"),
        "2024-02-01T00:00:00Z");
    check(
        "[:find [?n ...] :where [?c :claim/reserve ?r] [(> ?r 100)] [?c :claim/number ?n]]",
        "['C-1' 'C-2']");
    check(
        "[:find [?n ...] :in $ ?r :where [?c :claim/reserve ?r] [?c :claim/number ?n]]",
        "['C-3']",
        "7.250");
    refused(
        "[:find ?c :in $ ?d :where [?c :claim/number 'none'] [?c :claim/days ?d]]",
        "the argument for ?d: [?c :claim/days ?d]: 'soon' is not of type long",
        "soon");
    refused(
        "[:find ?c :in $ ?d :where [?c :claim/number 'none'] [?c :claim/loss ?at] [(< ?at ?d)]]",
        "the argument for ?d: [(< ?at ?d)]: 7 is not of type instant",
        7);
  }

  @Test
  void negationAndDisjunction() {
    check(
        "[:find [?n ...] :where (not [?c :claim/tags 'roof']) [?c :claim/number ?n]]",
        "['C-2' 'C-3']");
    check(
        "[:find [?n ...] :where [?d :desk/name ?n] (not-join [?d] [?c :claim/adjuster ?d] [?c :claim/status :open])]",
        "['head']");
    check(
        "[:find [?n ...] :where (or [?c :claim/days 5] (and [?c :claim/tags 'hail'] [?c :claim/status :closed])) [?c :claim/number ?n]]",
        "['C-1' 'C-3']");
    check(
        "[:find [?n ...] :where (or-join [?d] (and [?c :claim/adjuster ?d] [?c :claim/days 5]) [(missing? $ ?d :desk/above)]) [?d :desk/name ?n]]",
        "['head' 'port']");
  }

  @Test
  void recursiveRules() {
    check(
        "[:find ?x ?y :in $ % :where (above ?a ?b) [?a :desk/name ?x] [?b :desk/name ?y]]",
        "[['east' 'head'] ['port' 'east'] ['port' 'head']]", ABOVE);
    check(
        "[:find [?x ...] :in $ % :where (above ?a [:desk/name 'head']) [?a :desk/name ?x]]",
        "['east' 'port']", ABOVE);
    refused(
        "[:find ?a :in $ % :where (odd ?a)]",
        "(not (odd ?a)): the rule odd depends on its own negation",
        "[[(odd ?a) [?a :desk/name] (not (odd ?a))]]");
  }

  @Test
  void functions() {
    check(
        "[:find ?n ?at :where [(get-else $ ?c :claim/loss :none) ?at] [?c :claim/number ?n] [?c :claim/days 5]]",
        "[['C-3' :none]]");
    check(
        "[:find ?a ?s :where [(ground [1 2]) [?x ...]] [(tuple ?x 'b') ?t] [(untuple ?t) [?a ?b]] [(str ?b ?a) ?s]]",
        "[[1 'b1'] [2 'b2']]");
  }

  @Test
  void aggregatesAreExact() {
    check("[:find (sum ?r) . :with ?r :where [_ :claim/reserve ?r]]", "107.75M");
    check("[:find (sum ?r) . :with ?c :where [?c :claim/reserve ?r]]", "208.25M");
    check("[:find (sum ?s) . :with ?c :where [?c :claim/score ?s]]", "1.0");
    check(
        "[:find ?s (count ?c) (max ?d) (avg ?d) (min 5 ?d) :where [?c :claim/status ?s] [?c :claim/days ?d]]",
        "[[:closed 1 0 0.0 [0]] [:open 2 5 4.5 [4 5]]]");
    check("[:find (count ?c) . :where [?c :claim/tags _]]", "2");
  }

  @Test
  void severalTimesInOneQuery() {
    Database now = claims.varve.db();
    check(
        "[:find ?n ?was :in $ $then :where [?c :claim/status ?is] [$then ?c :claim/status ?was] [(!= ?is ?was)] [?c :claim/number ?n]]",
        "[['C-1' :open]]",
        now.asOf(2));
    check(
        "[:find ?t ?s ?added :in $ $h :where [$h [:claim/number 'C-1'] :claim/status ?s ?tx ?added] [(tx->t ?tx) ?t]]",
        "[[2 :open true] [3 :closed true] [3 :open false]]",
        now.history());
    check(
        "[:find ?n :in $ $new :where [$new ?c :claim/status] [?c :claim/number ?n]]",
        "[['C-1']]",
        now.since(2));
    assertThat(now.asOf(0).query("[:find ?c :where [?c :claim/number]]")).isEqualTo(List.of());
  }

  @Test
  void aFailureCountsOnlyForARowThatTheOtherClausesAccept() {
    check(
        "[:find [?q ...] :where [?c :claim/days ?d] [(quot 20 ?d) ?q] [?c :claim/tags ?t] [?c :claim/adjuster ?a] [?o :claim/adjuster ?a] [?o :claim/days ?e] [(< ?e ?d)]]",
        "[5]");
    refused(
        "[:find ?q :where [_ :claim/days ?d] [(quot 20 ?d) ?q]]", "[(quot 20 ?d) ?q]: / by zero");
  }

  @Test
  void thePlanDoesNotDependOnClauseOrderAndPushesRangesDown() {
    List<String> clauses =
        new ArrayList<>(
            List.of(
                "[?c :claim/reserve ?r]",
                "[(< ?r 10)]",
                "[?c :claim/adjuster ?d]",
                "[?d :desk/name ?n]"));
    Set<List<String>> plans = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(clauses, new Random(seed));
      plans.add(
          claims
              .varve
              .db()
              .query(Query.of("[:find ?n :where " + String.join(" ", clauses) + "]"))
              .plan());
    }
    assertThat(plans).hasSize(1);
    assertThat(
            claims
                .varve
                .db()
                .query(Query.of("[:find ?c :where [(< ?r 10)] [?c :claim/reserve ?r]]"))
                .plan())
        .containsExactly(
            "[?c :claim/reserve ?r]  range of AVET, 1 -> 1 rows",
            "[(< ?r 10)]  filter, 1 -> 1 rows");
  }

  @Test
  void aCursorStaysOnItsBasis() {
    Query byDays =
        Query.of(
            "[:find [?n ...] :where [?c :claim/number ?n] [?c :claim/days ?d] :order-by [?d :desc] :limit 2]");
    QueryResult first = claims.varve.db().query(byDays);
    Database later =
        claims
            .varve
            .db()
            .with(TxRequest.of(List.of(Map.of("claim/number", "C-4", "claim/days", 99))))
            .after();
    QueryResult second = later.query(byDays.page(2, first.next()));
    assertThat(first.value()).isEqualTo(List.of("C-3", "C-2"));
    assertThat(second.value()).isEqualTo(List.of("C-1"));
    assertThat(second.next()).isNull();
    assertThat(later.query(byDays).value()).isEqualTo(List.of("C-4", "C-3"));
    assertThat(claims.varve.db().t()).isEqualTo(3);
  }

  @Test
  void aMalformedQueryNamesTheClauseAndTheCause() {
    refused(
        "[:find ?c :where [?c :claim/nmber]]", "[?c :claim/nmber]: unknown attribute :claim/nmber");
    refused(
        "[:find ?c :where [?c :claim/days] [(> ?d 1)]]",
        "[(> ?d 1)] needs ?d, which no other clause binds");
    refused("[:find ?x :where [?c :claim/days]]", "no clause binds ?x");
    refused(
        "[:find ?x :where [(System/getenv 'HOME') ?x]]",
        "[(System/getenv 'HOME') ?x]: System/getenv is not a function that queries can call");
    refused(
        "[:find (rand 2 ?c) :where [?c :claim/days]]",
        ":find: (rand 2 ?c): an answer never changes, so nothing in a query is random");
    refused(
        "[:find ?c :in $ ?n :where [?c :claim/number ?n]]",
        ":in asks for 1 arguments, ?n, and was given 0");
    refused(
        "[:find ?c :where [$old ?c :claim/number]]",
        "[$old ?c :claim/number]: the source $old is not in :in");
  }

  @Test
  void aRunawayQueryIsStopped() {
    String product = ":where [(range 99999) [?a ...]] [(range 99999) [?b ...]]";
    assertStopped(
        Query.of("[:find ?a " + product + " [(+ ?a ?b) ?c] [(neg? ?c)]]")
            .within(Duration.ofMillis(100)),
        ErrorCode.TIMEOUT);
    assertStopped(
        Query.of("[:find ?a ?b " + product + "]")
            .within(Duration.ofMinutes(5))
            .withMaxBytes(4 << 20),
        ErrorCode.TOO_LARGE);
    assertStopped(
        Query.of(
                "[:find ?n :in % :where (up ?n)]",
                "[[(up ?n) [(ground 0) ?n]] [(up ?n) (up ?m) [(inc ?m) ?n]]]")
            .within(Duration.ofMinutes(5))
            .withMaxBytes(1 << 20),
        ErrorCode.TOO_LARGE);
  }

  private static void assertStopped(Query query, ErrorCode code) {
    assertThatThrownBy(() -> claims.varve.db().query(query))
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  /** Single quotes stand for double ones. */
  private static void check(String query, String answer, Object... args) {
    assertThat(claims.ask(query.replace('\'', '"'), args)).isEqualTo(answer.replace('\'', '"'));
  }

  private static void refused(String query, String message, Object... args) {
    assertThatThrownBy(() -> claims.ask(query.replace('\'', '"'), args))
        .hasMessage(message.replace('\'', '"'));
  }
}
