package dev.varve.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import dev.varve.query.value.Numbers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Neither a clause that is always true nor a later change of the schema changes an answer. {@code
 * -Dseeds=10000} runs more.
 */
class HarmlessChangeTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int QUERIES_A_SEED = 25;
  private static final String REFUSED = "invalid";
  private static final String RULES =
      """
      [[(band ?d ?y) [(ground 500.00M) ?d] [(ground :low) ?y]]
       [(band ?d ?y) [(ground 7) ?d] [(ground :least) ?y]]
       [(halved ?x ?k ?y) [(ground 0) ?k] [(/ ?x 2) ?y]]
       [(halved ?x ?k ?y) (halved ?x ?j ?z) [(< ?j 2)] [(inc ?j) ?k] [(/ ?z 2) ?y]]
       [(staged ?c ?x) [?c :claim/stage ?x]] [(staged ?c ?x) [?c :claim/parts ?p] (staged ?p ?x)]]
      """;

  /** Each finds ?y for a claim ?c from the amounts ?x and ?other, or the table $t. */
  private static final List<String> OF_AMOUNTS =
      """
      [(/ ?x 12) ?y]
      [?c :claim/days ?d] [(/ ?d ?x) ?y]
      [?c :claim/reserve ?r] [(* ?r ?x) ?y]
      [(+ ?x ?other) ?z] [(/ ?z 3) ?y]
      [(min ?x 600) ?z] [(/ ?z 12) ?y]
      [(get-else $ ?c :claim/days ?x) ?d] [(/ ?d 4) ?y]
      [(get-else $ ?c :claim/reserve ?x) ?d] [(max ?d 1) ?y]
      [$t ?x ?y]
      (not [$t ?x]) [(ground 1) ?y]
      [(ground [[500 :low] [7 :least]]) [[?x ?y]]]
      [(tuple ?x) ?l] [(first ?l) ?z] [$t ?z ?y]
      (band ?x ?y)
      (halved ?x _ ?y)
      (or-join [?c ?x ?y] (and [(nil? ?x)] [(ground 0) ?y]) (and [?c :claim/days ?d] [(/ ?x ?d) ?y]))
      """
          .lines()
          .toList();

  private static final List<String> AMOUNTS =
      List.of(
          "500",
          "7",
          "500.00M",
          "7.0M",
          "\"500\"",
          "\"500.00\"",
          "\"7.0\"",
          "\"0.57\"",
          "\"1000.00\"");

  private static final List<String> TRUE_OF_AMOUNTS =
      """
      [(> ?x 0)]
      [(!= ?x 0)]
      [(< 0.0 ?x 1.0e9)]
      [(>= ?x 0.01M)]
      [(pos? ?x)]
      [(> ?x ?zero)]
      [?c :claim/limit ?limit] [(> ?limit ?x)]
      [?c :claim/number ?k0] [(- ?k0) ?k1] [(< ?k1 ?x)]
      [?c :claim/rate ?rate] [(< ?rate ?x)]
      (or [(= ?x 7)] [(!= ?x 7)])
      (not [(= ?x -1)])
      """
          .lines()
          .toList();

  /** Each finds ?y from an ?x that may not fit. The place for a further clause is in its branch. */
  private static final List<String> OF_ANY =
      """
      [?c :claim/loss ?y] (or-join [?y ?x] [(nil? ?x)] (and %s [(< ?y ?x)]))
      [?c :claim/loss ?l] (or-join [?l ?x ?y] (and [(= ?x :all)] [(ground 0) ?y]) (and %s [(days-between ?x ?l) ?y]))
      [?c :claim/days ?y] (or-join [?c ?x] [(= ?x :all)] (and %s [?c :claim/stage ?x]))
      [?c :claim/days ?y] (or-join [?c ?x] [(string? ?x)] (and %s [?c :claim/days ?x]))
      [?c :claim/days ?y] (staged ?c ?x) %s
      [?c :claim/days ?y] [(entid $ ?x) ?s] [?c :claim/stage ?s] %s
      [?c :claim/days ?y] (or-join [?c ?x] [(= ?x :all)] (and %s [(entid $ ?x) ?s] [?c :claim/stage ?s]))
      [(get-else $ ?c :claim/stage ?x) ?y] %s
      [(get-else $ ?c :claim/loss ?x) ?y] [(> ?y "2024-01-01")] %s
      [(get-else $ ?c :claim/salvage ?x) ?y] %s
      [?c ?a ?y] [(= ?y ?x)] %s
      [(* ?x 1.2M) ?y] %s
      (or-join [?c ?y] [?c :claim/stage ?y] (and [(missing? $ ?c :claim/stage)] [(ground :stage/later) ?y])) %s
      (or-join [?c ?y] [?c :claim/stage ?y] (and [?c :claim/days] [(ground :stage/later) ?y])) [_ :claim/stage ?y] %s
      """
          .lines()
          .toList();

  private static final List<String> ANY =
      List.of(
          "7",
          "\"7\"",
          ":all",
          "\"n/a\"",
          "\"1,000.00\"",
          "\"2024-06-01\"",
          "\"2024-02-30\"",
          "\"2024-06-01T00:00:00Z\"",
          ":stage/new",
          "\":stage/paid\"",
          ":stage/later",
          ":stage/piad");

  private static final List<String> TRUE_OF_ANY =
      List.of(
          "[(some? ?x)]",
          "(not [(nil? ?x)])",
          "(or [(nil? ?x)] [(some? ?x)])",
          "[(identity ?x) ?copy] [(some? ?copy)]",
          "[(ground 1) ?one]");

  private static final List<String> CHANGES =
      List.of(
          "[[:db/add :stage/new :db/ident :stage/later]]",
          "[[:db/add :stage/paid :db/ident :all]]",
          "[{:db/ident :stage/piad}]",
          "[[:db/add :claim/salvage :db/cardinality :db.cardinality/many]]",
          "[[:db/add :claim/reserve :db/cardinality :db.cardinality/many]]",
          "[[:db/add :claim/loss :db/ident :claim/lostOn]]",
          "[{:db/ident :claim/id :db/valueType \"uuid\" :db/cardinality \"one\"}]");

  private final List<String> findings = new ArrayList<>();
  private Random random;
  private int answered;

  private record Question(String clauses, String x, String other, String table) {
    Question with(String clause) {
      return new Question(clauses.formatted(clause), x, other, table);
    }
  }

  @Test
  void anAnswerStays() {
    for (int seed = 1; seed <= SEEDS && findings.size() < 8; seed++) {
      check(seed);
    }
    assertThat(findings).isEmpty();
    assertThat(answered).isGreaterThan(SEEDS * QUERIES_A_SEED / 3);
  }

  private void check(int seed) {
    random = new Random(seed);
    Desk desk = filled(seed);
    Datalog datalog = desk.datalog(Steering.NONE);
    long basis = desk.live.latest().t();
    desk.transact("[{:db/ident :claim/salvage :db/valueType \"bigdec\" :db/cardinality \"one\"}]");
    Db then = desk.live.latest().asOf(basis);
    List<Question> questions = new ArrayList<>();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < QUERIES_A_SEED; i++) {
      boolean ofAmounts = random.nextBoolean();
      // Two texts that meet nothing else are texts, so the table has a number.
      Question question =
          new Question(
              ofAmounts ? pick(OF_AMOUNTS) + " %s" : pick(OF_ANY),
              pick(ofAmounts ? AMOUNTS : ANY),
              pick(AMOUNTS),
              "[[%s :low] [%s :least]]"
                  .formatted(
                      pick(List.of("500", "500.0M", "\"500.00\"", "500.0")),
                      pick(List.of("7", "7M"))));
      String answer = ask(datalog, then, question.with(""));
      String clause = pick(ofAmounts && random.nextInt(4) > 0 ? TRUE_OF_AMOUNTS : TRUE_OF_ANY);
      expect(question.with(clause), ask(datalog, then, question.with(clause)), answer);
      if (!answer.startsWith(REFUSED)) {
        questions.add(question.with(""));
        answers.add(answer);
        answered += answer.isEmpty() ? 0 : 1;
      }
    }
    List<String> changes = new ArrayList<>(CHANGES);
    Collections.shuffle(changes, random);
    changes.subList(0, 4).forEach(desk::transact);
    for (int i = 0; i < questions.size(); i++) {
      String later = ask(datalog, desk.live.latest().asOf(basis), questions.get(i));
      expect(questions.get(i) + " after " + changes.subList(0, 4), later, answers.get(i));
    }
  }

  private void expect(Object what, String outcome, String before) {
    if (!outcome.equals(before) && !(outcome.startsWith(REFUSED) && before.startsWith(REFUSED))) {
      findings.add("%s%n  gave %s%n  and not %s%n".formatted(what, outcome, before));
    }
  }

  private static Desk filled(long seed) {
    Desk desk = new Desk(seed, DbConfig.defaults());
    desk.transact(
        """
        [{:db/ident :stage/new} {:db/ident :stage/paid}
         {:db/ident :claim/stage :db/valueType "ref" :db/cardinality "one"}
         {:db/ident :claim/limit :db/valueType "bigdec" :db/cardinality "one"}
         {:db/ident :claim/rate :db/valueType "double" :db/cardinality "one"}
         {:db/ident :claim/loss :db/valueType "date" :db/cardinality "one"}]
        """);
    desk.transact(
        """
        [{:claim/number 1 :claim/limit 9000.00M :claim/rate 0.1 :claim/days 7 :claim/reserve 100.00M
          :claim/stage :stage/new :claim/loss "2024-01-31"}
         {:claim/number 2 :claim/limit 9000.00M :claim/rate 0.2 :claim/days 30 :claim/stage :stage/paid}
         {:claim/number 3 :claim/limit 9000.00M :claim/rate 0.3}]
        """);
    return desk;
  }

  private static String ask(Datalog datalog, Db db, Question question) {
    String query =
        "[:find ?n ?y :in $ % ?x ?other ?zero $t :where [?c :claim/number ?n] "
            + question.clauses
            + "]";
    List<Object> arguments = new ArrayList<>(List.of(RULES));
    arguments.addAll(
        Edn.parseAll(String.join(" ", question.x, question.other, "0", question.table)));
    try {
      return Desk.ask(datalog, db, query, arguments.toArray()).toList().stream()
          .flatMap(row -> ((List<?>) row).stream())
          .map(value ->
              value instanceof Number number
                  ? Numbers.decimal(number).stripTrailingZeros().toPlainString()
                  : Edn.print(value))
          .collect(joining(" "));
    } catch (VarveException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.INVALID);
      return REFUSED + ": " + e.getMessage();
    }
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
