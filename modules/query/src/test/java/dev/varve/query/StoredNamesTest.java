package dev.varve.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An entity equals the stored keyword that names it and the stored long that is its id, however
 * each was found. That keyword never equals that long.
 */
class StoredNamesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 60);
  private static final String INVALID = "invalid";
  private static final String HAS =
      "[(has ?c ?a ?v) [?c ?a ?v]] [(has ?c ?a ?v) [?c :claim/parts ?p] (has ?p ?a ?v)]";
  private static final String IS =
      """
      [(is ?v ?name) [?v :db/ident] (not [(!= ?v ?name)])] [(is ?v ?name) [?v :db/doc] [(= ?v ?name)]]
      """;

  /** A stage, held as a ref, as a keyword in a status, or as an id in days. */
  private record Fact(String attribute, String stage) {
    boolean agrees(Fact other) {
      return stage.equals(other.stage) && canMeet(attribute, other.attribute);
    }
  }

  private static final List<List<Fact>> CLAIMS =
      List.of(
          List.of(new Fact("stage", "new")),
          List.of(new Fact("status", "new")),
          List.of(new Fact("days", "new")),
          List.of(new Fact("stage", "old")),
          List.of(new Fact("status", "old")),
          List.of(new Fact("days", "old")),
          List.of());

  private static final List<List<String>> MIXTURES =
      List.of(
          List.of("stage"),
          List.of("status"),
          List.of("days"),
          List.of("stage", "days"),
          List.of("status", "days"),
          List.of("stage", "status"),
          List.of("stage", "status", "days"));

  /** How the values of one claim, in ONE, meet those of another, in SAME or in OTHER. */
  enum Meeting {
    JOIN("ONE SAME", true),
    NOT("ONE (not-join [?d ?k INPUTS] SAME)", false),
    NOT_TWICE("ONE (not-join [?d ?k INPUTS] (not-join [?d ?k INPUTS] SAME))", true),
    EQUAL("ONE OTHER [(= ?k ?j)]", true),
    NOT_EQUAL("ONE (not-join [?d ?k INPUTS] OTHER [(= ?j ?k)])", false),
    MEMBER("ONE OTHER [(vector ?j) ?all] [(contains? ?all ?k)]", true),
    SLOT("ONE OTHER [(tuple ?n ?n ?k) ?x] [(tuple ?n ?n ?j) ?y] [(= ?x ?y)]", true),
    IN_A_BRANCH("(or-join [?c ?d INPUTS] (and ONE SAME) [?c :claim/parts ?d])", true),
    IN_A_NOT("(not-join [?c ?d INPUTS] (not-join [?c ?d INPUTS] ONE SAME))", true);

    final String clauses;
    final boolean agrees;

    Meeting(String clauses, boolean agrees) {
      this.clauses = clauses;
      this.agrees = agrees;
    }
  }

  private final Desk desk = new Desk(1, DbConfig.defaults());

  StoredNamesTest() {
    desk.transact(
        """
        [{:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :stage/new} {:db/ident :stage/old}]
        """);
    for (int n = 0; n < CLAIMS.size(); n++) {
      desk.transact(
          CLAIMS.get(n).stream()
              .map(fact -> " :claim/" + fact.attribute() + " " + stored(fact))
              .collect(joining("", "[{:claim/number " + n, "}]")));
    }
  }

  @ParameterizedTest
  @EnumSource
  void valuesMeetAsThoseOfPlainPatternsDo(Meeting meeting) {
    Random random = new Random(meeting.name().hashCode());
    List<Datalog> plans =
        List.of(desk.datalog(Steering.NONE), desk.datalog(Desk.atRandom(new Random(1))));
    List<String> wrong = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<String> some = MIXTURES.get(random.nextInt(MIXTURES.size()));
      List<String> others = MIXTURES.get(random.nextInt(MIXTURES.size()));
      Writer writer = new Writer(random);
      String query = writer.query(meeting, some, others);
      String expected = expected(meeting, some, others);
      for (Datalog datalog : plans) {
        String answer = ask(datalog, query, writer);
        if (!answer.startsWith(expected)) {
          wrong.add(
              "%n%s %s %s gave %s for %s"
                  .formatted(query, writer.rules, writer.arguments, answer, expected));
          break;
        }
      }
    }
    assertThat(wrong).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # A given name is no long.
          ?n | [?c _ ?v] [(= ?v :stage/new)] | [[0] [1]]
          ?n | [?c _ ?v] [(contains? #{":stage/new"} ?v)] | [[0] [1]]
          ?n | (or [?c :claim/days ?v] [?c :claim/status ?v]) [(!= ?v :stage/new)] | [[2] [4] [5]]
          ?n | [(ground :stage/new) ?s] (or-join [?c ?s] [?c :claim/stage ?s] (and [?c _ ?v] [(= ?v ?s)])) | [[0] [1]]
          ?n | (or [?c :claim/days ?v] [(get-else $ ?c :claim/stage :stage/old) ?v]) [(= ?v :stage/old)] | [[1] [2] [3] [4] [5] [6]]
          ?n | [?c _ ?v] [(tuple ?c ?v) ?x] [(= ?x [[:claim/number 0] :stage/new])] | [[0]]
          ?n | [?c :claim/stage ?v] [(max ?v ?v) ?m] [(= ?m :stage/new)] [(!= ?m ?n)] | [[0]]
          ?n | [?c ?a ?v] [(tuple ?a ?v) ?x] [(contains? #{["claim/stage" :stage/new] ["claim/days" :stage/new] ["claim/number" 5]} ?x)] | [[0] [5]]
          # It is its id where a clause that has to hold makes it an entity.
          ?n | [(ground :stage/new) ?s] [_ :claim/stage ?s] (or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v ?s)] | [[0] [2]]
          ?n | [(ground :stage/new) ?s] [_ :claim/stage ?s] (or [?c :claim/days ?v] [?c :claim/stage ?v]) (not [(= ?v ?s)]) | [[3] [5]]
          ?n | [_ :claim/stage ?s] [?c _ ?v] [(= ?v ?s :stage/new)] | [[0] [1] [2]]
          ?n | (or [?c :claim/days ?v] [?c :claim/stage ?v]) [?v :db/ident] [(= ?v :stage/new)] | [[0] [2]]
          ?n | [?c _ ?v] [?v :db/ident] [(= ?v :stage/new)] | [[0] [1] [2]]
          # It names an entity that a function has passed on.
          ?n | (or-join [?c ?m] (and [?c :claim/number 5] [?c :claim/days ?m]) (and [?c :claim/stage ?v] [(min ?v :stage/old) ?m])) [(= ?m :stage/new)] | [[0]]
          ?n | [?c _ ?v] [?v :db/ident] (not [?c :claim/status]) [(tuple ?v) ?k] [(= ?k [:stage/new])] | [[0] [2]]
          ?n | (or-join [?c ?m] (and [?c :claim/number 5] [?c :claim/days ?m]) (and [?c :claim/stage ?v] [(max ?v ?v) ?m])) (not [?m :db/doc]) [(= ?m :stage/new)] | [[0]]
          ?n | (or [?c :claim/stage] [?c :claim/status]) [?c _ ?v] (is ?v :stage/new) | [[0] [1]]
          # A lookup ref in a tuple names what a variable attribute has found.
          ?n | [?c ?a ?v] [(tuple ?a ?v) ?x] [(contains? [["claim/stage" [:db/ident :stage/old]]] ?x)] | [[3]]
          # An entity's own ident is no reference to it.
          ?n (count ?d) | [?c :claim/stage] [?c _ ?v] [(!= ?v ?n)] [?d _ ?v] | [[0 3] [3 3]]
          ?n | [?c :claim/number 0] [?c ?a ?k] [?a :db/ident :claim/stage] (not [_ :claim/status ?k]) | []
          ?n | [?c :claim/status ?k] (has _ :db/ident ?k) | [[1] [4]]
          # A keyword prevails over its entity, whichever clause found it.
          ?v | [?c :claim/number 0] [?d :claim/number 1] [?c _ ?v] [?d _ ?v] | [[:stage/new]]
          ?v | [?c :claim/number 1] [?d :claim/number 0] [?c _ ?v] [?d _ ?v] | [[:stage/new]]
          ?v | [?c :claim/number 0] [?d :claim/number 1] [?e :claim/number 2] [?c _ ?v] [?d _ ?v] [?e _ ?v] | []
          ?s | [?c _ ?v] (has _ :claim/status ?v) [(name ?v) ?s] | [["new"] ["old"]]
          ?v (count ?c) | [(keyword "stage" "new") ?v] [?c _ ?v] | [[:stage/new 2]]
          (count ?v) | [(entid $ :stage/new) ?v] [?c _ ?v] | [[1]]
          # Functions and the answer get the value as it was found.
          ?n | [?c :claim/days] [?c _ ?v] [(tuple ?v) ?x] [(ground 0) ?i] [(get ?x ?i) ?w] [(int? ?w)] [(> ?w 9)] | [[2] [5]]
          ?n ?is | (or [?c :claim/stage ?k] [?c :claim/status ?k]) (not (has _ :claim/days ?k)) [(keyword? ?k) ?is] | [[1 true] [4 true]]
          ?n (count ?k) | (or [?c :claim/stage ?k] [?c :claim/status ?k]) (or-join [?c ?k] (has ?c :claim/stage ?k) (has ?c :claim/adjuster ?k)) | [[0 1] [3 1]]
          ?k (count ?d) | [?c :claim/status ?k] (or (has ?d :claim/status ?k) (has ?d :claim/stage ?k)) | [[:stage/new 2] [:stage/old 2]]
          """)
  void eachHasItsAnswerByAnyPlan(String find, String where, String answer) {
    String query = "[:find %s :in $ %% :where [?c :claim/number ?n] %s]".formatted(find, where);
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    for (int plan = 0; plan < 10; plan++) {
      assertThat(ask(forced, query, new Writer(new Random(1)))).isEqualTo(answer);
    }
  }

  @Test
  void aGivenNameIsNoLongBesideARef() {
    eachHasItsAnswerByAnyPlan(
        "?n", "(or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new)]", "[[0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(contains? [:stage/new ID] ?v)]",
        "[(get {:stage/new 1 ID 2} ?v) ?found]",
        "[(ground [:stage/new ID]) [?g ...]] [(= ?v ?g)]"
      })
  void aGivenIdBesideANameEqualsItsEntityAndItsLong(String test) {
    for (String found : List.of("[?c _ ?v]", "(or [?c :claim/days ?v] [?c :claim/stage ?v])")) {
      eachHasItsAnswerByAnyPlan(
          "?n",
          found + test.replace("ID", stored(new Fact("days", "old"))),
          "[[0] " + (found.startsWith("[") ? "[1] " : "") + "[3] [5]]");
    }
  }

  /** One engine keeps the typed query, and is given numbers and a name in turn. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [?x ...] | [(= ?v ?x)]
          ?x | [(contains? ?x ?v)]
          ?x | (not (not [(contains? ?x ?v)]))
          """)
  void onlyAGivenNameCostsMarks(String in, String test) {
    String query =
        "[:find [?n ...] :in $ %s :where [?c :claim/number ?n] (or [?c :claim/days ?v] [?c :claim/stage ?v]) %s]"
            .formatted(in, test);
    Object id = Edn.parse("[7 " + stored(new Fact("days", "new")) + "]");
    Object name = Edn.parse("[7 :stage/new]");
    Datalog datalog = desk.datalog(Steering.NONE);

    for (int turn = 0; turn < 2; turn++) {
      Answer byId = Desk.ask(datalog, desk.live.latest(), query, requireNonNull(id));
      Answer byName = Desk.ask(datalog, desk.live.latest(), query, requireNonNull(name));

      assertThat(byId.toList()).containsExactly(0L, 2L);
      assertThat(byId.plan()).isNotEmpty().noneMatch(step -> step.contains("?v in "));
      assertThat(byName.toList()).containsExactly(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(get {[10 20] :stage/old} ?v) ?f] [?f :db/ident]",
        "[(get {[1 2 3] :stage/new [10 20] :stage/old} ?v) ?f] [?f :db/ident]",
        "[(contains? #{[10 20]} ?v)]",
        "[(= ?v [10 20])]"
      })
  void aTupleNeedNotBeALookupRef(String test) {
    desk.transact(
        """
        [{:db/ident :claim/band :db/valueType "tuple" :db/tupleTypes ["long" "long"] :db/cardinality "one"}]
        """);
    desk.transact("[{:claim/number 1000 :claim/band [10 20]}]");

    eachHasItsAnswerByAnyPlan("?n", "[(> ?n 99)] [?c _ ?v] " + test, "[[1000]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[:claim/numbr 7]", "[\":claim/numbr\" 7]", "[:claim/days 7]"})
  void butOneThatStartsWithANameMustBe(String faulty) {
    String query = "[:find ?c :in $ % :where [?c _ ?v] [(= ?v " + faulty + ")]]";
    assertThat(ask(desk.datalog(Steering.NONE), query, new Writer(new Random(1))))
        .startsWith(INVALID)
        .contains(":claim/");
  }

  @Test
  @ExpectedToFail("C344: a pair that starts with a text is taken for a lookup ref")
  void thoughATupleMayStartWithAText() {
    desk.transact(
        """
        [{:db/ident :claim/band :db/valueType "tuple" :db/tupleTypes ["string" "long"] :db/cardinality "one"}]
        """);
    desk.transact("[{:claim/number 1000 :claim/band [\"a\" 20]}]");

    eachHasItsAnswerByAnyPlan(
        "?n",
        "[(> ?n 99)] [?c _ ?v] [(get {[\"a\" 20] :stage/old} ?v) ?f] [?f :db/ident]",
        "[[1000]]");
  }

  /** Each clause holds if ?k is what NAME names. GIVEN is a constant or an argument. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(= ?k GIVEN)] | NAME
          (not [(!= GIVEN ?k)]) | NAME
          [(first GIVEN) ?g] [(= ?g ?k)] | [NAME]
          [(identity GIVEN) [?g ...]] [(= ?g ?k)] | [NAME]
          [(contains? GIVEN ?k)] | #{NAME}
          [(contains? GIVEN ?k)] | [NAME :db/doc]
          [(contains? GIVEN ?k)] | {NAME 1}
          [(get GIVEN ?k) ?found] | {NAME 1}
          [(get GIVEN ?k 0) ?found] [(pos? ?found)] | {NAME 1 :stage/old 0}
          [(get GIVEN ?k ?c) ?found] [(!= ?found ?c)] | {NAME 0}
          [(vector GIVEN) ?all] [(contains? ?all ?k)] | NAME
          """)
  void aGivenNameEqualsItsEntityAndItsKeywordButNoLong(String test, String given) {
    // W277: beside a ref with a default, the long's claim is found too. Nothing else may differ.
    assertThat(wrongAnswers(test, given, MIXTURES))
        .allMatch(wrong ->
            wrong.contains("(or (and [?c :claim/stage] [(get-else")
                && wrong.contains("[?c :claim/days ")
                && (wrong.endsWith(" gave [[0] [2]] for [[0]]")
                    || wrong.endsWith(" gave [[0] [1] [2]] for [[0] [1]]")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [(vector ?k) ?all] [(contains? ?all GIVEN)] | NAME
          [(vector ?n ?k) ?all] [(contains? ?all GIVEN)] | NAME
          [(tuple ?k) ?x] [(= ?x GIVEN)] | [NAME]
          [(tuple ?k ?k ?k) ?x] [(= GIVEN ?x)] | [NAME NAME NAME]
          [(tuple 7 ?k) ?x] [(= ?x GIVEN)] | [7 NAME]
          [(tuple 7 ?k) ?x] [(contains? GIVEN ?x)] | #{[7 NAME]}
          [(tuple 7 ?k) ?x] [(get GIVEN ?x) ?found] | {[7 NAME] 1}
          [(tuple ?k) ?x] [(identity GIVEN) ?x] | [NAME]
          [(identity ?k) ?j] [(= ?j ?k GIVEN)] | NAME
          [(= ?k GIVEN GIVEN)] | NAME
          """)
  void aGivenNameEqualsItsEntityAndItsKeyword(String test, String given) {
    List<List<String>> withoutLongs =
        MIXTURES.stream().filter(some -> !some.contains("days")).toList();

    assertThat(wrongAnswers(test, given, withoutLongs)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "W277: a given name equals a stored long, or misses its entity",
      withExceptions = AssertionError.class)
  void aGivenNameMeetsWhatFunctionsPassOn() {
    """
    (or [?c :claim/days ?v] (and [?c :claim/stage] [(get-else $ ?c :claim/stage 0) ?v])) [(= ?v :stage/new)] | [[0]]
    (or [?c _ ?v] [?c :claim/stage ?v] (and [?c :claim/number 6] [(ground :stage/new) ?v])) [(= ?v :stage/new)] | [[0] [1] [6]]
    (or-join [?c ?m] [?c :claim/days ?m] (and [?c :claim/stage ?v] [(max ?v ?v) ?m])) [(= ?m :stage/new)] | [[0]]
    (or [?c :claim/days ?v] [?c :claim/stage ?v]) [(tuple ?v) ?x] [(= ?x [:stage/new])] | [[0]]
    (or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new :stage/new)] | [[0]]
    [?c _ ?v] [(vector ?v) ?all] [(contains? ?all :stage/new)] | [[0] [1]]
    [?c _ ?v] [(identity ?v) ?w] [(identity ":stage/new") ?w] | [[0] [1]]
    """
        .lines()
        .map(line -> line.split(" \\| ", -1))
        .forEach(parts -> eachHasItsAnswerByAnyPlan("?n", parts[0], parts[1]));
  }

  private List<String> wrongAnswers(String test, String given, List<List<String>> mixtures) {
    Random random = new Random((test + given).hashCode());
    Datalog forced = desk.datalog(Desk.atRandom(new Random(1)));
    List<String> wrong = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<String> some = mixtures.get(round % mixtures.size());
      Writer writer = new Writer(random);
      String name = random.nextBoolean() ? ":stage/new" : "\":stage/new\"";
      String query = writer.query(some, test, given.replace("NAME", name));
      String answer = ask(forced, query, writer);
      String expected =
          Stream.of("stage", "status")
              .filter(some::contains)
              .map(one -> "[" + CLAIMS.indexOf(List.of(new Fact(one, "new"))) + "]")
              .collect(joining(" ", "[", "]"));
      if (!answer.equals(expected) && !(answer.startsWith(INVALID) && expected.equals("[]"))) {
        wrong.add(
            "%n%s %s %s gave %s for %s"
                .formatted(query, writer.rules, writer.arguments, answer, expected));
      }
    }
    return wrong;
  }

  private static String expected(Meeting meeting, List<String> some, List<String> others) {
    if (some.stream().noneMatch(a -> others.stream().anyMatch(b -> canMeet(a, b)))) {
      return INVALID;
    }
    BiPredicate<Fact, List<Fact>> holds =
        (one, claim) ->
            some.contains(one.attribute())
                && meeting.agrees
                    == claim.stream()
                        .anyMatch(other -> others.contains(other.attribute()) && one.agrees(other));
    List<String> rows = new ArrayList<>();
    for (List<Fact> c : CLAIMS) {
      for (List<Fact> d : CLAIMS) {
        if (c.stream().anyMatch(one -> holds.test(one, d))) {
          rows.add("[%d %d]".formatted(CLAIMS.indexOf(c), CLAIMS.indexOf(d)));
        }
      }
    }
    return "[" + String.join(" ", rows) + "]";
  }

  private static boolean canMeet(String one, String other) {
    return one.equals(other) || Set.of(one, other).contains("stage");
  }

  /** Writes one query. */
  private static final class Writer {
    final List<String> arguments = new ArrayList<>();
    final StringBuilder rules = new StringBuilder();
    private final List<String> inputs = new ArrayList<>();
    private final StringBuilder variables = new StringBuilder();
    private final Random random;
    private int names;

    Writer(Random random) {
      this.random = random;
    }

    String query(Meeting meeting, List<String> some, List<String> others) {
      String one = finder("?c", "?k", some, true);
      if (meeting.clauses.startsWith("ONE")) {
        variables.setLength(0);
      }
      String other =
          finder("?d", meeting.clauses.contains("SAME") ? "?k" : "?j", others, meeting.agrees);
      return "[:find ?n ?m :in $ %% %s :where [?c :claim/number ?n] [?d :claim/number ?m] %s]"
          .formatted(
              String.join(" ", inputs),
              meeting
                  .clauses
                  .replace("ONE", one)
                  .replace("SAME", other)
                  .replace("OTHER", other)
                  .replace(" INPUTS", variables));
    }

    String query(List<String> attributes, String test, String given) {
      String found = finder("?c", "?k", attributes, true);
      boolean isArgument = random.nextBoolean() || test.endsWith(" GIVEN]");
      if (isArgument) {
        inputs.add("?given");
        arguments.add(given);
      }
      return "[:find ?n :in $ %% %s :where [?c :claim/number ?n] %s %s]"
          .formatted(
              String.join(" ", inputs),
              found,
              test.replace("GIVEN", isArgument ? "?given" : given));
    }

    /**
     * Returns clauses that give a variable the values which an entity has of some attributes.
     *
     * @param spreads whether an argument may make a row for each attribute
     */
    private String finder(String e, String v, List<String> attributes, boolean spreads) {
      String all = each(attributes, "%s");
      String x = "?v" + names++;
      String rule = "(rule" + names + " ";
      return switch (random.nextInt(13)) {
        case 0 -> "(or " + each(attributes, "[" + e + " %s " + v + "]") + ")";
        case 1 -> "(or " + each(attributes, "(has " + e + " %s " + v + ")") + ")";
        case 2 -> "[(get-some $ %s %s) [_ %s]]".formatted(e, all, v);
        case 3 -> finder(e, x, attributes, spreads) + " [(identity %s) %s]".formatted(x, v);
        case 4 ->
            finder(e, x, attributes, spreads)
                + " [(tuple %s) %<st] [(first %<st) %s]".formatted(x, v);
        case 5, 6 -> {
          rules.append(each(attributes, "[" + rule + "?c ?v) [?c %s ?v]]"));
          if (random.nextBoolean()) {
            rules.append("[%s?c ?v) [?c :claim/parts ?p] %<s?p ?v)]".formatted(rule));
          }
          yield rule + e + " " + v + ")";
        }
        case 7, 8 -> naming(x, attributes, spreads) + " (has %s %s %s)".formatted(e, x, v);
        case 9 ->
            naming(x, attributes, spreads) + " [(get-some $ %s %s) [_ %s]]".formatted(e, x, v);
        case 10 ->
            "(or "
                + each(attributes, "[" + e + " %s " + v + "]")
                    .replace(
                        "[%s :claim/stage %s]".formatted(e, v),
                        "(and [%s :claim/stage] [(get-else $ %<s :claim/stage 0) %s])"
                            .formatted(e, v))
                + ")";
        default -> naming(x, attributes, spreads) + " [%s %s %s]".formatted(e, x, v);
      };
    }

    /** Returns the clauses, if it takes any, that give a variable some attributes' names. */
    private String naming(String a, List<String> attributes, boolean spreads) {
      String all = "[" + each(attributes, "%s") + "]";
      return switch (random.nextInt(spreads ? 3 : 2)) {
        case 0 -> "[(ground %s) [%s ...]]".formatted(all, a);
        case 1 -> {
          inputs.add("$list" + names);
          arguments.add("[" + each(attributes, "[\"%s\"]") + "]");
          yield "[%s %s]".formatted(inputs.getLast(), a);
        }
        default -> {
          inputs.add("[" + a + " ...]");
          arguments.add(all);
          variables.append(' ').append(a);
          yield "";
        }
      };
    }

    private static String each(List<String> attributes, String form) {
      return attributes.stream().map(a -> form.replace("%s", ":claim/" + a)).collect(joining(" "));
    }
  }

  private String stored(Fact fact) {
    String name = ":stage/" + fact.stage();
    String query = "[:find [?e ...] :where [?e :db/ident " + name + "]]";
    return fact.attribute().equals("days")
        ? Edn.print(
            Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query).toList().getFirst())
        : name;
  }

  private String ask(Datalog datalog, String query, Writer writer) {
    List<Object> arguments = new ArrayList<>(List.of("[" + HAS + IS + writer.rules + "]"));
    arguments.addAll(Edn.parseAll(String.join(" ", writer.arguments)));
    try {
      return Edn.print(Desk.ask(datalog, desk.live.latest(), query, arguments.toArray()).toList());
    } catch (VarveException e) {
      return (e.code() == ErrorCode.INVALID ? INVALID : "failed") + ": " + e.getMessage();
    }
  }
}
