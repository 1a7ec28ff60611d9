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
import org.junit.jupiter.params.provider.ValueSource;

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
          :where [?c :claim/status ?k] [?c :claim/stage ?k] | '' | [1]
          :where [?c :claim/status ?k] [?c :claim/stage ?s] [(= ?k ?s)] | '' | [1]
          :where [(get-some $ ?c :claim/status) [_ ?k]] [?c :claim/stage ?k] | '' | [1]
          :where [?c :claim/step ?s] [(untuple ?s) [?k _]] [?c :claim/stage ?k] | '' | [1]
          :where [?c :claim/step ?s] [(first ?s) ?k] (not [?c :claim/stage ?k]) | '' | [2]
          :where [?c :claim/status ?k] [(get-else $ ?c :claim/stage 0) ?k] | '' | [1]
          :where [(keyword "stage" "new") ?k] (staged ?c ?k) | '' | [1]
          :where [(keyword "stage" "new") ?k] (same ?k ?s) [?c :claim/stage ?s] | '' | [1]
          :where (or [(vector :claim/number 1) ?c] [?c :claim/number 9]) | '' | [1]
          """)
  void aStoredOrBuiltNameFindsItsEntity(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [_ :desk/number ?t] [?c :claim/number _ ?tx] [(> ?tx ?t)] | '' | [2]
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
          ?x :where [(* ?x 7) ?v] (or [?c :claim/days ?v] [?c :claim/reserve ?v]) | 1 | [2]
          """)
  void aComputedNumberMatchesByValue(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(* ?r 2) ?v] (not [?c :claim/days ?v])",
        "[(* ?r 2) ?v] (or-join [?c ?v] [?c :claim/days ?v] [(> ?v 10)])",
        "[(* ?r 2) ?u] [(identity ?u) ?v] (not [?c :claim/days ?v])",
        "[(* ?r 2) ?v] [(identity ?v) ?u] [_ :claim/days ?u]",
        "[(* ?r 2) ?u] [(max ?u 0) ?v] (not [?c :claim/days ?v])",
        "(or [(* ?r 2) ?v] [(* ?r 3) ?v]) (not [?c :claim/days ?v])"
      })
  void aComputedNumberKeepsItsOwnType(String clauses) {
    assertByAnyPlan(
        ":where [?c :claim/reserve ?r] [(/ ?v 4) ?w] [(== ?w 3.5M)] " + clauses, "", "[2]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?x :where [(first ?x) ?k] [?c :claim/status ?k] [?c :claim/stage ?k] | [":stage/new"] | [1]
          ?x :where (same ?x ?k) [?c :claim/status ?k] [?c :claim/stage ?k] | ":stage/new" | [1]
          """)
  void anInputMayBeAKeywordAndAnEntity(String rest, String args, String answer) {
    assertByAnyPlan(rest, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [?c :claim/days ?v] [_ :claim/reserve ?v] | '' | [_ :claim/reserve ?v]: compare numbers of two types with ==
          :where [?c :claim/days ?v] [?c :claim/reserve ?r] [(= ?v ?r)] | '' | [(= ?v ?r)]: a long is never a bigdec
          :where [?c :claim/status ?k] (not [_ :db/doc ?k]) | '' | (not [_ :db/doc ?k]): convert one of them
          :where [(str ?n) ?k] [?c :claim/status ?k] | '' | [(str ?n) ?k]: convert one of them
          ?t :where [?c :claim/number _ ?t] | 3 | t->tx
          :where (or [?c :claim/days ?v] (and [?c :claim/score] [(ground 7) ?v])) [_ :claim/score ?v] | '' | compare numbers of two types with ==
          ?t :where (not [?t :db/txInstant]) | 3 | t->tx
          $t :where [$t ?t] [?c :claim/number _ ?t] | [[3]] | t->tx
          :where [(inc 2) ?t] [?c :claim/number _ ?t] | '' | ?t in [?c :claim/number _ ?t]: 3 is not a transaction
          :where [_ :desk/number ?t] [?c :claim/number _ ?t] | '' | t->tx
          :where [_ :desk/number ?t] (not [?c :claim/number _ ?t]) | '' | t->tx
          :where [_ :db/doc ?k] [?c :claim/stage ?k] | '' | find the entity by one of its attributes
          """)
  void typesThatNeverMeetAreRefusedWithTheClauseAndTheRemedy(
      String rest, String args, String answer) {
    assertThatThrownBy(() -> ask(planned, desk.live.latest(), rest, args))
        .hasMessageContaining(answer);
  }

  @Test
  void anInputInATupleMayMeetAVariableAttribute() {
    assertByAnyPlan("?x :where [(tuple ?c ?x) ?t] [(untuple ?t) [_ ?v]] [?c ?a ?v]", "7", "[2]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?v (count ?c) | (or-join [?c ?v ?x] [?c :claim/reserve ?v] (and [?c :claim/number] [(identity ?x) ?v])) [_ ?a ?v] | 7 | [[7M 2] [100.00M 1]]
          (sum ?n) | (or-join [?c ?v ?x] [?c :claim/reserve ?v] (and [?c :claim/number] [(identity ?x) ?v])) [?c ?a ?v] | "7" | [[3]]
          ?h | (or-join [?c ?v ?x] [?c :claim/reserve ?v] (and [?c :claim/days] [(identity ?x) ?v])) [?c _ ?v] [(/ ?v 4) ?h] | 14 | [[1.75M] [3.5M] [25.00M]]
          ?n ?v | [(get-else $ ?c :claim/days ?x) ?v] [?c _ ?v] | "stage/new" | [[1 14] [2 "stage/new"]]
          ?n ?v | [(get-else $ ?c :claim/days ?x) ?v] (not [?c _ ?v]) | "n/a" | [[2 "n/a"]]
          (pull ?c [:claim/number]) | [(get-else $ ?c :claim/days ?x) ?v] [?c _ ?v] :order-by [?n :desc] :limit 1 | :stage/old | [[{:claim/number 2}]]
          """)
  void theCasesOfAQueryMakeOneAnswer(String find, String where, String argument, String answer) {
    String query = "[:find %s :in $ ?x :where [?c :claim/number ?n] %s]".formatted(find, where);
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    for (int plan = 0; plan < 6; plan++) {
      Answer found =
          Desk.ask(
              plan == 0 ? planned : forced,
              desk.live.latest(),
              16 << 20,
              plan % 2 == 1,
              query,
              Edn.parseAll(argument).toArray());
      assertThat(Edn.print(found.toList())).isEqualTo(answer);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :where [?c :claim/stage ?k] [?c _ ?k] (not (has ?c :claim/stage ?k)) | '' | []
          :where (has ?c :claim/status ?k) (or (and [?c :claim/days 7] [?c :claim/status ?k]) [?c :claim/stage ?k]) | '' | [1]
          ?x :where (or-join [?c ?k ?x] (and [(first ?x) ?k] [?c :claim/stage ?k]) (has ?c :claim/status ?k)) (not-join [?c ?k] [?c :claim/stage ?s] [(= ?s ?k)]) | [":stage/old"] | [2]
          :where (or [_ :db/doc ?k] [_ :claim/status ?k]) [?c :claim/stage ?s] [(= ?s ?k)] | '' | [1]
          :where (has ?c :claim/status ?k) [?c :claim/stage ?k] (not (or-join [?c ?k] (and [?c :claim/stage ?s] [(= ?s ?k)]) [?c :db/doc ?k])) | '' | []
          :where [?c :claim/stage ?k] (or (not [?c :claim/status ?k]) (not [?c :claim/stage ?k])) | '' | [2]
          :where (or [?c :claim/stage ?k] [?c :db/ident ?k]) [?c :claim/status ?s] [(= ?s ?k)] | '' | [1]
          :where [?o :claim/number 2] [?o _ ?k] [?k :db/ident] (has ?c :claim/stage ?k) | '' | [1 2]
          ?x :where (or-join [?k ?x] (and [(identity ?x) [?k ...]] [_ :claim/days ?k]) [_ :claim/stage ?k]) (has ?c :claim/reserve ?k) | [14] | [3]
          """)
  void aRuleThatTakesAnAttributeFindsWhatItsPatternDoes(String rest, String args, String answer) {
    desk.transact("[{:claim/number 3 :claim/reserve 14M :db/doc \":stage/old\"}]");
    assertByAnyPlan(rest, args, answer);
  }

  @Test
  void anEntityThatARuleFoundMatchesItsStoredName() {
    assertByAnyPlan(
        ":where (has ?c :claim/stage ?k) (or (not [?c _ ?k]) (not (has ?c :claim/status ?k)))",
        "",
        "[2]");
  }

  @Test
  void aDefaultMayMeetAVariableAttribute() {
    assertByAnyPlan(
        ":where (or [?c :claim/days ?v] (and [?c :claim/reserve] [(ground 7) ?v])) [?c ?a ?v]",
        "",
        "[1 2]");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?x (sum ?n) | [?c :claim/status ?x] | '' | "stage/new"
          (sum ?n) :with ?c ?x | [?c :claim/status ?x] | '' | "stage/new"
          (count ?x) | [?c :claim/stage ?x] | '' | ":stage/new"
          ?n ?y | [?c :claim/status ?x] | [(identity ?x) ?y] | "stage/new"
          ?n ?s | [?c :claim/status ?x] | [(str ?x) ?s] | "stage/new"
          ?n ?h | [?c :claim/reserve ?x] | [(/ ?x 8) ?h] | 100
          ?n | [?c :claim/reserve ?x] | [(< ?x "100")] | "7"
          """)
  void aQueryIsNotDividedIfItsCasesWouldReadAnInputDifferently(
      String find, String reader, String outside, String argument) {
    String query =
        """
        [:find %s :in $ ?x ?d :where [?c :claim/number ?n]
         (or-join [?c ?k ?x ?d] (and %s [?c :claim/days ?k]) (and [?c :claim/number] [(identity ?d) ?k]))
         (or [?c :claim/days ?k] [?c :claim/reserve ?k]) %s]
        """
            .formatted(find, reader, outside);
    Object[] arguments = Edn.parseAll(argument + " 14").toArray();

    assertThatThrownBy(() -> Desk.ask(planned, desk.live.latest(), query, arguments).toList())
        .hasMessageContaining("a variable for each type");
  }

  @Test
  void twoNamesOfOneEntityCountOnce() {
    String query =
        """
        [:find (count ?c) (sum ?r)
         :where (or [(vector :claim/number 2) ?c] [?c :claim/number 2]) [?c :claim/reserve ?r]]
        """;

    assertThat(Edn.print(Desk.ask(planned, desk.live.latest(), query).toList()))
        .isEqualTo("[[1 7M]]");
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
