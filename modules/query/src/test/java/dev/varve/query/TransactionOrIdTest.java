package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A number beside an entity may be an id or a t, and no query guesses which. */
class TransactionOrIdTest {
  private static final String REFUSED = "refused";
  private static final String RULES =
      """
      [[(has ?c ?a ?v) [?c ?a ?v]] [(has ?c ?a ?v) [?c :claim/parts ?p] [?p ?a ?v]]
       [(after ?a ?b) [(> ?a ?b)]] [(after ?a ?b) [(< ?b ?a)]]
       [(past ?a ?b) [(> ?a ?b)]]
       [(past ?a ?b) [(number? ?b)] [(abs ?b) ?m] [(> ?a ?m)] (past ?a ?m)]
       [(other ?a ?b) (not [(= ?a ?b)])]
       [(changed ?c ?tx) [?c :claim/number _ ?tx]]
       [(changed ?c ?tx) [?c :claim/parts ?p] (changed ?p ?tx)]]
      """;

  /** Entries of :in, and clauses that hold if ?e is after a bound. */
  private static final List<String> ORDERINGS =
      """
      ?x | [(> ?e BOUND)]
      ?x | [(> ?e ?x)]
      ?x | (not [(>= ?x ?e)])
      ?x | (after ?e ?x)
      ?x | (after ?e BOUND)
      ?x | [(compare ?e ?x) ?order] [(pos? ?order)]
      ?x | [(identity ?x) ?y] [(> ?e ?y)]
      ?x | (or [(ground BOUND) ?y] [(first [BOUND]) ?y]) [(> ?e ?y)]
      ?x | [(bigdec ?x) ?y] [(> ?e ?y)]
      [[?x]] | [(> ?e ?x)]
      $t | [$t ?x] [(> ?e ?x)]
      """
          .lines()
          .toList();

  private final Desk desk = new Desk(1, DbConfig.defaults());

