package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.model.text.EdnList;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import dev.varve.query.reference.Claims;
import dev.varve.query.reference.Draft;
import dev.varve.query.reference.Draft.Mistake;
import dev.varve.query.reference.Draft.Question;
import dev.varve.query.reference.Facts;
import dev.varve.query.reference.Queries;
import dev.varve.query.reference.Queries.Manner;
import dev.varve.query.reference.Reference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Holds random queries against docs/guide/queries.md, by a reference that was written from that
 * page. {@code -Dseeds=200} runs more.
 */
class ReferenceTest {
  private static final int SEEDS = Integer.getInteger("seeds", 4);
  private static final long FIRST_SEED = Long.getLong("first", 1);
  private static final int QUERIES_A_SEED = 150;

  private record Outcome(List<String> rows, String refusal) {
    boolean agreesWith(Outcome other) {
      return refusal == null ? equals(other) : other.refusal != null;
    }

    @Override
    public String toString() {
      return refusal == null ? rows.toString() : "invalid: " + refusal;
    }
  }

  private final Map<String, Integer> counts = new TreeMap<>();
  private final List<String> findings = new ArrayList<>();
  private Random random;
  private Desk empty;
  private Desk desk;
  private Facts facts;

  @ParameterizedTest
  @EnumSource(Manner.class)
  void queriesMeanWhatTheManualSays(Manner manner) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      start(seed);
      for (int i = 0; i < QUERIES_A_SEED; i++) {
        check(Queries.draw(random, facts, manner), manner);
      }
    }
    System.out.println(manner + " " + counts);
    findings.sort(Comparator.comparingInt(String::length));
    findings.forEach(System.out::println);
    assertThat(findings.stream().limit(5)).isEmpty();
    assertThat(counts.get("with rows")).isGreaterThan(SEEDS * QUERIES_A_SEED / 3);
  }

  @Test
  void equalityIsTransitive() {
    start(1);
    desk.transact(
        """
        [{:db/ident :claim/rate :db/valueType "double" :db/cardinality "many"}
         {:db/ident :claim/part :db/valueType "float" :db/cardinality "many"}]
        """);
    desk.transact(
        """
        [{:claim/number 7 :claim/tags [9007199254740992 9007199254740993] :claim/reserve 0.1M
          :claim/rate [0.1 3.0 9007199254740992.0] :claim/part [0.1 3.0] :claim/paid 9007199254740993M}]
        """);
    String rules =
        """
        [[(value ?v) [?c :claim/number] [?c _ ?v]] [(value ?v) [?v :claim/number]]
         [(same ?a ?b) (value ?a) (value ?b) EQUAL]]
        """;
    for (String equal :
        List.of(
            "[(= ?a ?b)]",
            "[(= ?a ?b ?a)]",
            "[(identity ?a) ?b]",
            "(not [(!= ?a ?b)])",
            "[(<= ?a ?b)] [(>= ?a ?b)]",
            "[(list ?a) ?all] [(contains? ?all ?b)]",
            "[(tuple ?a 1) ?x] [(tuple ?b 1) ?y] [(= ?x ?y)]")) {
      String chains = "[:find ?a ?b ?c :in $ %% :where (same ?a ?b) (same ?b ?c) %s]";
      String given = rules.replace("EQUAL", equal);
      assertThat(ask(desk, new Question(chains.formatted(""), given)).rows)
          .as(equal)
          .hasSizeGreaterThan(30);
      assertThat(ask(desk, new Question(chains.formatted("(not (same ?a ?c))"), given)).rows)
          .as(equal)
          .isEmpty();
    }
  }

  @Test
  void anOrderPassesOverTuplesOfOtherTypes() {
    start(1);
    String query =
        """
        [:find ?v :in $ :where [?c :claim/share ?share]
         (or [?c :claim/label ?v] [?c :claim/share ?v]) [(> ?v ?share)]]
        """;
    assertThat(ask(desk, new Question(query, ""))).isEqualTo(outcome(List.of()));
  }

  private void start(long seed) {
    random = new Random(seed);
    empty = new Desk(seed, DbConfig.defaults());
    desk = new Desk(seed, DbConfig.defaults());
    empty.transact(Claims.schema());
    desk.transact(Claims.schema());
    Claims.transactions(random, desk.live.latest().entity(new Keyword("stage/new")))
        .forEach(desk::transact);
    facts = Facts.of(desk.live.latest());
  }

  private void check(Draft draft, Manner manner) {
    Question question = draft.written();
    Outcome outcome = ask(desk, question);
    if (manner != Manner.SOUND && outcome.toString().startsWith("invalid: [(entid $ ?")) {
      // It fails on a malformed text or pair, as any function may fail on a row.
      return;
    }
    count(outcome.refusal != null ? "refused" : outcome.rows.isEmpty() ? "empty" : "with rows");
    if (manner == Manner.SOUND || (manner == Manner.BARE && outcome.refusal == null)) {
      Question meant = draft.meant();
      Outcome expected = outcome(Reference.rows(facts, meant.query(), meant.arguments()));
      expect(outcome.equals(expected), "REFERENCE", question, outcome, expected);
    }
    Question other = new Question(shuffled(question.query()), question.arguments());
    Outcome reordered = ask(desk, desk.datalog(Desk.atRandom(random)), other);
    expect(outcome.agreesWith(reordered), "ORDER", question, outcome, reordered + " from " + other);
    Outcome withNoRows = ask(empty, question);
    expect(
        (outcome.refusal == null) == (withNoRows.refusal == null) || isDeserved(outcome, draft),
        "ROWS DECIDE",
        question,
        outcome,
        withNoRows);
    if (manner == Manner.SOUND && outcome.refusal == null) {
      for (Mistake mistake : draft.mistakes()) {
        count(mistake.kind());
        Outcome refused = ask(empty, mistake.question());
        expect(
            refused.refusal != null
                && Pattern.compile(mistake.remedy()).matcher(refused.refusal).find(),
            "MISTAKE " + mistake.kind(),
            mistake.question(),
            refused,
            "invalid: " + mistake.remedy());
      }
    }
  }

  /** The rows may refuse a total only if the reference too finds two equal amounts in them. */
  private boolean isDeserved(Outcome outcome, Draft draft) {
    return outcome.toString().contains("would count equal values once")
        && draft
            .clashes()
            .filter(
                clashes -> !Reference.rows(facts, clashes.query(), clashes.arguments()).isEmpty())
            .isPresent();
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  private void expect(boolean holds, String what, Question question, Outcome got, Object other) {
    if (!holds) {
      findings.add("%s: %s%n  gave %s%n  and not %s".formatted(what, question, got, other));
    }
  }

  private String shuffled(String query) {
    List<?> parts = (List<?>) Edn.parse(query);
    return Edn.print(shuffled(parts, parts.indexOf(new Keyword("where")) + 1));
  }

  private List<Object> shuffled(List<?> forms, int from) {
    List<Object> copy = new ArrayList<>(forms);
    List<Object> clauses = copy.subList(from, copy.size());
    clauses.replaceAll(clause ->
        clause instanceof EdnList list && list.getFirst().toString().matches("and|or.*|not.*")
            ? new EdnList(shuffled(list, list.getFirst().toString().endsWith("join") ? 2 : 1))
            : clause);
    Collections.shuffle(clauses, random);
    return copy;
  }

  private static Outcome ask(Desk desk, Question question) {
    return ask(desk, desk.datalog(Steering.NONE), question);
  }

  private static Outcome ask(Desk desk, Datalog datalog, Question question) {
    try {
      Object[] arguments = arguments(question);
      return outcome(Desk.ask(datalog, desk.live.latest(), question.query(), arguments).toList());
    } catch (VarveException e) {
      if (e.code() != ErrorCode.INVALID) {
        throw new AssertionError(question.toString(), e);
      }
      return new Outcome(null, e.getMessage());
    } catch (RuntimeException e) {
      return new Outcome(List.of("CRASH " + e + " " + e.getStackTrace()[0]), null);
    }
  }

  private static Object[] arguments(Question question) {
    List<String> inputs = Datalog.readInputs(question.query());
    Object[] arguments = ((List<?>) Edn.parse("[" + question.arguments() + "]")).toArray();
    for (int i = 0; i < arguments.length; i++) {
      if (inputs.get(i + 1).startsWith("$")) {
        @SuppressWarnings("unchecked")
        List<List<?>> tuples = (List<List<?>>) arguments[i];
        arguments[i] = new Source.Tuples(tuples);
      }
    }
    return arguments;
  }

  private static Outcome outcome(List<?> rows) {
    return new Outcome(rows.stream().map(Reference::text).sorted().toList(), null);
  }
}
