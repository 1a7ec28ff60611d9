package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where two types meet, a query gets the answer that it clearly means, or is refused. */
class TypeCheckerTest {
  private static final String RULES =
      """
      [[(staged ?c ?name) [(identity ?name) ?s] [?c :claim/stage ?s]]
       [(has ?c ?a ?v) [?c ?a ?v]] [(has ?c ?a ?v) [?c :claim/parts ?p] (has ?p ?a ?v)]
       [(same ?a ?b) [(identity ?a) ?b]] [(same ?a ?b) (same ?a ?m) [(identity ?m) ?b]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Datalog planned = desk.datalog(Steering.NONE);

  /** The two claims are written by transactions 3 and 4. */
  TypeCheckerTest() {
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :claim/score :db/valueType "double" :db/cardinality "one"}
         {:db/ident :claim/step :db/valueType "tuple" :db/tupleTypes ["keyword" "long"] :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/old}]
        """);
    desk.transact(
        """
        [{:claim/number 1 :claim/status :stage/new :claim/stage :stage/new :claim/step [:stage/new 1]
          :claim/reserve 100.00M :claim/days 14 :claim/score 5.0}]
        """);
    desk.transact(
        """
        [{:claim/number 2 :claim/status :stage/new :claim/stage :stage/old :claim/step [:stage/new 1]
          :claim/reserve 7M} {:desk/number 3}]
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?x :where [(= ?x :all)] | ":all" | [1 2]
          ?x :where [(!= ?x :all)] | "all" | []
          ?x :where [(contains? #{:all :any} ?x)] | ":all" | [1 2]
          ?x :where [(ground [:all :any]) [?x ...]] | ":all" | [1 2]
          ?x :where (or [(ground :all) ?x] [(ground :any) ?x]) | ":all" | [1 2]
          ?x :where [(= ?x #inst "2024-03-01T00:00:00Z")] | "2024-03-01T00:00:00Z" | [1 2]
          $t :where [$t ?n :flagged true] | [[1 ":flagged" true]] | [1]
          $t ?x :where [$t ?n ?x] | [[1 ":flagged"]] :flagged | [1]
          ?x :where [(get ?x :number) ?n] | {":number" "1"} | [1]
          """)
  void aTextTakesTheTypeOfTheConstantThatItMeets(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?t :where [?c :claim/number _ ?tx] [(<= ?tx ?t)] | 3 | [1]
          ?t :where [?c :claim/number _ ?tx] [(contains? ?t ?tx)] | [4] | [2]
          """)
  void aNumberThatIsComparedWithATransactionIsItsNumber(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?x :where [(* ?x 2) ?v] [?c :claim/reserve ?v] | 50 | [1]
          ?x :where [(* ?x 2) ?v] (not [?c :claim/reserve ?v]) | 50 | [2]
          ?x :where [(* ?x 2) ?v] [?c :claim/reserve ?r] [(= ?r ?v)] | 50 | [1]
          ?x :where [(max ?x 0) ?v] [?c :claim/reserve ?v] | 100 | [1]
          ?x :where [(* ?x 7) ?v] [?c :claim/days ?v] | 2.0M | [1]
          ?x :where [(* ?x 7) ?v] [?c :claim/days ?v] | 2.1M | []
          ?x :where [(* ?x 2) ?v] [?c :claim/score ?v] | 2.5M | [1]
          """)
  void aComputedNumberMatchesByValue(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?t :where [?c :claim/number _ ?t] | 3 | t->tx
          ?t :where (not [?t :db/txInstant]) | 3 | t->tx
          $t :where [$t ?t] [?c :claim/number _ ?t] | [[3]] | t->tx
          """)
  void typesThatNeverMeetAreRefusedWithTheClauseAndTheRemedy(
      String rest, String args, String answer) {
    assertThatThrownBy(() -> ask(planned, desk.live.latest(), rest, args))
        .hasMessageContaining(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [?c :claim/stage ?k] [?c _ ?k] (not (has ?c :claim/stage ?k)) | '' | []
          """)
  void aRuleThatTakesAnAttributeFindsWhatItsPatternDoes(String rest, String args, String answer) {
    desk.transact("[{:claim/number 3 :claim/reserve 14M :db/doc \":stage/old\"}]");
    assertByAnyPlan(rest, args, answer);
  }

  @Test
  void anEmptyCollectionFindsNothingAndLeavesTheQueryFitForOthers() {
    String rest = "[?v ...] :where [?c :claim/days ?v]";

    assertByAnyPlan(rest, "[]", "[]");
    assertByAnyPlan(rest, "[\"14\" 15]", "[1]");
    assertByAnyPlan(rest, "[15 16]", "[]");
  }

  @Test
  void aBuiltNameThatOnlyEntidReadsIsShownAsItIs() {
    String query = "[:find ?v :where [(vector :claim/number 2) ?v] [(entid $ ?v) ?e]]";

    assertThat(Edn.print(Desk.ask(planned, desk.live.latest(), query).toList()))
        .isEqualTo("[[[:claim/number 2]]]");
  }

  @Test
  void aQueryIsTypedAgainForAnotherSchemaOrAttribute() {
    Db before = desk.live.latest();
    desk.transact("[{:db/ident :claim/kind :db/valueType \"keyword\" :db/cardinality \"one\"}]");
    desk.transact("[{:claim/number 2 :claim/kind :hail}]");
    Db now = desk.live.latest();
    String rest = "?a ?v :where [?c ?a ?v]";

    assertThat(ask(planned, now.asOf(before.t()), rest, ":claim/kind \"hail\"")).isEqualTo("[]");
    assertThat(ask(planned, now, rest, ":claim/kind \"hail\"")).isEqualTo("[2]");
    assertThat(ask(planned, now, rest, ":claim/days \"14\"")).isEqualTo("[1]");
  }

  private void assertByAnyPlan(String rest, String args, String answer) {
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    for (int plan = 0; plan < 10; plan++) {
      assertThat(ask(plan == 0 ? planned : forced, desk.live.latest(), rest, args))
          .isEqualTo(answer);
    }
  }

  private static String ask(Datalog datalog, Db db, String rest, String args) {
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(args));
    String query = "[:find [?n ...] :in $ % " + rest + " [?c :claim/number ?n]]";
    return Edn.print(Desk.ask(datalog, db, query, arguments.toArray()).toList());
  }
}
