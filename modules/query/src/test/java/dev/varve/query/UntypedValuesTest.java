package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values whose kind no single clause tells. */
class UntypedValuesTest {
  private static final String RULES =
      """
      [[(before ?tx ?p) [(dec ?tx) ?p]] [(before ?tx ?p) [(- ?tx 1) ?p]]
       [(late ?p) [(> ?p 2)]] [(late ?p) [(> ?p 9)]]
       [(reaches ?a ?b) [?a _ ?b]] [(reaches ?a ?b) [?a _ ?m] (reaches ?m ?b)]
       [(ordinary ?e) [?e :db/ident] (not [?e :db/txInstant])] [(ordinary ?e) [?e :claim/days]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());

  /** Claims 1, 2 and 3 are written by transactions 3, 4 and 5. */
  UntypedValuesTest() {
    desk.transact(
        "[{:db/ident :status/open :db/doc \"Open\"} {:db/ident :status/idle :db/doc \"Idle\"}]");
    desk.transact("[{:claim/number 1 :claim/status :status/open :claim/days 2}]");
    desk.transact("[{:claim/number 2 :claim/status :unnamed :db/doc \":status/open\"}]");
    desk.transact("[{:claim/number 3 :claim/adjuster :status/open}]");
    desk.transact("[[:db/add :status/open :db/ident :status/live]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [(dec ?tx) ?p] [(> ?p 2)] | '' | [2 3]
          :where [(dec ?tx) ?p] [(= ?p 3)] | '' | [2]
          ?t :where [(dec ?tx) ?t] | 3 | [2]
          ?t :where [(dec ?tx) ?t] | 4503599627370499 | [2]
          $t :where [(dec ?tx) ?t] [$t ?t] | [[3]] | [2]
          ?t :where [(dec ?tx) ?p] [(contains? ?t ?p)] | [2 4] | [1 3]
          ?t :where [(- ?tx ?t) ?age] [(< ?age 1)] | 4 | [1 2]
          ?t :where [(- ?tx ?t) ?age] [(< ?age 1)] | 4503599627370500 | [1 2]
          ?t :where [(- ?tx ?t) ?age] [(pos? ?age)] | 4 | [3]
          :where [(- ?tx 10) ?p] [(> ?p -6)] | '' | [3]
          :where [(> ?tx 3.5)] | '' | [2 3]
          :where [(inc ?tx) ?q] [(long ?q) ?r] [(- ?r 2) ?p] [(<= ?p 2)] | '' | [1]
          :where [(dec ?tx) ?p] [(max ?p 3) ?q] [(< ?q 4)] | '' | [1 2]
          :where [(dec ?tx) ?p] [(tuple ?p) ?l] [(first ?l) ?q] [(> ?q 2)] | '' | [2 3]
          :where [(dec ?tx) ?p] [_ :claim/days ?d] [(> ?p ?d)] | '' | [2 3]
          :where [(dec ?tx) ?p] [(tx->t ?tx) ?t] [(< ?p ?t)] | '' | [1 2 3]
          :where [(dec ?tx) ?p] [(range ?p ?tx) [?q ...]] [(> ?q 2)] | '' | [2 3]
          :where [(dec ?tx) ?p] [(range ?p ?tx) ?l] [(contains? ?l 2)] | '' | [1]
          :where (before ?tx ?p) (late ?p) | '' | [2 3]
          :where (before ?tx ?p) (not (late ?p)) | '' | [1]
          :where [(dec ?tx) ?p] [_ :claim/number 1 ?p] | '' | [2]
          :where [(dec ?tx) ?p] (not [_ :claim/number _ ?p]) [(< ?p 3)] | '' | [1]
          :where [_ :claim/days _ ?first] [(- ?tx ?first) ?d] [(> ?d 0.5)] | '' | [2 3]
          :where [_ :claim/days _ ?first] [(- ?tx ?first) ?d] [(max ?d 1) ?m] [(* ?m 3) ?k] [(= ?k 3)] | '' | [1 2]
          :where [_ :claim/days ?d ?first] [(- ?tx ?first) ?d] | '' | [3]
          :where [(mod ?tx 2) ?k] [(= ?k 0)] | '' | [2]
          :where [?o :db/txAuthor] [(> ?o 9)] | '' | []
          :where [(tuple ?tx ?n) ?k] [(> ?k [4 1])] | '' | [2 3]
          :where [(dec ?tx) ?p] [(tuple ?p ?n) ?k] [(> ?k [3 1])] | '' | [2 3]
          ?t :where [(dec ?tx) ?p] [(> ?p ?t)] | "2" | [2 3]
          ?t :where [(tuple ?tx ?n) ?k] [(<= ?k ?t)] | [4 1] | [1]
          """)
  void arithmeticOnATransactionIsComparedAsOne(String rest, String args, String answer) {
    assertByAnyPlan(rest + " [?c :claim/number _ ?tx]", args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [?c ?a ?s] [?s :db/doc "Open"] | '' | [1 3]
          :where [?c _ ?s] [?s :db/doc "Open"] [(keyword? ?s)] | '' | [1]
          :where [?c _ ?s] [?s :db/doc "Open"] (not [(keyword? ?s)]) | '' | [3]
          [?a ...] :where [?c ?a ?s] [?s :db/doc] | [:claim/status :db/doc] | [1]
          [?a ...] :where [?c ?a ?s] (not [?s :db/doc]) | [:claim/status :claim/adjuster] | [2]
          [?a ...] :where [(get-else $ ?c ?a false) ?s] [?s :db/doc] | [:claim/status :db/doc] | [1]
          :where [?c _ ?s] [(get-else $ ?s :db/doc "") ?d] [(= ?d "Open")] | '' | [1 3]
          :where [?c _ ?s] [?e :db/doc "Open"] [(= ?s ?e)] | '' | [1 3]
          :where [?c _ ?s] (or [?s :db/doc "Open"] [?s :db/doc "Idle"]) | '' | [1 3]
          :where [?c _ ?s] (or [?s :db/doc "Open"] [(= ?s :unnamed)]) | '' | [1 2 3]
          :where (or [?c _ ?s] [?c :claim/parts ?s]) [?s :db/doc "Open"] | '' | [1 3]
          :where (or [?c _ ?s] [?c :claim/parts ?s]) [(keyword? ?s)] [(entid $ ?s) ?e] | '' | [1]
          :where (reaches ?c ?s) [?s :db/doc "Open"] | '' | [1 3]
          :where (reaches ?c "Open") | '' | [1 3]
          :where [?s :db/doc "Open"] (not [?c _ ?s]) | '' | [2]
          :where [?s :db/doc "Open"] (not [?c :claim/status ?s]) | '' | [2 3]
          :where [?s :db/doc "Idle"] (not [_ _ ?s]) | '' | [1 2 3]
          :where [?s :db/doc "Idle"] [_ _ ?s] | '' | []
          """)
  void aKeywordNamesItsEntityThroughAVariableAttributeToo(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @Test
  void theReferrersOfAnEntityAreStillFoundByIndex() {
    String query = "[:find ?c :where [?s :claim/number 1] [?c _ ?s]]";

    assertThat(Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query).plan())
        .anyMatch(step -> step.startsWith("[?c _ ?s]") && step.contains("seek VAET"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?e :where [?e :db/ident] (not [?e :db/txInstant]) | 1 | [1 2 3]
          ?e :where [?e :db/ident] (not [_ :claim/number _ ?e]) | 3 | [1 2 3]
          ?e :where [?e _ _] (not [?e :db/txInstant]) | 4503599627370499 | []
          ?e :where [?e :db/ident] (or [?e :db/txInstant] [?e :db/valueType]) | 1 | [1 2 3]
          $t :where [$t ?e] [?e :db/ident] (not [?e :db/txInstant]) | [[1]] | [1 2 3]
          ?e :where (ordinary ?e) | 1 | [1 2 3]
          :where [(inc 2) ?e] [?e :db/ident] (not [?e :db/txInstant]) | '' | [1 2 3]
          """)
  void aGivenEntityCanBeAskedWhetherItIsATransaction(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [(inc 1) ?t] [_ :claim/number _ ?t] | '' | t->tx
          ?t :where [?t :db/doc] [_ :claim/number _ ?t] | 3 | t->tx
          ?t :where [?t :db/doc] (or [_ :claim/number _ ?t] [_ :claim/days _ ?t]) | 3 | t->tx
          ?t :where [?t :db/txAuthor] | 3 | t->tx
          :where [?c _ _ ?tx] [(quot ?tx 10) ?p] [(> ?p 6)] | '' | [(quot ?tx 10) ?p]: a transaction is
          :where [?c _ _ ?tx] [(- 9 ?tx) ?age] [(< ?age 6)] | '' | tx->t
          :where [?c _ _ ?tx] [(dec ?tx) ?p] [?c :claim/days ?p] | '' | tx->t
          :where [?c _ _ ?tx] [(dec ?tx) ?p] (not [?c :claim/days ?p]) | '' | tx->t
          :where [?c _ _ ?tx] [(dec ?tx) ?p] [(inc 1) ?p] | '' | tx->t
          """)
  void whereTheMeaningIsNotClearTheQueryIsRefused(String rest, String args, String remedy) {
    assertThatThrownBy(() -> ask(desk.datalog(Steering.NONE), rest, args))
        .hasMessageContaining(remedy);
  }

  private void assertByAnyPlan(String rest, String args, String answer) {
    assertThat(ask(desk.datalog(Steering.NONE), rest, args)).isEqualTo(answer);
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    for (int plan = 0; plan < 10; plan++) {
      assertThat(ask(forced, rest, args)).isEqualTo(answer);
    }
  }

  private String ask(Datalog datalog, String rest, String args) {
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(args));
    String query = "[:find [?n ...] :in $ % " + rest + " [?c :claim/number ?n]]";
    return Edn.print(Desk.ask(datalog, desk.live.latest(), query, arguments.toArray()).toList());
  }
}
