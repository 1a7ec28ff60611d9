package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that the caller wrote, which reach their clauses by way of lists, functions and rules. */
class GivenValuesTest {
  private static final String RULES =
      """
      [[(field ?c ?a ?d ?v) [(get-else $ ?c ?a ?d) ?v]] [(field ?c ?a ?d ?v) [?c :claim/parts ?p] (field ?p ?a ?d ?v)]
       [(limit ?k) [(ground 500) ?k]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());

  GivenValuesTest() {
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :claim/label :db/valueType "string" :db/cardinality "one"}
         {:db/ident :claim/score :db/valueType "double" :db/cardinality "one"}
         {:db/ident :claim/rate :db/valueType "float" :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/other}]
        """);
    desk.transact(
        """
        [{:claim/number 1 :claim/reserve 500.00M :claim/score 0.5 :claim/rate 0.1 :claim/status :hail :claim/label "4711" :claim/stage :stage/new}
         {:claim/number 2 :claim/reserve 70.00M :claim/days 500 :claim/score 0.7 :claim/rate 0.2 :claim/label "hail" :claim/stage :stage/other}
         {:claim/number 3 :claim/status :name/given}]
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(get-else $ ?c :claim/stage ?d) ?s]                                      | ":name/given"     | :stage/other
          [(get-else $ ?c :claim/stage ?d) ?s]                                      | :name/given       | :stage/other
          (field ?c :claim/stage ?d ?s)                                             | :name/given       | :stage/other
          (or-join [?c ?s ?d] [?c :claim/stage ?s] [(identity ?d) ?s])              | ":name/given"     | "new"
          (or-join [?c ?s ?d] [?c :claim/stage ?s] [(identity ?d) ?s])              | [:name/given 1]   | :claim/number
          """)
  void anAnswerStaysWhenANameInItIsGiven(String where, String argument, String holder) {
    Db then = desk.live.latest();
    String query = "?n ?s :in $ % ?d :where [?c :claim/number ?n] " + where;
    String before = ask(then, query, argument);

    desk.transact("[[:db/add " + holder + " :db/ident :name/given]]");

    assertThat(ask(desk.live.latest().asOf(then.t()), query, argument)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [?c :claim/reserve ?r] [(= ?r ?k)]                   | [[500]]            | [[1 500]]
          [?c :claim/reserve ?r] [(!= ?r ?k)]                  | [[500]]            | [[2 500]]
          [?c :claim/reserve ?r] [(+ ?r 0) ?s] [(= ?s ?k)]     | [[70]]             | [[2 70]]
          """)
  void aValueInAListOfTuplesFindsWhatAnArgumentDoes(String where, String rows, String answer) {
    Db db = desk.live.latest();
    String clauses = " [?c :claim/number ?n] " + where;

    assertThat(ask(db, "?n ?k :in $ % [[?k]] :where" + clauses, rows)).isEqualTo(answer);
    assertThat(ask(db, "?n ?k :in $ % $t :where [$t ?k]" + clauses, rows)).isEqualTo(answer);
    assertThat(ask(db, "?n ?k :in $ % $t $u :where [$t ?k] [$u ?k]" + clauses, rows + rows))
        .isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?n :in $ % $t :where [$t ?a ?k] [?c ?a ?k] [?c :claim/number ?n] | [["claim/reserve" 70] ["claim/status" "hail"]] | [[1] [2]]
          ?n :in $ % $t :where (or [$t ?k] [$t _ ?k]) [?c :claim/reserve ?r] [(= ?r ?k)] [?c :claim/number ?n] | [[500 70]] | [[1] [2]]
          ?n :in $ % :where (limit ?k) [?c :claim/reserve ?r] [(= ?r ?k)] [?c :claim/number ?n] | | [[1]]
          ?s (count ?c) :in $ % ?d :where [?c :claim/reserve] (field ?c :claim/status ?d ?s) | "hail" | [[:hail 2]]
          ?s (count ?c) :in $ % [[?a ?d]] :where [?c :claim/reserve] [(get-else $ ?c ?a ?d) ?s] | [["claim/status" "hail"] ["claim/days" "500"]] | [[500 2] [:hail 2]]
          ?x :in $ % ?m :where [(get ?m "rates") ?r] [(inc 2022) ?y] [(get ?r ?y) ?x] [(contains? ?r ?y)] | {"rates" {"2023" 2}} | [[2]]
          ?n :in $ % $t :where [$t ?n ?k] [?c :claim/number ?n] [?c :claim/reserve ?r] (not [(= ?r ?k)]) | [[1 500] [2 71]] | [[2]]
          ?n (sum ?k) :in $ % $t :where [$t ?n ?k] [?c :claim/number ?n] [?c :claim/reserve ?r] [(> ?r ?k)] | [[1 5] [1 6] [2 71]] | [[1 11]]
          ?x :in $ % :where (limit ?k) [?c :claim/score ?s] [(< ?s ?k)] [?c :claim/reserve ?r] [(* ?r ?k) ?x] | | [[35000.00M] [250000.00M]]
          ?x :in $ % :where (limit ?k) [?c :claim/score ?s] [(< ?s ?k)] [(get-else $ ?c :claim/days 0) ?x] [(= ?x ?k)] | | [[500]]
          ?x :in $ % :where (limit ?k) [_ :claim/reserve ?r] [(< ?r ?k)] [(/ 1001 ?k) ?x] | | [[2]]
          ?k :in $ % :where (or [(ground 70) ?k] [(ground 3) ?k]) [_ :claim/reserve ?r] [(= ?r ?k)] | | [[70]]
          ?k ?r :in $ % ?k :where [(vector ?k 1) ?l] [_ :claim/reserve ?r] [(contains? ?l ?r)] | 70 | [[70 70.00M]]
          ?m :in $ % :where [_ :claim/days ?d] [(max ?d 0) ?m] [_ :claim/reserve ?r] [(= ?m ?r)] | | [[500]]
          ?x :in $ % :where [_ :claim/reserve ?r] [(* ?r 1) ?k] [(get {70 "low"} ?k) ?x] | | [["low"]]
          """)
  void aGivenValueTakesTheTypeThatItMeets(String query, String args, String answer) {
    assertThat(ask(desk.live.latest(), query, args == null ? "" : args)).isEqualTo(answer);
  }

  @Test
  void aMapWithOneKeyInTwoSpellingsIsRefused() {
    String query = "[:find ?x :in $ ?m :where [(get ?m 7) ?x]]";

    assertThatThrownBy(() ->
            Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, Map.of(7, 1, 7L, 2)))
        .hasMessageContaining("twice");
  }

  @Test
  void aLimitIsNotAFloatAndADoubleAtOnce() {
    String query =
        "?c :in $ % ?x :where [?c :claim/rate ?r] [(>= ?r ?x)] [?c :claim/score ?s] [(>= ?s ?x)]";

    assertThatThrownBy(() -> ask(desk.live.latest(), query, "0.1")).hasMessageContaining("twice");
  }

  @Test
  void aListOfKeywordsIsNotSearchedForANumber() {
    String query = "?c :in $ % ?m :where [(dec 0) ?y] [(contains? ?m ?y) ?c]";

    assertThatThrownBy(() -> ask(desk.live.latest(), query, "[:else]"))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID))
        .hasMessageContainingAll(":else", "?m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?k :where [(entid $ ?k) ?s] [?c :claim/stage ?s]                 | :stage/open
          ?k :where [(entid $ :stage/open) ?s] [?c :claim/stage ?s]        | 1
          $t :where [$t "live" ?s] [?c :claim/stage ?s]                    | [["live" :stage/open] ["colour" :red]]
          ?d ?w :where [(get-else $ ?c :claim/stage ?d) ?s] [(= ?s ?w)]    | :stage/other :stage/open
          """)
  void aLaterNameReadsThePastWhereItCanOnlyBeAnEntitys(String rest, String args) {
    Db then = desk.live.latest();
    String query = "?n :in $ % " + rest + " [?c :claim/number ?n]";
    assertThatThrownBy(() -> ask(then, query, args)).hasMessageContaining(":stage/open");

    desk.transact("[[:db/add :stage/new :db/ident :stage/open]]");

    assertThat(ask(desk.live.latest().asOf(then.t()), query, args)).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource({"0.5", "true", "-0.5M", ":no/such"})
  void aCellMustFitOneOfItsAttributes(String cell) {
    String query = "?c :in $ % $t :where [$t ?k] (or [?c :claim/stage ?k] [?c :claim/days ?k])";

    assertThatThrownBy(() -> ask(desk.live.latest(), query, "[[" + cell + "]]"))
        .hasMessageContaining(cell.replace("M", ""));
  }

  @Test
  void aNumberInAListOfTuplesMustFitItsAttribute() {
    String query = "?c :in $ % $t :where [$t ?k] [?c :claim/label ?k]";

    assertThatThrownBy(() -> ask(desk.live.latest(), query, "[[4711]]"))
        .hasMessageContaining("4711");
  }

  @Test
  void aTextThatIsTooLongForANumberStillMatchesAText() {
    String text = '"' + "7".repeat(5000) + '"';
    desk.transact("[{:claim/number 3 :claim/label " + text + "}]");

    for (String where :
        List.of("[?c _ ?v]", "(or [?c :claim/reserve ?x] [?c :claim/label ?x]) [(= ?x ?v)]")) {
      assertThat(
              ask(desk.live.latest(), "?n :in $ % ?v :where [?c :claim/number ?n] " + where, text))
          .isEqualTo("[[3]]");
    }
  }

  @Test
  void aGivenSlotOfATupleTakesTheTypeThatItMeets() {
    desk.transact(
        """
        [{:db/ident :claim/pair :db/valueType "tuple" :db/tupleTypes ["string" "bigdec"] :db/cardinality "one"}
         {:db/ident :claim/twin :db/valueType "tuple" :db/tupleTypes ["keyword" "long"] :db/cardinality "one"}]
        """);
    desk.transact(
        "[{:claim/number 1 :claim/pair [\"hail\" 5M]} {:claim/number 2 :claim/twin [:hail 5]}]");
    String query =
        """
        ?n :in $ % ?p :where [_ :claim/label ?l] [(tuple ?l ?p) ?t]
        (or [?c :claim/pair ?t] [?c :claim/twin ?t]) [?c :claim/number ?n]
        """;

    assertThat(ask(desk.live.latest(), query, "5")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?p :where [(first ?p) [?k]] [?c :claim/status ?k]                                                 | [["hail"]] | [[1]]
          ?p :where [(identity ?p) [[?k _]]] [?c :claim/status ?k]                                          | {"hail" 1} | [[1]]
          """)
  void onlyWhatWasWrittenIsConverted(String rest, String args, String answer) {

    assertThat(ask(desk.live.latest(), "?n :in $ % " + rest + " [?c :claim/number ?n]", args))
        .isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          $t :where [$t ?k] [(range 400) [?n ...]] [?c :claim/number ?n] [?c :claim/days 1] [?c :claim/label ?k] [(str ?c) ?s] [(!= ?s ?k)]
          $t :where [?c :claim/days 1] [?c :claim/label ?l] [(clojure.string/split ?l "-") [?k]] [$t ?k]
          $t :where [?c :claim/days 1] [?c :claim/label ?l] [(clojure.string/split ?l "-") [?k ...]] [$t ?k]
          $t :where [?c :claim/days 1] [?c :claim/label ?l] (or [(str ?l) ?k] [(clojure.string/upper-case ?l) ?k]) [$t ?k]
          $t :where [?c :claim/days 1] [?c :claim/label ?l] [(str ?l) ?k] [(clojure.string/lower-case ?l) ?k] [$t ?k]
          """)
  void aListThatIsPassedOnIsJoinedAndNotMultiplied(String rest) {
    desk.transact("[{:db/ident :claim/kind :db/valueType \"keyword\" :db/cardinality \"one\"}]");
    desk.transact(
        IntStream.range(10, 1010)
            .mapToObj(n ->
                "{:claim/number %d :claim/kind :a :claim/label \"p%d\" :claim/days %d}"
                    .formatted(n, n, n % 2))
            .collect(joining(" ", "[", "]")));
    List<List<String>> labels = IntStream.range(100, 400).mapToObj(n -> List.of("p" + n)).toList();

    Answer answer =
        Desk.ask(
            desk.datalog(Steering.NONE),
            desk.live.latest(),
            "[:find (count ?c) :in $ " + rest + "]",
            labels);

    assertThat(Edn.print(answer.toList())).isEqualTo("[[150]]");
    assertThat(answer.plan()).noneMatch(step -> step.matches(".*[0-9]{5} rows"));
  }

  /** Also asks by random plans. */
  private String ask(Db db, String query, String args) {
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(Edn.parseAll(args));
    String whole = "[:find " + query + "]";
    String planned =
        Edn.print(Desk.ask(desk.datalog(Steering.NONE), db, whole, arguments.toArray()).toList());
    Random random = new Random(1);
    Datalog forced = desk.datalog(Desk.atRandom(random));
    for (int i = 0; i < 20; i++) {
      assertThat(Edn.print(Desk.ask(forced, db, whole, arguments.toArray()).toList()))
          .isEqualTo(planned);
    }
    return planned;
  }
}
