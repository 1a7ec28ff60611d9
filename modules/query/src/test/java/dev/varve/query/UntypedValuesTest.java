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
      [[(ordinary ?e) [?e :db/ident] (not [?e :db/txInstant])] [(ordinary ?e) [?e :claim/days]]]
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
          :where [?o :db/txAuthor] [(> ?o 9)] | '' | []
          :where [(tuple ?tx ?n) ?k] [(> ?k [4 1])] | '' | [2 3]
          ?t :where [(tuple ?tx ?n) ?k] [(<= ?k ?t)] | [4 1] | [1]
          """)
  void aGivenNumberBesideATransactionIsItsNumber(String rest, String args, String answer) {
    assertByAnyPlan(rest + " [?c :claim/number _ ?tx]", args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [?c _ ?s] [?s :db/doc "Open"] (not [(keyword? ?s)]) | '' | [3]
          :where (or [?c _ ?s] [?c :claim/parts ?s]) [(keyword? ?s)] [(entid $ ?s) ?e] | '' | [1]
          :where [?s :db/doc "Idle"] (not [_ _ ?s]) | '' | [1 2 3]
          :where [?s :db/doc "Idle"] [_ _ ?s] | '' | []
          """)
  void aVariableAttributeGivesEntitiesAndKeywordsApart(String rest, String args, String answer) {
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
          """)
  void aGivenEntityCanBeAskedWhetherItIsATransaction(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?t :where [?t :db/doc] [_ :claim/number _ ?t] | 3 | t->tx
          ?t :where [?t :db/doc] (or [_ :claim/number _ ?t] [_ :claim/days _ ?t]) | 3 | t->tx
          ?t :where [?t :db/txAuthor] | 3 | t->tx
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