  /** The claims are written by transactions 3 and 4. */
  TransactionOrIdTest() {
    desk.transact(
        """
        [{:db/ident :claim/bookedIn :db/valueType "ref" :db/cardinality "one" :db/index true}
         {:db/ident :audit/note :db/valueType "long" :db/cardinality "one" :db/unique "value"}]
        """);
    for (int n = 1; n <= 2; n++) {
      desk.transact(
          "[{:claim/number %d :claim/days 3 :claim/bookedIn \"db/tx\"} {:db/id \"db/tx\" :audit/note %<d}]"
              .formatted(n));
    }
    desk.index();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?e :audit/note ?n]",
        "[?c :claim/bookedIn ?e]",
        "[?e :claim/number ?n]",
        "[(tuple :audit/note ?n) ?ref] [(entid $ ?ref) ?e]",
        "[(get-else $ ?c :claim/bookedIn 0) ?e]",
        "(or [?e :audit/note ?n] [?e :claim/number ?n])",
        "(or-join [?e ?n] [_ :claim/number ?n ?e] [?e :claim/number ?n])"
      })
  void anEntityOfUnknownKindIsNotOrderedAgainstANumberWhateverTheData(String found) {
    for (String bound : List.of("3", "130", "1048576", "1048577", "1000000000")) {
      for (String ordering : ORDERINGS) {
        for (Db db : List.of(desk.live.latest(), desk.live.latest().asOf(2))) {
          assertThat(order(db, found, ordering, bound)).as(ordering + bound).isEqualTo(REFUSED);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?c :claim/days _ ?e]",
        "[?e :audit/note ?n] [?e :db/txInstant]",
        "[?c :claim/bookedIn ?e] (changed ?c ?e)",
        "[?c :claim/days _ ?tx] [(identity ?tx) ?e] [?e :audit/note]",
        "[(+ ?n 2) ?k] [(t->tx ?k) ?e] [?e :audit/note]",
        "[?c :claim/days _ ?e] (not-join [?e] [?e :audit/note] [(< ?e 2)])",
        "[?c :claim/bookedIn ?tx] [(tx->t ?tx) ?e]"
      })
  void aKnownTransactionIsOrderedByItsNumber(String found) {
    for (String ordering : ORDERINGS) {
      assertThat(order(desk.live.latest(), found, ordering, "3")).as(ordering).isEqualTo("[2]");
      assertThat(order(desk.live.latest(), found, ordering, "1048576")).isEqualTo("[]");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Entities are ordered by their ids.
          [?e :audit/note ?n] [(entid $ ?x) ?last] [(> ?e ?last)] | 130 | [1 2]
          [?e :audit/note ?n] [(entid $ ?x) ?last] (after ?e ?last) | 0 | [1 2]
          [?e :audit/note ?n] [(entid $ ?x) ?last] [(inc ?last) ?next] [(>= ?e ?next)] | 1000000000 | [1 2]
          [(entid $ ?x) ?last] [(> ?c ?last)] | 1048576 | [2]
          [(> ?c ?x)] | [:claim/number 1] | [2]
          [?e :audit/note ?n] [(> ?e ?x)] | [:claim/number 1] | [1 2]
          [?e :audit/note ?n] [(> ?e ?x)] | :audit/note | [1 2]
          [?e :audit/note ?n] [(> ?e ?x)] | 4503599627370499 | [2]
          [?x :claim/number] [?e :audit/note ?n] (not [(< ?e ?x)]) | 1048576 | [1 2]
          [?e :audit/note ?n] [(> ?e ?c)] | 0 | [1 2]
          [?c :claim/bookedIn ?e] [_ :claim/number 2 ?tx] [(< ?e ?tx ?x)] | 40 | [1]
          # No attribute is a transaction, and no entity comes before 0.
          [?c ?a] [(> ?a ?x)] | 127 | [1 2]
          [?a :db/valueType] [(> ?a ?x)] | 127 | [1 2]
          [?e] [(> ?e ?x)] | 0 | [1 2]
          [(get-else $ ?c :claim/bookedIn -1) ?e] [(> ?e ?x)] | -1 | [1 2]
          # The remedy for a t.
          [?e :audit/note ?n] [(t->tx ?x) ?tx] [(> ?e ?tx)] | 3 | [2]
          [?e :audit/note ?n] [(tx->t ?e) ?t] [(quot ?t 2) ?x] | 2 | [2]
          [?c :claim/bookedIn ?e] [?c :claim/days ?t] [(> ?e ?t)] | 0 | [2]
          [?e :audit/note ?n] [?c :claim/days ?t] (not [(<= ?e ?t)]) | 0 | [2]
          [?c :claim/days ?t] [(> ?c ?t)] | 0 | [1 2]
          [?c :claim/bookedIn ?e] [?c :claim/days ?t] [(<= ?n ?e ?t)] | 0 | [1]
          [?e :audit/note ?n] [(min ?e ?x) ?first] | 3 | refused
          [?c :claim/bookedIn ?e] [(get-else $ ?c :desk/number ?x) ?t] [(> ?e ?t)] | 0 | [1 2]
          [(get-else $ ?c :claim/days ?x) ?t] [(> ?c ?t)] | 0 | [1 2]
          [?c :claim/bookedIn ?e] [(get-else $ ?c :claim/days ?x) ?t] [(> ?e ?t)] | 3 | refused
          [?c :claim/bookedIn ?e] [(get-else $ ?c :claim/days 3) ?t] (not [(> ?e ?t)]) | 0 | refused
          [?c :claim/bookedIn ?e] [(get-else $ ?c :claim/days ?x) ?t] [(> ?e ?t)] | [:claim/number 1] | refused
          # A t in a tuple is one in a collection too.
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(contains? ?x ?key)] | [[3 4] [9 3]] | [2]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(contains? ?x ?key)] | #{[3 4503599627370499]} | [1]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] (not [(contains? ?x ?key)]) | #{[3 4]} | [1]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(get ?x ?key) ?found] | {[3 4] 1} | [2]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(list ?key) ?all] [(contains? ?all ?x)] | [3 4] | [2]
          [?c :claim/bookedIn ?e] [(tuple ?n ?e) ?key] [(contains? ?x ?key)] | [[2 4]] | refused
          [(tuple ?n ?c) ?key] [(contains? ?x ?key)] | [[1 1048576]] | [1]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(get ?x ?key 0) ?found] [(pos? ?found)] | {[3 4] 1} | [2]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(get ?x ?key 0) ?found] [(zero? ?found)] | {[3 4] 1} | [1]
          [?c ?a ?v ?tx] [(tuple ?c ?a ?tx ?tx) ?key] [(contains? ?x ?key)] | [[[:claim/number 2] "claim/days" 4 4.0] [[:claim/number 1] "claim/days" 3 4]] | [2]
          [?c :claim/days ?d ?tx] [(tuple ?d ?tx) ?key] [(contains? ?x ?key)] | [[3 4.0] [3 3.5] nil [3]] | [2]
          [?c :claim/days _ ?tx] [(tuple ?n ?tx) ?key] [(tuple 2 ?x) ?m] [(list ?m) ?all] [(contains? ?all ?key)] | 4 | [2]
          [?c ?a ?n] [(tuple ?c ?a ?n) ?key] [(contains? ?x ?key)] | [[[:claim/number 1] :claim/number 1] [4503599627370499 :audit/note 1]] | [1]
          [?e ?a ?n] [(tuple ?e ?a ?n) ?key] [(contains? ?x ?key)] | [[[:claim/number 1] :claim/number 1] [4503599627370500 :audit/note 2]] | [1 2]
          [?c :claim/days ?d] [(tuple ?n ?d) ?key] [(contains? ?x ?key)] | [[1 4503599627370499]] | []
          (or-join [?c ?v] (and [?c :claim/number 1] [?v :db/ident :db/ident]) [?c :claim/number _ ?v]) [(tuple ?n ?v) ?k] [(contains? ?x ?k)] | [[1 4503599627370497]] | []
          # A name is no t, though :db/cardinality is entity 3.
          [?e :db/ident :db/cardinality] [(= ?e 3)] | 0 | [1 2]
          [?c :claim/days _ ?tx] [(= ?tx ?x)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(= ?tx :db/cardinality)] | 0 | []
          [?c :claim/days _ ?tx] [(!= ?tx ?x)] | [:db/ident :db/cardinality] | [1 2]
          [?c :claim/days _ ?tx] (other ?tx ?x) | ":db/cardinality" | [1 2]
          [?c :claim/days _ ?tx] [(= ?tx ?x)] | [:audit/note 1] | [1]
          [?c :claim/days _ ?tx] [(contains? ?x ?tx)] | [:db/cardinality 4] | [2]
          [?c :claim/days _ ?tx] [(contains? ?x ?tx)] | #{:db/cardinality 3 [:audit/note 2]} | [1 2]
          [?c :claim/days _ ?tx] [(contains? ?x ?tx)] | [:db/cardinality 4.0 nil] | [2]
          [?c :claim/days _ ?tx] [(get ?x ?tx) ?found] | {:db/cardinality 1 4.0 2} | [2]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(= ?k ?x)] | [:db/cardinality 1] | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(= ?k ?x)] | [[:audit/note 2] 1] | [2]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(contains? ?x ?k)] | [[:db/cardinality 1] [4 1]] | [2]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(contains? ?l ?x)] | [:db/cardinality 1] | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(contains? ?l ?x)] | [[:db/ident :db/cardinality] 1] | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(contains? ?l ?x)] | [[:audit/note 1] 1] | [1]
          (or [?c :claim/bookedIn ?tx] [?c :claim/days _ ?tx]) [(tuple ?tx 1) ?k] [(list ?k) ?l] [(contains? ?l ?x)] | [:db/cardinality 1] | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(tuple ?x 1) ?m] [(contains? ?l ?m)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(tuple ?x 1) ?m] [(list ?m) ?l] [(contains? ?l ?k)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(tuple :db/cardinality 1) ?m] [(list ?m) ?l] [(contains? ?l ?k)] | 0 | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(tuple ?x 1) ?m] [(contains? ?l ?m)] | 3 | [1]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(tuple ?x 1) ?m] [(contains? ?l ?m)] | [:audit/note 2] | [2]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(tuple :db/cardinality 1) ?m] [(contains? ?l ?m)] | 0 | []
          [?c :claim/days _ ?tx] [(identity ?x) ?y] [(= ?y ?tx)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(first ?x) ?y] [(= ?y ?tx)] | [:db/cardinality] | []
          [?c :claim/days _ ?x] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?x] | [:db/cardinality 1] | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(tuple ?x 1) ?m] [(= ?k ?m)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(list ?x) ?l] [(contains? ?l ?tx)] | :db/cardinality | []
          [(ground [:db/cardinality 4]) [?y ...]] [(tuple ?y 1) ?m] [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(list ?k) ?l] [(contains? ?l ?m)] | 0 | [2]
          [?c :claim/days _ ?tx] [(tuple ?tx ?n) ?k] [(list ?k) ?l] [(tuple ?x ?n) ?m] [(contains? ?l ?m)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(tuple ?tx ?n) ?k] [(tuple ?x ?n) ?m] [(list ?m) ?l] [(contains? ?l ?k)] | :db/cardinality | []
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] (not [(contains? ?x ?k)]) | [[:db/cardinality 1] [4 1]] | [1]
          [?c :claim/days _ ?tx] [(tuple ?tx 1) ?k] [(first ?x) ?l] [(contains? ?l ?k)] | [[[:db/cardinality 1] [4 1]]] | [2]
          [?c :claim/days ?d ?tx] [(tuple ?tx ?n) ?k] [(tuple ?d ?n) ?m] [(list ?m) ?l] [(contains? ?l ?k)] | 0 | [1]
          # A default need not name an entity, and one member does not change how another is read.
          [(get-else $ ?c :claim/days :none) ?t] [(number? ?t)] [(> ?c ?t)] | 0 | [1 2]
          (or-join [?c ?v] (and [?c :claim/days] [?v :claim/number 1]) [?c :claim/number _ ?v]) [(tuple ?n ?v) ?k] [(contains? ?x ?k)] | [[2 [:claim/number 1]] [1 4503599627370499]] | [1 2]
          # W253: one side is an entity in some rows, and a number in others.
          [?c :claim/days _ ?tx] (after ?tx ?x) [?last :claim/number 2] (after ?last ?c) | 2 | [1]
          [?c :claim/days _ ?tx] (after ?tx ?x) [?last :claim/number 2] (after ?last ?c) | 3 | []
          [?c :claim/days _ ?tx] (after ?tx ?x) (after ?c 0) | 3 | [2]
          [?c :claim/days _ ?tx] (other ?tx ?x) [?last :claim/number 2] (other ?last ?c) | 3 | []
          [?c :claim/days _ ?tx] (other ?tx ?x) [?last :claim/number 2] (other ?last ?c) | 4 | [1]
          [?e :audit/note ?n] (after ?e ?x) [?last :audit/note 2] [_ :claim/number 1 ?tx] (after ?last ?tx) | 3 | refused
          [?c :claim/days _ ?tx] [(get-else $ ?tx :claim/bookedIn 3) ?b] [(> ?tx ?b)] | 0 | refused
          [?c :claim/bookedIn ?e] [(get-else $ ?e :claim/bookedIn 3) ?b] [(> ?e ?b)] | 0 | refused
          [?c :claim/bookedIn ?e] (or-join [?e ?b] [?e :claim/bookedIn ?b] (and [?e :audit/note] [(ground 3) ?b])) [(> ?e ?b)] | 0 | refused
          [(get-else $ ?c :claim/bookedIn 0) ?b] [?e :audit/note 2] [(> ?e ?b)] | 0 | [1]
          [?c :claim/bookedIn ?e] [(get-else $ ?e :claim/bookedIn 0) ?b] [(> ?e ?b)] | 0 | [1 2]
          # Anything else fails for a transaction, if it matters which is meant.
          [?e :audit/note ?n] [(quot ?e 2) ?half] | 0 | refused
          [?c :claim/bookedIn ?e] [(mod ?e 10) ?x] | 4 | refused
          [?c :claim/bookedIn ?e] [(inc ?e) ?next] [(* ?next 2) ?twice] | 0 | refused
          [?c :claim/bookedIn ?e] [(- ?x ?e) ?age] | 40 | refused
          [?c :claim/bookedIn ?e] [(dec ?e) ?t] [?c :claim/days ?t] | 0 | refused
          [?e :audit/note ?n] [(dec ?e) ?before] [(>= ?before ?x)] | 3 | refused
          [?e :audit/note ?n] [(- ?e ?x) ?later] [(pos? ?later)] | 3 | refused
          [?e :audit/note ?n] [(+ ?e 1000) ?y] [(= ?y ?x)] | 1004 | refused
          [?e :audit/note ?n] [(+ ?e 1000) ?y] [(contains? ?x ?y)] | [1004] | refused
          [?e :audit/note ?n] [(tuple ?e ?n) ?key] [(> ?key ?x)] | [3 1] | refused
          [?c :claim/bookedIn ?e] [(= ?e ?x)] | 4 | refused
          (has ?c :claim/bookedIn ?e) (not [(> ?e ?x)]) | 3 | refused
          (has ?c :claim/bookedIn ?e) [(quot ?e 2) ?half] | 0 | refused
          [?c :claim/bookedIn ?e] (has ?c :claim/days ?t) [(> ?e ?t)] | 0 | refused
          [?c :claim/days _ ?e] (has ?c :claim/days ?t) [(> ?e ?t)] | 0 | refused
          [?e :audit/note ?n] [(dec ?e) ?before] [?before :audit/note] | 0 | [2]
          [?e :audit/note ?n] [?first :audit/note 1] [(- ?e ?first) ?k] [(>= ?k ?x)] | 1 | [2]
          [?e :audit/note ?n] [?first :audit/note 1] [(- ?e ?first) ?k] [_ :claim/number ?k] | 0 | [2]
          [?e :audit/note ?n] [(even? ?e)] [(pos? ?e)] | 0 | [2]
          [?e :audit/note ?n] [(!= ?e ?x)] | 1048576 | [1 2]
          [?e :audit/note ?n] (not [(contains? ?x ?e)]) | [:db/ident :db/valueType :db/cardinality :db/unique :db/index] | [1 2]
          [(contains? ?x ?c)] | [3 4 1048576] | [1]
          [(mod ?c 3) ?shard] [(< ?shard ?x)] | 2 | [1]
          [(tuple 3 ?c) ?key] [(> ?key ?x)] | [3 1048576] | [2]
          """)
  void eachHasItsAnswerOrNamesTheRemedy(String where, String argument, String answer) {
    assertThat(ask(desk.live.latest(), "?x", where, argument)).as(where).isEqualTo(answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?e :audit/note ?n] (after ?e ?x) [?last :audit/note 2] (after ?last ?c)",
        "[?c :claim/days _ ?tx] [(get-else $ ?tx :claim/bookedIn ?x) ?b] [(> ?tx ?b)]",
        "[?c :claim/bookedIn ?e] [(get-else $ ?e :claim/bookedIn 3) ?b] [(> ?e ?b)]",
        "(or [?c :claim/bookedIn ?b] (and [?c :claim/days] [(ground 3) ?b])) [(> ?c ?b)]",
        "(or [?c :claim/bookedIn ?b] (and [?c :claim/days] [(inc 2) ?b])) [(> ?c ?b)]"
      })
  void aBoundThatMayBeANumberIsRefusedWhateverTheData(String where) {
    for (Db db : List.of(desk.live.latest(), desk.live.latest().asOf(2))) {
      assertThat(ask(db, "?x", where, "3")).isEqualTo(REFUSED);
    }
  }

  @Test
  @ExpectedToFail(
      value = "C296: an id is refused for a row that has the transaction of that number",
      withExceptions = AssertionError.class)
  void aTestForEqualityIsRefusedOrAnsweredWhateverTheData() {
    String where = "[?c :claim/bookedIn ?e] [(!= ?e ?x)]";
    Db db = desk.live.latest();

    assertThat(ask(db, "?x", where, "4").equals(REFUSED))
        .isEqualTo(ask(db.asOf(3), "?x", where, "4").equals(REFUSED));
  }

  @Test
  @ExpectedToFail(
      value = "C312: a transaction is refused beside a stored number that has a default",
      withExceptions = AssertionError.class)
  void aStoredNumberMayHaveADefault() {
    eachHasItsAnswerOrNamesTheRemedy(
        "[?c :claim/bookedIn ?e] [(get-else $ ?c :claim/days 0) ?t] [(> ?e ?t)]", "0", "[2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[(date \"2024-01-01\") ?from] (past ?on ?from)", "(past ?on \"2024-01-01\")"})
  void aRecursiveRuleMayServeATransactionAndADate(String ofDates) {
    desk.transact("[{:db/ident :claim/on :db/valueType \"date\" :db/cardinality \"one\"}]");
    desk.transact(
        "[{:claim/number 1 :claim/on \"2024-01-01\"} {:claim/number 2 :claim/on \"2024-01-02\"}]");

    eachHasItsAnswerOrNamesTheRemedy(
        "[?c :claim/days _ ?tx] (past ?tx ?x) [?c :claim/on ?on] " + ofDates, "2", "[2]");
  }

  @Test
  @ExpectedToFail(
      value = "W299: a name that is built in with stored values equals the t that is its id",
      withExceptions = AssertionError.class)
  void aNameBuiltInWithStoredValuesIsNoT() {
    for (String test :
        List.of(
            "[(tuple ?tx ?n) ?k] [(tuple ?x ?n) ?m] [(= ?k ?m)]",
            "[(list ?x ?c) ?l] [(contains? ?l ?tx)]")) {
      eachHasItsAnswerOrNamesTheRemedy("[?c :claim/days _ ?tx] " + test, ":db/cardinality", "[]");
    }
  }

  private String order(Db db, String found, String ordering, String bound) {
    String[] parts = ordering.replace("BOUND", bound).split(" \\| ", -1);
    return ask(db, parts[0], found + parts[1], parts[0].equals("?x") ? bound : "[[" + bound + "]]");
  }

  /** Returns the one outcome of several plans. */
  private String ask(Db db, String in, String where, String argument) {
    String query =
        "[:find [?n ...] :in $ %% %s :where [?c :claim/number ?n] %s]".formatted(in, where);
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(argument));
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    Set<String> outcomes = new HashSet<>();
    for (int plan = 0; plan < 5; plan++) {
      Datalog datalog = plan == 0 ? desk.datalog(Steering.NONE) : forced;
      try {
        outcomes.add(Edn.print(Desk.ask(datalog, db, query, arguments.toArray()).toList()));
      } catch (VarveException e) {
        String message = String.valueOf(e.getMessage());
        outcomes.add(
            e.code() == ErrorCode.INVALID && message.contains("tx->t") ? REFUSED : message);
      }
    }
    return String.join(" or ", outcomes);
  }
}
