package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the caller wrote has one meaning in all of a query, or is an error. */
class TypingTest {
  private static final String RULES =
      """
      [[(under ?a ?b) [(identity ?a) ?b]] [(under ?a ?b) [?m :desk/above ?a] (under ?m ?b)]
       [(same ?a ?b) [(identity ?a) ?b]] [(same ?a ?b) [(identity ?a) ?b] [(nil? ?a)]]]
      """;

  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Db then;

  TypingTest() {
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one" :db/index true}
         {:db/ident :claim/limit :db/valueType "tuple" :db/tupleTypes ["string" "bigdec"] :db/cardinality "one"}
         {:db/ident :claim/key :db/valueType "tuple" :db/tupleAttrs [:claim/adjuster :claim/status] :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/closed}]
        """);
    desk.transact(
        """
        [{:db/id "head" :db/ident :desk/head :desk/number 0} {:db/id "east" :desk/number 1 :desk/above "head"}
         {:claim/number 1 :claim/reserve 9.5M :claim/status :open :claim/stage :stage/new :claim/adjuster "head" :claim/limit ["USD" 100M]}
         {:claim/number 2 :claim/reserve 10.5M :claim/stage :stage/closed :claim/adjuster "east" :claim/limit ["USD" 200M]}]
        """);
    then = desk.live.latest();
    desk.transact(
        """
        [[:db/add :stage/closed :db/ident :stage/settled] {:db/ident :stage/later}
         [:db/add [:desk/number 1] :desk/number 7] {:db/id "west" :desk/number 8}]
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (max ?r) :in $ % [?r ...] :where [_ :claim/reserve ?r]                                   | ["9.5" "10.5"]         | [[10.5M]]
          ?r :in $ % [?r ...] ?l :where [_ :claim/reserve ?r] [(> ?r ?l)]                          | ["9.5" "10.5"] "10"    | [[10.5M]]
          (count ?d) :in $ % [?d ...] :where [?d :desk/number]                                     | [":desk/head" [:desk/number 0]] | [[1]]
          (count ?c) :in $ % [_ ...] :where [?c :claim/number]                                     | [1 2 3]                | [[2]]
          ?n :in $ % $t :where [$t ?r ?s] [?c :claim/reserve ?r] [?c :claim/status ?s] [?c :claim/number ?n] | [["9.5" "open"]] | [[1]]
          ?n :in $ % :where [?c :claim/number ?n] (or-join [?c] (and [(ground ["open"]) [?s ...]] [?c :claim/status ?s])) | | [[1]]
          ?n :in $ % ?a :where (under ?a ?d) [?d :desk/number ?n]                                  | [:desk/number 0]       | [[0] [7]]
          ?s :in $ % ?d :where [_ :claim/key ?k] [(untuple ?k) [?d ?s]]                            | [:desk/number 0]       | [[:open]]
          ?n :in $ % ?a :where [?d :desk/number ?n] [(get-else $ ?d :desk/above 0) ?a]             | [:desk/number 0]       | [[7]]
          ?n :in $ % ?s :where [(tuple :desk/head ?s) ?k] [?c :claim/key ?k] [?c :claim/number ?n] | "open"                 | [[1]]
          ?s (count ?c) :in $ % ?x :where [?c :claim/number] [(get-else $ ?c :claim/status ?x) ?s] | "open"                 | [[:open 2]]
          ?n :in $ % ?x :where [?c :claim/limit ?l] [(<= ?l ?x)] [?c :claim/number ?n]             | ["USD" 100]            | [[1]]
          ?n :in $ % ?x :where [(tuple "USD" 100M) ?l] [(= ?l ?x)] [(ground 1) ?n]                 | ["USD" 100]            | [[1]]
          ?v :in $ % ?m :where [_ :claim/status ?s] [(get ?m ?s) ?v]                               | {"open" "7"}           | [["7"]]
          ?d ?n :in $ % [?d ...] :where [?d :desk/number ?n] | [:desk/head] | [[:desk/head 0]]
          ?n ?z :in $ % ?m :where [(get ?m "r") ?r] [(get ?m "z") ?z] [?c :claim/reserve ?r] [?c :claim/number ?n] | {"r" "9.5" "z" "007" "x" "a b"} | [[1 "007"]]
          ?z :in $ % ?p :where [(last ?p) ?r] [(first ?p) ?z] [_ :claim/reserve ?r]                | ["007" "a b" "9.5"]    | [["007"]]
          ?a ?v :in $ % [?a ...] :where [:desk/head ?a ?v]                                         | [:desk/number]         | [[:desk/number 0]]
          ?v :in $ % ?w :where [:desk/head ?a ?v] [(= ?a ?w)]                                      | "desk/number"          | [[0]]
          ?n :in $ % :where [?d :desk/number ?n] [(get-else $ ?d :desk/above :none) ?a] [(= ?a :none)] |                    | [[0] [8]]
          ?r ?t :in $ % ?x ?y :where (same ?x ?r) [_ :claim/reserve ?r] (same ?y ?t)               | "9.5" "007"            | [[9.5M "007"]]
          ?d :in $ % [?d ...] :where (not [?d :desk/number])                                       | [:desk/head [:desk/number 99]] | [[[:desk/number 99]]]
          ?r :in $ % ?c :where [(get-else $ ?c :claim/reserve 0) ?r]                               | [:claim/number 99]     | []
          ?c :in $ % ?c :where [(missing? $ ?c :claim/reserve)]                                    | [:claim/number 99]     | []
          """)
  void aGivenValueMeansTheSameEverywhere(String query, @Nullable String args, String answer) {
    List<Object> arguments = new ArrayList<>(List.of(facts(desk.live.latest()), RULES));
    arguments.addAll(Edn.parseAll(args == null ? "" : args));

    assertThat(ask(query, arguments)).isEqualTo(answer);
  }

  @Test
  void aNameIsFoundInTheSourceOfThePatternThatItIsComparedWith() {
    String query = "?n :in %s :where [$then ?c :claim/number ?n] [$then ?c %s ?x] [(%s ?x %s)]";
    Source now = facts(desk.live.latest());

    assertThat(
            ask(query.formatted("$then", ":claim/stage", "!=", ":stage/new"), List.of(facts(then))))
        .isEqualTo("[[2]]");
    assertThat(
            ask(
                query.formatted("$ $then", ":claim/adjuster", "=", "[:desk/number 1]"),
                List.of(now, facts(then))))
        .isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(= ?w "any")]              | "any" "any"  | [[1]]
          [(= ?w "any")]              | :any "USD"   | [[1]]
          [(= ?w "any")]              | "open" "any" | [[1]]
          [(= ?w "any")]              | "shut" "any" | []
          [(contains? #{"any"} ?w)]   | "any" "any"  | [[1]]
          [(get {"open" 1 "USD" 2} ?v)]      | "x" "y" | [[1]]
          [(ground ["open" "USD"]) [?v ...]] | "x" "y" | [[1]]
          [(tuple "any") ?t] [(first ?t) ?w] | "any" "any" | [[1]]
          [(max ?v "a") ?v]                  | "x" "USD"   | [[1]]
          """)
  void aRulesConstantTakesTheTypeOfEachUse(String wildcard, String args, String answer) {
    String rules = "[[(fits ?v ?w) [(= ?v ?w)]] [(fits ?v ?w) " + wildcard + "]]";
    desk.transact("[{:db/ident :claim/unit :db/valueType \"string\" :db/cardinality \"one\"}]");
    desk.transact("[{:claim/number 1 :claim/unit \"USD\"}]");
    List<Object> arguments = new ArrayList<>(List.of(facts(desk.live.latest()), rules));
    arguments.addAll(Edn.parseAll(args));

    assertThat(
            ask(
                """
                ?n :in $ % ?status ?unit :where [?c :claim/number ?n] [?c :claim/status ?s]
                [?c :claim/unit ?u] (fits ?s ?status) (fits ?u ?unit)
                """,
                arguments))
        .isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?s ?u :in $ % :where (usual ?s) (usual ?u) [?c :claim/status ?s] [?c :claim/unit ?u]      |                    | [[:open "USD"]]
          ?s ?u :in $ % :where (both ?s ?u) [?c :claim/status ?s] [?c :claim/unit ?u]               |                    | [[:open "USD"]]
          ?s ?u :in $ % :where (even ?s) (odd ?u) [?c :claim/status ?s] [?c :claim/unit ?u]         |                    | [[:open "USD"]]
          ?s ?u :in $ % :where [?c :claim/status ?s] [?c :claim/unit ?u] (both ?x ?y) [(= ?x ?s)] [(= ?y ?u)] |          | [[:open "USD"]]
          ?s ?u :in $ % :where (listed ?s) (listed ?u) [?c :claim/status ?s] [?c :claim/unit ?u]    |                    | [[:open "USD"]]
          ?n ?r :in $ % :where (one ?n) (one ?r) [?c :claim/number ?n] [?c :claim/reserve ?r]       |                    | [[1 1M]]
          """)
  void whatIsUsedForTwoTypesServesBoth(String query, @Nullable String args, String answer) {
    String rules =
        """
        [[(usual ?v) [(ground "open") ?v]] [(usual ?v) [(ground "USD") ?v]]
         [(both ?a ?b) (usual ?a) (usual ?b)] [(both ?a ?b) (usual ?b) (usual ?a)]
         [(even ?v) (usual ?v)] [(even ?v) (odd ?v)] [(odd ?v) (even ?v)]
         [(listed ?v) [(ground ["open" "USD"]) [?v ...]]] [(one ?v) [(ground 1) ?v]]
         [(stated ?v) [(!= ?v "not known")]]]
        """;
    desk.transact("[{:db/ident :claim/unit :db/valueType \"string\" :db/cardinality \"one\"}]");
    desk.transact("[{:claim/number 1 :claim/unit \"USD\" :claim/reserve 1M}]");
    List<Object> arguments = new ArrayList<>(List.of(facts(desk.live.latest()), rules));
    arguments.addAll(Edn.parseAll(args == null ? "" : args));

    assertThat(ask(query, arguments)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?n :in $ % ?f :where [_ :claim/number ?n] (or-join [?n ?f] [(= ?f "all")] [(>= ?n ?f)])  | 2                      | [[2]]
          """)
  void aValueThatNeverReachesAnAttributeNeedNotFitIt(String query, String args, String answer) {
    aGivenValueMeansTheSameEverywhere(query, args, answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?n :in $ % ?m ?k :where [(get ?m ?k) ?l] [_ :claim/number ?n] [(= ?n ?l)]                | {"l" 1 "t" "a b"} "t"
          ?n :in $ % ?m :where [_ :claim/number ?n] [(get ?m ?n) ?l]                               | {"a b" 1}
          ?n :in $ % ?f :where [_ :claim/number ?n] [(= ?n ?f)] [(!= ?n "a b")]                    | 1
          """)
  void oneThatDoesReachItMustFit(String query, String args) {
    assertThatThrownBy(() -> aGivenValueMeansTheSameEverywhere(query, args, "[]"))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("a b");
  }

  @Test
  void aDefaultThatWasNoIdentStaysAKeywordInThePast() {
    assertThat(
            ask(
                "?a :where [(get-else $ :desk/head :desk/above :stage/settled) ?a]",
                List.of(facts(then))))
        .isEqualTo("[[:stage/settled]]");
  }

  @Test
  void anIdentsLaterNameReadsThePastAndALaterIdentMatchesNothing() {
    String query = "?n :where [?c :claim/number ?n] (not [?c :claim/stage %s])";

    assertThat(ask(query.formatted(":stage/settled"), List.of(facts(then)))).isEqualTo("[[1]]");
    assertThat(ask(query.formatted(":stage/later"), List.of(facts(then)))).isEqualTo("[[1] [2]]");
  }

  @ParameterizedTest
  @CsvSource({
    "(not [?c :claim/stage :stage/clsoed])",
    "[?c :claim/stage ?s] [(!= ?s :stage/clsoed)]",
    "[?c :claim/stage ?s] [(contains? #{:stage/clsoed} ?s)]",
    "[(get-else $ ?c :claim/stage :none) ?s] [(= ?s :stage/clsoed)]",
    "[(tuple :stage/clsoed :open) ?k] [?c :claim/key ?k]",
    "[?c :claim/key [:stage/clsoed :open]]"
  })
  void anIdentThatIsUnknownTodayIsAnError(String clauses) {
    assertThatThrownBy(() -> ask("?c :where [?c :claim/number] " + clauses, List.of(facts(then))))
        .hasMessageEndingWith("unknown ident :stage/clsoed");
  }

  private static Source facts(Db db) {
    return new Source.Facts(db, false);
  }

  private String ask(String query, List<Object> arguments) {
    return Edn.print(
        desk.datalog(Steering.NONE)
            .run(
                "[:find " + query + "]",
                new ArrayList<>(arguments),
                new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 16 << 20))
            .toList());
  }
}
