package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An input that switches a filter off need not fit that filter. */
class OptionalFiltersTest {
  private static final String OFF = "[(off ?x) [(= ?x :all)]] [(off ?x) [(= ?x :any)]]";

  /** The clauses of a switch, and an argument that it accepts. */
  private static final List<String> SWITCHES =
      """
      [(= ?x "all")] | "all"
      [(= ?x :all)] | "all"
      [(contains? #{"all" "0"} ?x)] | 0.0M
      [(= ?x "0")] | 0
      [(false? ?x)] | false
      [(empty? ?x)] | ""
      [?c :claim/number] [(= ?x :all)] | "all"
      [?c :claim/number ?m] [(pos? ?m)] [(= ?x :all)] | :all
      (not [?c :claim/parts]) [(= ?x :all)] | :all
      (or [(= ?x :all)] [(= ?x :any)]) | :any
      (off ?x) | "any"
      """
          .lines()
          .toList();

  private final Desk desk = new Desk(1, DbConfig.defaults());

  OptionalFiltersTest() {
    desk.transact(
        """
        [{:db/ident :claim/loss :db/valueType "date" :db/cardinality "one"}
         {:db/ident :desk/north} {:db/ident :desk/south}]
        """);
    desk.transact(
        """
        [{:claim/number 1 :claim/days 7 :claim/status :hail :claim/reserve 1.50M
          :claim/loss "2024-03-01" :claim/adjuster :desk/north}
         {:claim/number 2 :claim/days 14 :claim/status :fire :claim/reserve 2.50M
          :claim/loss "2024-06-01" :claim/adjuster :desk/south}]
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [?c :claim/days ?x] | "14"
          [?c :claim/status ?x] | "fire"
          [?c :claim/loss ?x] | "2024-06-01"
          [?c :claim/adjuster ?x] | ":desk/south"
          (not [?c :claim/days ?x]) | "7"
          [?c :claim/reserve ?v] [(>= ?v ?x)] | "2.00"
          [?c :claim/days ?v] [(contains? ?x ?v)] | [14]
          [?c :claim/status ?v] [(contains? ?x ?v)] | ["fire"]
          [?c :claim/days ?v] (not [(contains? ?x ?v)]) | [7]
          [(identity ?x) [?v ...]] [?c :claim/days ?v] | [14]
          """)
  void aFilterIsOffOrSelects(String filter, String ofSecond) {
    SoftAssertions softly = new SoftAssertions();
    for (String each : SWITCHES) {
      String[] off = each.split(" \\| ", -1);
      softly.assertThat(ask(off[0], filter, "?x", off[1])).as(each).isEqualTo("[1 2]");
      softly.assertThat(ask(off[0], filter, "?x", ofSecond)).as(each + ", on").isEqualTo("[2]");
      softly
          .assertThat(ask(off[0], filter, "[?x ...]", "[" + off[1] + " " + ofSecond + "]"))
          .as(each + ", both")
          .isEqualTo("[1 2]");
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :claim/days | "14"
          :claim/reserve | "2.5"
          :claim/loss | "2024-06-01"
          :claim/adjuster | ":desk/south"
          """)
  void aTextThatSpellsAValueSwitchesNothingOff(String attribute, String ofSecond) {
    String filter = "[?c " + attribute + " ?x]";
    for (String test : List.of("[(string? ?x)]", "[(clojure.string/blank? ?x)]")) {
      assertThat(ask(test, filter, "?x", "\"\"")).isEqualTo("[1 2]");
      assertThat(ask(test, filter, "?x", ofSecond)).isEqualTo("[2]");
    }
  }

  @Test
  void aSwitchMayHoldForSomeRowsOnly() {
    String off = "[?c :claim/status :hail] [(= ?x :all)]";

    assertThat(ask(off, "[?c :claim/days ?x]", "?x", ":all")).isEqualTo("[1]");
    assertThat(ask(off, "[?c :claim/days ?x]", "?x", ":al")).contains("is not of type long");
  }

  @Test
  void aBranchThatTestsAnInputTakesNoRowsFromAnother() {
    String rules =
        """
        [[(status ?c ?o) [?c :claim/status ?o]]
         [(state ?c ?x ?o) [(!= ?x :all)] (status ?c ?o)]
         [(state ?c ?x ?o) [?c :claim/days ?x] [?c :claim/reserve ?o]]]
        """;
    String query = "[:find [?o ...] :in $ % ?x :where [?c :claim/number 1] (state ?c ?x ?o)]";

    assertThat(Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, rules, 7L).toList())
        .hasSize(2);
  }

  /** Returns the one outcome of an or and of a rule, each by several plans. */
  private String ask(String off, String filter, String in, String argument) {
    String rules = "[%s [(passes ?c ?x) %s] [(passes ?c ?x) %s]]".formatted(OFF, off, filter);
    Object given = Edn.parseAll(argument).getFirst();
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    Set<String> outcomes = new TreeSet<>();
    for (String clause :
        List.of("(passes ?c ?x)", "(or-join [?c ?x] (and %s) (and %s))".formatted(off, filter))) {
      String query =
          "[:find [?n ...] :in $ %% %s :where [?c :claim/number ?n] %s]".formatted(in, clause);
      for (Datalog datalog : List.of(desk.datalog(Steering.NONE), forced, forced)) {
        try {
          outcomes.add(
              Edn.print(Desk.ask(datalog, desk.live.latest(), query, rules, given).toList()));
        } catch (VarveException e) {
          outcomes.add(String.valueOf(e.getMessage()));
        }
      }
    }
    return String.join(" or ", outcomes);
  }
}
