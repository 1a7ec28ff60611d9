package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.Unordered;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import dev.varve.query.value.Inputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries whose meaning is clear get that answer by any plan, and mistakes are refused. */
class MeantAnswersTest {
  private static final String RULES =
      """
      [[(has ?c ?a ?v) [?c ?a ?v]] [(has ?c ?a ?v) [?c :claim/parts ?p] [?p ?a ?v]]
       [(active ?s) [(ground :stage/intake) ?s]] [(active ?s) [?s :db/doc "active"]]
       [(cost ?a) [(ground :claim/caseReserve) ?a]] [(cost ?a) [(ground :claim/paid) ?a]]
       [(desk ?c ?d) [?c :claim/adjuster ?d]]
       [(desk ?c ?d) [?c :claim/number] (not [?c :claim/adjuster]) [(ground :none) ?d]]
       [(label ?v ?l) [?v :db/ident ?l]] [(label ?v ?l) (not [?v :db/ident]) [(str ?v) ?l]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());

  /**
   * The claims are written by transactions 4 and 5. All is read before two renames and an
   * attribute.
   */
  private final Db db;

  MeantAnswersTest() {
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :claim/bookedIn :db/valueType "ref" :db/cardinality "one" :db/index true}
         {:db/ident :claim/paid :db/valueType "bigdec" :db/cardinality "one"}
         {:db/ident :claim/rate :db/valueType "float" :db/cardinality "one" :db/index true}
         {:db/ident :claim/zip :db/valueType "string" :db/cardinality "one"}
         {:db/ident :claim/at :db/valueType "instant" :db/cardinality "one"}
         {:db/ident :claim/loss :db/valueType "date" :db/cardinality "one" :db/index true}
         {:db/ident :audit/note :db/valueType "long" :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/old}]
        """);
    desk.transact(
        """
        [{:db/ident :claim/key :db/valueType "tuple" :db/tupleAttrs [:claim/zip :claim/stage] :db/cardinality "one"}]
        """);
    desk.transact(
        """
        [{:claim/number 1 :claim/reserve 1000.00M :claim/paid 500.00M :claim/days 100 :claim/rate 0.1 :claim/zip "12345"
          :claim/stage :stage/new :claim/status :stage/new :claim/at "2024-03-01T10:00:00Z" :claim/loss "2024-03-01"
          :claim/bookedIn "db/tx"} {:db/id "db/tx" :audit/note 1}]
        """);
    desk.transact(
        """
        [{:claim/number 2 :claim/reserve 1000.00M :claim/paid 50.00M :claim/days 8 :claim/zip "0399"
          :claim/stage :stage/old :claim/at "9999-12-31T23:59:59Z" :claim/loss "2024-10-05"
          :claim/bookedIn "db/tx"} {:db/id "db/tx" :audit/note 2}]
        """);
    desk.transact(
        """
        [[:db/add :stage/new :db/ident :stage/intake] [:db/add :claim/reserve :db/ident :claim/caseReserve]
         {:db/ident :claim/share :db/valueType "bigdec" :db/cardinality "one"}]
        """);
    desk.index();
    db = desk.live.latest().asOf(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # W184: a computed number matches by value wherever it meets its attribute.
          ?n | | [?c :claim/reserve ?r] [(* ?r 0.5) ?h] (not [?c :claim/paid ?h]) | | [2]
          ?n | | [(range 50 51) [?h ...]] (not [?c :claim/paid ?h]) | | [1]
          ?n | | [(range 50 51) ?all] [?c :claim/paid ?p] [(contains? ?all ?p)] | | [2]
          # W187: a text is read as the computed value that it meets.
          ?x | ?a ?b | [?c :claim/reserve ?r] [(+ ?r 1) ?net] [(min ?a ?b) ?l] [(min ?net ?l) ?x] | "900.00" "1000.00" | [900.00M]
          ?n | ?a ?b | [?c :claim/paid ?p] [(* ?p 19) ?net] [(< ?a ?b)] [(<= ?a ?net ?b)] | "900.00" "1000.00" | [2]
          (max ?o) | [[?n ?o]] | [?c :claim/reserve ?r] [(* ?r 2) ?net] [(< ?o ?net)] | [[1 "1500.00"] [2 "800.00"]] | [1500.00M]
          ?n | ?a ?b | [(< ?a ?b)] [(date ?a "UTC") ?d] [?c :claim/loss ?d] | "2024-03-01T12:00:00+09:00" "2024-03-01T04:00:00Z" | [1]
          # W188: a default has its attribute's type, even before that attribute.
          ?x | | [(get-else $ ?c :claim/share 80) ?p] [(/ ?p 100) ?x] | | [0.8M]
          ?x | [?a ...] | [(get-else $ ?c ?a 80) ?p] [(/ ?p 100) ?x] | [:claim/share "claim/share"] | [0.8M]
          ?n | ?a ?b | [(get-else $ ?c :claim/share ?a) ?p] [(< ?p ?b)] | "500.00" "1000.00" | [1 2]
          ?x | | [(get-else $ ?c :claim/share 0.1) ?p] [(+ ?p 0.2M) ?x] | | [0.3M]
          # W189: a rule may list a name that was given later.
          ?n | | [?c :claim/stage ?s] (active ?s) | | [1]
          ?n | | [?c :claim/stage ?s] (not (active ?s)) | | [2]
          ?n | | (active ?s) (not [?c :claim/stage ?s]) | | [2]
          ?n | ?x | [?c :claim/stage ?s] (active ?s) [(= ?s ?x)] | :stage/intake | [1]
          ?n | | [?c :claim/stage ?s] (not [(ground :stage/intake) ?s]) | | [2]
          ?n | | [?c :claim/stage ?s] (or [(ground :stage/typo) ?s] [(ground :stage/old) ?s]) | | invalid
          ?d | | (desk ?c ?d) | | [:none]
          ?n | | (desk ?c ?d) [?d :desk/number] | | []
          # W190: the day of an instant is a date.
          ?d | | [?c :claim/days 100] [?c :claim/at ?at] [(date ?at "UTC") ?d] | | [#date "2024-03-01"]
          ?n | ?x | [?c :claim/at ?at] [(date ?at "UTC") ?d] [(<= ?d ?x)] | "2024-3-31" | invalid
          ?n | ?x | [?c :claim/at ?at] [(date ?at "Europe/Berlin") ?d] [(>= ?d ?x)] | "2024-06-30" | [2]
          ?n | | [_ :claim/at ?at] [(date ?at "Europe/Berlin") ?d] [?c :claim/loss ?d] | | [1]
          ?y | | [?c :claim/at ?at] [(date ?at "Europe/Berlin") ?d] [(year ?d) ?y] | | [2024 10000]
          ?n | ?a | [?c :claim/at ?at] [(date ?at "UTC") ?d] (not [?c ?a ?d]) | :claim/loss | [2]
          (count ?x) | | [?c :claim/at ?at] [(date ?at "UTC") ?d] [(min #date "2024-03-01" ?d) ?x] | | [1]
          # W193: a stored or built name leads to its entity, in a tuple too.
          ?n | $t | [$t ?a ?v] [?c ?a ?v] | [["claim/zip" "0399"] ["claim/stage" "stage/new"]] | invalid
          ?n | $t | [$t ?n ?a ?v] (not [?c ?a ?v]) | [[1 "claim/days" 100] [1 "claim/zip" 12345]] | invalid
          # W195: a clause that matches a number does not change arithmetic on it.
          ?x | ?k | [(/ ?k 4) ?x] [?c :claim/paid ?k] | 50 | [12.5M]
          # W185, W186 and W194: what can never meet is refused.
          ?n | ?x | [?c :claim/zip ?z] [(contains? ?x ?z)] | ["0399" 12345] | invalid
          ?n | ?x | [?c :claim/zip ?z] [(get ?x ?z) ?y] | {12345 1} | invalid
          ?n | ?x | [_ :claim/days ?x] [?c :claim/zip ?z] (not [(= ?z ?x)]) | 8 | invalid
          ?n | ?x | [?c :claim/days _ _ ?added] [(= ?added ?x)] | "true" | invalid
          ?n | | [?c :claim/zip ?z] [?c :claim/stage ?s] [(tuple ?s ?z) ?k] [?c :claim/key ?k] | | invalid
          ?n | | [?c :claim/zip ?z] [(tuple ?z) ?k] (not [?c :claim/key ?k]) | | invalid
          ?n | | [(clojure.string/split "1 2" " ") ?all] [(contains? ?all ?n)] | | invalid
          ?n | | [?c :claim/zip ?z] [(subs ?z 0 4) ?x] [(contains? #{1234 "0399"} ?x)] | | invalid
          ?n | [?a ...] | [(fulltext $ ?a "100") [[?c]]] | [:claim/days :claim/paid] | invalid
          # An input that the query tells apart is no mistake.
          ?n | ?x | [?c :claim/loss ?d] [(year ?d) ?y] (or-join [?x ?y] [(= ?x :all)] [(= ?y ?x)]) | "all" | [1 2]
          ?n | ?x | [(inc ?n) ?y] (or-join [?x ?y] [(ground :all) ?x] [(= ?y ?x)]) | :all | [1 2]
          ?n | [?x ...] | [(inc ?n) ?y] [(number? ?x)] [(= ?y ?x)] | ["a" 2] | [1]
          ?n | ?x | [?c ?a _] [(contains? ?x ?a)] | ["claim/share"] | []
          ?n | ?x | [?c ?a _] (not [(!= ?a ?x)]) | "claim/share" | []
          ?n | $t | [$t ?a] [?c ?a _] | [["claim/share"]] | []
          ?n | ?x | [?c :claim/paid ?p] [(+ ?p 0) ?q] (or-join [?x ?q] [(= ?x :none)] (and [(!= ?x :none)] [(< ?q ?x)])) | "none" | [1 2]
          ?n | ?x | [?c :claim/key ?k] [(>= ?k ?x)] | ["1"] | [1]
          ?n | ?x | [?c :claim/key ?k] [(!= ?k ?x)] | ["1" nil] | [1 2]
          ?n | ?x | [(contains? ?x ?c)] | [[:claim/number 9] [:claim/number 8]] | []
          ?n | ?x | [(tuple "0399" ?x) ?k] (not [?c :claim/key ?k]) | [:claim/number 9] | [1 2]
          ?n | | [?c :claim/days _ ?tx] [(tx->t ?tx) ?t] [(max ?t 5) ?u] [(t->tx ?u) ?tx] | | [2]
          ?n | | [(get-else $ ?c :claim/status false) ?s] [(= ?s false)] | | [2]
          ?n | ?x | [(get-else $ ?c :claim/zip :none) ?z] [(contains? ?x ?z)] | ["0399" :none] | [2]
          ?n | ?x | [?c :claim/at ?at] [(date ?at "UTC") ?y] (or-join [?x ?y] [(clojure.string/blank? ?x)] [(= ?y ?x)]) | "2024-03-01" | [1]
          ?n | ?x | [?c :claim/at ?at] [(date ?at "UTC") ?y] (or-join [?x ?y] [(clojure.string/blank? ?x)] [(= ?y ?x)]) | "" | [1 2]
          ?n | ?x | [?c :claim/at ?at] [(year ?at "UTC") ?y] (or-join [?x ?y] [(empty? ?x)] [(= ?y ?x)]) | "" | [1 2]
          ?n | ?x | [?c :claim/at ?at] [(year ?at "UTC") ?y] (or-join [?x ?y] [(not ?x)] [(= ?y ?x)]) | false | [1 2]
          ?n | ?x | [?c :claim/at ?at] [(year ?at "UTC") ?y] (or-join [?x ?y] [(contains? ?x "all")] [(contains? ?x ?y)]) | ["all"] | [1 2]
          ?n | ?x | [?c :claim/at ?at] [(date ?at "UTC") ?d] (or-join [?d ?x] [(= ?x "")] [(>= ?d ?x)]) | "" | [1 2]
          ?n | ?x | [?c :claim/at ?at] [(date ?at "UTC") ?d] (or-join [?c ?d ?x] (and [?c :claim/zip] [(= ?x "")]) [(>= ?d ?x)]) | "" | [1 2]
          ?n | | [?c :claim/days ?v] (or (and [(string? ?v)] [(= ?v "a")]) (and [(number? ?v)] [(> ?v 9)])) | | [1]
          ?n | ?a | [?c ?a ?v] (or (and [(string? ?v)] [(< ?v "1")]) (and [(number? ?v)] [(> ?v 9)])) | :claim/zip | [2]
          ?n | | [?c :claim/days ?v] (or (and [(number? ?v)] [(= ?v "a")]) (and [(string? ?v)] [(> ?v 9)])) | | invalid
          # W223: nor does a not change a number that went through min.
          # W227: arithmetic that leaves a float as it is finds that float.
          ?n | | [_ :claim/rate ?r] [(* ?r 1) ?x] [?c :claim/rate ?x] | | [1]
          ?n | | [_ :claim/rate ?r] [(bigdec ?r) ?x] (not [?c :claim/rate ?x]) | | [2]
          ?n | | [_ :claim/rate ?r] [(+ ?r 0) ?x] (has ?c :claim/rate ?x) | | [1]
          ?n | | [_ :claim/rate ?r] [(double ?r) ?x] [?c :claim/rate ?s] [(= ?s ?x)] | | [1]
          ?n | | [(/ 1M 10) ?x] [?c :claim/rate ?x] | | [1]
          ?n | | [_ :claim/rate ?r] [(+ ?r 0.000000000001) ?x] [?c :claim/rate ?x] | | []
          # W228: the members of a set have no places.
          ?a | [?a ?b] | [(some? ?b)] | #{51 7} | invalid
          ?a | [[?a ?b]] | [(some? ?b)] | [#{51 7}] | invalid
          ?a | ?x | [(untuple ?x) [?a ?b]] | {51 1 7 2} | invalid
          ?a | ?x | [(nth ?x 0) ?a] | #{51 7} | invalid
          ?a | ?x | [(get ?x ?n) ?a] | #{51 2} | invalid
          ?a | [?a] | [(some? ?a)] | #{51} | [51]
          ?n | ?x | [(= ?x #{7 51})] | #{51 7} | [1 2]
          ?a | [[?a ?b]] | [(some? ?b)] | #{[51 7]} | [51]
          ?n | ?x | [?c :claim/key ?x] | #{"12345" :stage/new} | invalid
          ?n | ?x | [?c :claim/key ?k] [(= ?k ?x)] | #{"12345" :stage/new} | invalid
          ?n | ?x | [(tuple ?n 7) ?k] [(= ?k ?x)] | #{1 7} | invalid
          ?n | ?x | [?x :claim/number ?n] | #{:claim/number 1} | invalid
          # W229: two keys that are read as one lose neither value.
          ?a | ?x | [(get ?x ?n) ?a] | {1 "number" "1" "text"} | invalid
          # C217: an attribute and its value may be handed to a rule.
          ?n | ?v | (has ?c :claim/zip ?v) | "12345" | [1]
          """)
  void eachHasItsAnswerByAnyPlan(String find, String in, String where, String args, String answer) {
    String query =
        "[:find [%s ...] :in $ %% %s :where [?c :claim/number ?n] %s]"
            .formatted(find, in == null ? "" : in, where);
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(args == null ? "" : args));
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    for (int plan = 0; plan < 8; plan++) {
      try {
        Answer found =
            Desk.ask(
                plan == 0 ? desk.datalog(Steering.NONE) : forced, db, query, arguments.toArray());
        assertThat(Edn.print(found.toList())).as(where).isEqualTo(answer);
      } catch (VarveException e) {
        assertThat(e.code().label()).as("%s: %s", where, e.getMessage()).isEqualTo(answer);
      }
    }
  }

  /** W251: this is how typed JSON gives a set. */
  @Test
  void aTaggedSetIsReadAsASet() {
    assertThat(Inputs.of(new Unordered(List.of(51L, 7L))))
        .isInstanceOf(Set.class)
        .isEqualTo(Set.of(7L, 51L));
  }

  /** C248: the branch that an input switches off is not held against that input. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [?c :claim/at ?at] [(date ?at "UTC") ?d] [(>= ?d ?x)] | "2024-06-01"
          [?c :claim/at ?at] [(year ?at "UTC") ?y] [(< ?x ?y)] | 2024
          [?c :claim/loss ?d] [(>= ?d ?x)] | "2024-06-01"
          [?c :claim/loss ?d] (not [(< ?d ?x)]) | "2024-06-01"
          [?c :claim/loss ?d] [(month ?d) ?m] [(month ?x) ?m] | "2020-10-01"
          [?c :claim/loss ?x] | "2024-10-05"
          [?c :claim/days ?x] | 8
          [?c :claim/paid ?p] [(= ?p ?x)] | "50.00"
          [?c :claim/stage ?x] | ":stage/old"
          """)
  void anInputSwitchesOffAFilter(String filter, String ofSecond) {
    for (String off :
        List.of(
            "[(= ?x \"\")] | \"\"",
            "[(= :all ?x)] | \"all\"",
            "[(contains? #{:all :any} ?x)] | :any",
            "[(false? ?x)] | false",
            "[(keyword? ?x)] | :all",
            "[(clojure.string/blank? ?x)] | \"\"")) {
      String[] parts = off.split(" \\| ", -1);
      String where = "(or-join [?c ?x] %s (and %s))".formatted(parts[0], filter);
      eachHasItsAnswerByAnyPlan("?n", "?x", where, parts[1], "[1 2]");
      eachHasItsAnswerByAnyPlan(
          "?n", "?p", "[(get ?p :from) ?x] " + where, "{:from " + parts[1] + "}", "[1 2]");
      if (!off.contains("blank?")) {
        eachHasItsAnswerByAnyPlan("?n", "?x", where, ofSecond, "[2]");
      }
      eachHasItsAnswerByAnyPlan("?n", "?x", where, "\"2024-6-1\"", "invalid");
    }
  }
}
