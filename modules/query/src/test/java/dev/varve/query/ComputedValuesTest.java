package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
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
       [(above ?c ?p) [?c :claim/adjuster ?p]] [(above ?c ?p) (far ?c ?p)]
       [(far ?c ?p) [?c :claim/adjuster ?m] (above ?m ?p)] [(direct ?c ?p) (above ?c ?p) (not (far ?c ?p))]
       [(cited ?c ?k) (inherits ?c ?k)] [(cited ?c ?k) [?c :db/doc ?k]]
       [(inherits ?c ?k) [?c :claim/adjuster ?m] (cited ?m ?k)] [(only ?c ?k) (cited ?c ?k) (inherits ?c ?k)]
       [(label ?k) [_ :claim/number ?t] [(str ?t) ?k]]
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
          ?n       | [(min ?net ?a) ?x] [(> ?x ?b)]              | "10000" "2000" | [[2] [3]]
          ?x       | [(min ?a ?b ?net) ?x]                       | "9.5" "10.5"   | [[9.5M]]
          ?n       | [(< ?a ?b ?net)]                            | "9.5" "100"    | [[2] [3]]
          ?x       | [(first ?a) ?y] [(min ?net ?y) ?x]          | ["7"] "0"      | [[7M]]
          ?x       | [(inc ?n) ?y] [(max ?y ?a) ?x]              | "3" "0"        | [[3] [4]]
          ?x       | [(str ?n) ?y] [(max ?y ?a ?b) ?x]           | "10" "2"       | [["2"] ["3"]]
          ?n ?x    | [(max 0 ?net ?a) ?y] [(min ?y ?b) ?x]       | "500" "10000"  | [[1 500M] [2 2450M] [3 10000M]]
          (max ?x) | [(inc ?n) ?y] [(max ?y ?net ?a) ?x]         | "500.50" "0"   | [[19950M]]
          (min ?x) | [(inc ?n) ?y] [(max ?y ?net ?a) ?x]         | "500" "0"      | [[500M]]
          ?n       | [(<= 0 ?a ?net)]                            | "500" "0"      | [[2] [3]]
          """)
  void aGivenTextIsWhatItWasComparedAs(String find, String where, String args, String answer) {
    String net = " :in $ % ?a ?b :where [?c :claim/reserve ?r] [(- ?r 50) ?net] ";

    assertThat(ask(find + net + where + " [?c :claim/number ?n]", args)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(vector :claim/number ?a) ?ref]                                       | 1       | [[1]]
          [(vector :claim/number ?a) ?ref]                                       | 9       | []
          [(inc ?a) ?b] [(tuple "claim/number" ?b) ?ref]                         | 1       | [[2]]
          [(inc 0) ?b] [(= ?a ?b)] [(tuple :claim/number ?a) ?ref]               | "1"     | [[1]]
          (named ?a ?ref)                                                        | 3       | [[3]]
          [(str ":claim/" ?a) ?ref]                                              | "first" | [[1]]
          """)
  void entidFindsTheEntityOfAComputedName(String where, String argument, String answer) {
    String query = "?n :in $ % ?a :where " + where + " [(entid $ ?ref) ?c] [?c :claim/number ?n]";

    assertThat(ask(query, argument)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(vector :claim/reserve ?n) ?x] [(entid $ ?x) ?c]                                  | needs a unique attribute
          [(str "c" ?n) ?x] [(entid $ ?x) ?c]                                                | is not an entity
          """)
  void aComputedValueThatIsNoNameIsAnErrorThere(String where, String advice) {
    assertThatThrownBy(() -> ask("?n :in $ % :where [?c :claim/number ?n] " + where, ""))
        .hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(str "c" ?n) ?x] (or [?c :db/doc ?x] [?c :claim/adjuster ?x])                                   | [[1]]
          (or-join [?c ?n ?x] [?c :claim/adjuster ?x] [(str ?n) ?x]) [?x :claim/number] [?c :claim/reserve] | [[2]]
          (key ?c ?x) (key ?o ?x)                                                                          | [[1] [2]]
          (direct ?c ?x) [?x :db/doc]                                                                      | [[2]]
          [(str "c" 1) ?x] (only ?c ?x)                                                                    | [[2]]
          (key ?c ?x) (not [?x :db/doc])                                                  | [[1]]
          (chain ?c ?x) [?x :db/doc]                                                                       | [[1] [2]]
          [(tuple ?c ?n) ?p] [(first ?p) ?x] [?x :db/doc]                                                  | [[1]]
          """)
  void oneThatNeedNotBeAnEntityIsNone(String where, String answer) {
    assertThat(ask("?n :in $ % :where [?c :claim/number ?n] " + where, "")).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?a :where [(tuple ?y ?c) ?p] [(second ?p) ?x]                    | 0
          ?a :where [(tuple ?y ?c) [?x ...]]                               | 0
          ?a :where [(tuple ?y ?c) ?p] [(nth ?p ?a) ?x]                    | 1
          ?a :where [(tuple ?y) ?p] [(get ?p 1 ?c) ?x]                     | 0
          """)
  void anEntityOrAGivenNameMayComeTheSameWay(String rest, String argument) {
    String clauses = " [?c :claim/number ?n] [(vector :claim/number ?n) ?y] [?x :db/doc \"c1\"]";

    assertThat(ask("?n :in $ % " + rest + clauses, argument)).startsWith("[[1]");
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
