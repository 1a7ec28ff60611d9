package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.ViewDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.index.run.write.RunWriter;
import dev.varve.query.ast.Source;
import dev.varve.query.ast.Steering;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullTextTest {
  private static final String SCHEMA =
      """
      [{:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/fulltext true}
       {:db/ident :note/lines :db/valueType :db.type/string :db/cardinality :db.cardinality/many :db/fulltext true}]
      """;
  private static final String SEARCH =
      "[:find ?e ?v ?tx :in $ ?a ?words :where [(fulltext $ ?a ?words) [[?e ?v ?tx]]]]";

  /**
   * Means the same for two phrases of plain words, and uses neither the tokenizer nor the index.
   */
  private static final String BY_REGEX =
      """
      [:find ?e ?v ?tx :in $ ?a ?one ?other
       :where [?e ?a ?v ?tx] [(re-find ?one ?v)] [(re-find ?other ?v)]]
      """;

  private static final String LONG_WORD = "x".repeat(40);

  /** Blocks of a few postings, and partitions of about twenty words. */
  private static final RunConfig TINY = new RunConfig(48, 512, 4, 1024, 0, 0, false, 0);

  private Desk desk = new Desk(1, DbConfig.defaults());
  private int byIndex;

  FullTextTest() {
    desk.transact(SCHEMA);
  }

  @Test
  void theIndexFindsWhatAScanDoesInAnyHistoryAndView() {
    int seeds = Integer.getInteger("fulltext.seeds", 6);
    for (int seed = 0; seed < seeds; seed++) {
      Random random = new Random(seed);
      desk = new Desk(seed, DbConfig.defaults());
      desk.transact(SCHEMA);
      RunConfig config = seed % 3 == 0 ? RunConfig.defaults() : TINY;
      RunWriter writer = new RunWriter(desk.host, desk.segments, config);
      for (int step = 0; step < 40; step++) {
        desk.transact(change(random));
        if (step == 0 || random.nextInt(3) == 0) {
          // A new writer has not heard of the flags, and so writes what an old release does.
          boolean isOld = step > 0 && random.nextInt(4) == 0;
          desk.index(isOld ? new RunWriter(desk.host, desk.segments, config) : writer);
        } else if (random.nextInt(6) == 0) {
          int from = random.nextInt(desk.runs.size());
          desk.merge(writer, from, 1 + random.nextInt(from, desk.runs.size()));
        }
        for (int i = 0; i < 8; i++) {
          compare(random, "seed " + seed + ", step " + step);
        }
      }
      RunOpener opener = new RunOpener(desk.host, desk.segments, RunConfig.defaults());
      desk.runs.forEach(run -> RunVerifier.verify(opener, run));
    }
    assertThat(byIndex).as("answers with rows that the index found").isGreaterThan(40 * seeds);
  }

  private String change(Random random) {
    int first = random.nextInt(40);
    List<?> lines = ask("[:find ?e ?v :where [?e :note/lines ?v]]").toList();
    if (!lines.isEmpty() && random.nextInt(4) == 0) {
      List<?> line = (List<?>) lines.get(random.nextInt(lines.size()));
      return random.nextBoolean()
          ? "[[:db/retract %s :note/lines \"%s\"]]".formatted(line.get(0), line.get(1))
          : "[[:db/retractEntity %s]]".formatted(line.get(0));
    }
    return "["
        + joined(
            1 + random.nextInt(12),
            i ->
                "{:claim/number %d :note/body \"%s\" :note/lines [\"%s\" \"%s\"] :claim/parts [{:note/body \"%s\"}]}"
                    .formatted(first + i, text(random), text(random), text(random), text(random)))
        + "]";
  }

  private static String text(Random random) {
    return joined(random.nextInt(random.nextBoolean() ? 4 : 20), unused -> word(random));
  }

  private static String word(Random random) {
    return (random.nextInt(10) == 0 ? LONG_WORD : "w") + random.nextInt(1 + random.nextInt(30));
  }

  private void compare(Random random, String place) {
    Db db = desk.live.latest();
    db =
        switch (random.nextInt(3)) {
          case 0 -> db;
          case 1 -> db.asOf(random.nextLong(db.t() + 1));
          default -> db.with(desk.speculate(change(random)));
        };
    boolean history = random.nextInt(4) == 0;
    long since = random.nextInt(4) == 0 ? random.nextLong(db.t() + 1) : -1;
    Source source =
        new Source.Facts(history || since >= 0 ? new ViewDb(db, since, history) : db, history);
    String a = random.nextBoolean() ? "note/body" : "note/lines";
    String one = phrase(random);
    String other = random.nextBoolean() ? one : phrase(random);
    Steering steering = random.nextInt(4) == 0 ? Desk.atRandom(random) : Steering.NONE;
    Answer found = run(steering, SEARCH, source, a, "\"%s\" \"%s\"".formatted(one, other));
    assertThat(found.toList())
        .as("%s: %s and %s", place, one, other)
        .isEqualTo(run(Steering.NONE, BY_REGEX, source, a, regex(one), regex(other)).toList());
    byIndex += found.size() > 0 && found.plan().toString().contains("full-text index") ? 1 : 0;
  }

  private static String phrase(Random random) {
    return joined(
        random.nextInt(4) == 0 ? 2 : 1,
        unused -> word(random) + (random.nextInt(3) == 0 ? "*" : ""));
  }

  private static String regex(String phrase) {
    return "\\b" + phrase.replace("*", "\\w*") + "\\b";
  }

  @Test
  void theWorkFollowsTheRarestWordOrAMoreSelectiveClause() {
    desk.transact(
        "["
            + joined(
                20_000,
                i -> "{:claim/number %d :note/body \"the roof of house%d\"}".formatted(i, i / 3))
            + "]");
    desk.index();
    long before = desk.count("run_fetched_blocks");
    assertThat(ask(SEARCH, "note/body", "house7").plan().toString())
        .contains("full-text index, seek EAVT, 1 -> 3 rows");
    assertThat(desk.count("run_fetched_blocks") - before).isLessThan(20);
    assertThat(ask(SEARCH, "note/body", "the house7").plan().toString()).contains("1 -> 3 rows");
    Answer common = ask(SEARCH, "note/body", "roof");
    assertThat(common.size()).isEqualTo(20_000);
    assertThat(common.plan().toString()).contains("scan AEVT");
    String few =
        "[:find ?n :where [?e :claim/number ?n] [(< ?n 5)] [(fulltext $ :note/body \"roof\") [[?e]]]]";
    assertThat(ask(few).plan().getFirst()).contains("range of AVET");
  }

  @Test
  void itCombinesWithOtherClauses() {
    desk.transact(
        """
        [{:claim/number 1 :note/body "Hail on the roof"} {:claim/number 2 :note/body "Hail and wind"}
         {:claim/number 3 :note/body "Fire" :note/lines ["No hail" "wind"]}]
        """);
    desk.index();
    String hail = "[(fulltext $ :note/body \"hail\") [[?e]]]";
    Map.of(
            hail + "(not [(fulltext $ :note/body \"wind\") [[?e _ _ _]]])",
            List.of(1L),
            hail + "[(fulltext $ :note/body \"wind\") [[?e] ...]]",
            List.of(2L),
            "(or " + hail + "[(fulltext $ :note/body \"fire\") [[?e]]])",
            List.of(1L, 2L, 3L),
            "[?a :db/fulltext true] [(fulltext $ ?a \"wind\") [[?e]]]",
            List.of(2L, 3L),
            "[_ :note/lines ?w] [(fulltext $ :note/body ?w) [[?e]]]",
            List.of(2L))
        .forEach((clauses, numbers) ->
            assertThat(ask("[:find [?n ...] :where [?e :claim/number ?n] " + clauses + "]"))
                .as(clauses)
                .containsExactlyElementsOf(numbers));
    assertThat(
            ask(
                "[:find ?w (count ?e) :in $ % [?w ...] :where (says ?e ?w)]",
                "[[(says ?e ?w) [(fulltext $ :note/body ?w) [[?e]]]] [(says ?e ?w) [(fulltext $ :note/lines ?w) [[?e]]]]]",
                List.of("hail", "roof")))
        .containsExactly(List.of("hail", 3L), List.of("roof", 1L));
  }

  @Test
  void aBadClauseIsRefusedEvenIfNoRowReachesIt() {
    Map.of(
            "[(fulltext $ :claim/days \"a\") [[?e]]]", "takes a string",
            "[(fulltext $ :note/bdy \"a\") [[?e]]]", "unknown attribute",
            "[(fulltext $ :note/body \"\") [[?e]]]", "no word",
            "[(fulltext $ :note/body 7) [[?e]]]", "string",
            "[(fulltext $ :note/body ?w) [[?e]]]", "needs ?w",
            "[(fulltext :note/body \"a\") [[?e]]]", "takes a source",
            "[(fulltext $ :note/body \"a\") [?e ?v]]", "binds a relation",
            "[(fulltext $ :note/body \"a\") [[?e ?v ?tx ?score]]]", "no score")
        .forEach((clause, cause) ->
            assertThatThrownBy(() -> ask("[:find ?e :where " + clause + "]"), clause)
                .hasMessageContaining(cause));
  }

  private Answer ask(String query, Object... args) {
    return Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, args);
  }

  private Answer run(Steering steering, String query, Object... args) {
    return desk.datalog(steering)
        .run(
            query,
            new ArrayList<>(List.of(args)),
            new Datalog.Limits(0, Long.MAX_VALUE, Duration.ofMinutes(1), 16 << 20));
  }

  private static String joined(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(" "));
  }
}
