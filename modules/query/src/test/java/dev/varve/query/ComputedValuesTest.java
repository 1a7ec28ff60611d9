package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that a function makes, whose types no attribute tells. */
class ComputedValuesTest {
  private static final String RULES =
      """
      [[(named ?n ?ref) [(vector :claim/number ?n) ?ref]]
       [(under ?c ?e) [?c :claim/adjuster ?e]] [(under ?c ?e) [?c :claim/parts ?p] (under ?p ?e)]
       [(key ?c ?k) [?c :claim/adjuster ?k]] [(key ?c ?k) [?c :db/doc ?d] [(tuple ?d 1) ?k]]
       [(chain ?c ?k) [?c :claim/adjuster ?k]] [(chain ?c ?k) (chain ?p ?k) [?p :claim/adjuster ?c]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());

  ComputedValuesTest() {
    desk.transact("[{:claim/number 1 :claim/reserve 100M :db/ident :claim/first :db/doc \"c1\"}]");
    desk.transact(
        """
        [{:claim/number 2 :claim/reserve 2500M :claim/adjuster [:claim/number 1]}
         {:claim/number 3 :claim/reserve 20000M}]
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?n ?x    | [(max ?net ?a) ?y] [(min ?y ?b) ?x]         | "500" "10000"  | [[1 500M] [2 2450M] [3 10000M]]
          (max ?x) | [(max ?a ?net) ?x]                          | "500" "0"      | [[19950M]]
          (sum ?x) | [(min ?net ?a) ?x]                          | "3000" "0"     | [[5500M]]
          ?n       | [(min ?net ?a) ?x] [(> ?x ?b)]              | "10000" "2000" | [[2] [3]]
          ?x       | [(min ?a ?b ?net) ?x]                       | "9.5" "10.5"   | [[9.5M]]
          ?n       | [(< ?a ?b ?net)]                            | "9.5" "100"    | [[2] [3]]
          ?x       | [(first ?a) ?y] [(min ?net ?y) ?x]          | ["7"] "0"      | [[7M]]
          ?x       | [(inc ?n) ?y] [(max ?y ?a) ?x]              | "3" "0"        | [[3] [4]]
          ?x       | [(str ?n) ?y] [(max ?y ?a ?b) ?x]           | "10" "2"       | [["2"] ["3"]]
          ?x       | [(min ?net ?a) ?x]                          | 75 0           | [[50M] [75]]
          """)
  void aGivenTextIsWhatItWasComparedAs(String find, String where, String args, String answer) {
    String net = " :in $ % ?a ?b :where [?c :claim/reserve ?r] [(- ?r 50) ?net] ";

    assertThat(ask(find + net + where + " [?c :claim/number ?n]", args)).isEqualTo(answer);
  }

  private String ask(String query, String args) {
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(args));
    return Edn.print(
        Desk.ask(
                desk.datalog(Steering.NONE),
                desk.live.latest(),
                "[:find " + query + "]",
                arguments.toArray())
            .toList());
  }
}
