package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.text.TextSearch;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Steering;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Counted;
import dev.varve.query.budget.Lanes;
import dev.varve.query.budget.PauseDebt;
import dev.varve.query.rows.Sorter;
import dev.varve.query.value.Ordering;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query does no work, and holds no memory, that its limits do not see. */
class CountedWorkTest {
  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Datalog datalog = desk.datalog(Steering.NONE);

  @Test
  void aReplacementKeepsNoPartsOfItsText() {
    String query = "[:find ?n :in $ ?t :where [(.replace ?t \" \" \"\") ?r] [(count ?r) ?n]]";
    String text = "a ".repeat(1_000_000);
    assertThat(ask(query, "a b")).containsExactly(List.of(2L));

    assertThat(allocatedBy(() -> ask(query, text))).isLessThan(16 << 20);
  }

  @Test
  void aSearchKeepsNoEndlessWord() {
    TextSearch search = TextSearch.parse("hail");
    String text = "\ufdfa".repeat(1_000_000) + " hail";

    assertThat(allocatedBy(() -> assertThat(search.matches(text)).isTrue())).isLessThan(16 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(get ?map ?n 0) ?x] [(zero? ?x)]",
        "(not [(contains? ?list ?n)])",
        "(or-join [?list ?n] [(empty? ?list)] (not [(contains? ?list ?n)]))",
        "(not [$t ?one ?n])"
      })
  void aLookUpDoesNotWalkWhatIsGiven(String clauses) {
    String query =
        "[:find (count ?n) . :in $ ?size ?map ?list $t :where [(range ?size) [?n ...]] [(count \"a\") ?one] "
            + clauses
            + "]";
    IntFunction<Long> bytes =
        size -> {
          List<BigDecimal> even =
              IntStream.range(0, size / 2).mapToObj(n -> BigDecimal.valueOf(2L * n)).toList();
          Object map = even.stream().collect(Collectors.toMap(n -> n, n -> 1));
          Object tuples = even.stream().map(n -> List.of(1, n)).toList();
          return allocatedBy(() ->
              assertThat(
                      Desk.ask(datalog, desk.live.latest(), query, size, map, even, tuples)
                          .toList())
                  .containsExactly(size / 2L));
        };
    var unused = bytes.apply(500);

    assertThat(bytes.apply(8000)).isLessThan(7 * bytes.apply(2000));
  }

  @Test
  void layersOfRulesAreTypedOnceEach() {
    String rules =
        IntStream.range(0, 30)
            .mapToObj(n ->
                "[(r%d ?x) [(<= ?x 1)]] [(r%1$d ?x) [(dec ?x) ?y] [(pos? ?y)] (r%d ?y)]"
                    .formatted(n, n + 1))
            .collect(Collectors.joining(" ", "[", " [(r30 ?x) [(<= ?x 0)]]]"));

    assertThat(
            Desk.ask(
                    datalog,
                    desk.live.latest(),
                    "[:find ?x :in $ % [?x ...] :where (r0 ?x)]",
                    rules,
                    List.of(3, 40))
                .toList())
        .containsExactly(List.of(3L));
  }

  @Test
  void aSplitReservesItsParts() {
    String query = "[:find ?c :in $ ?t :where [?c :db/ident] [(clojure.string/split ?t \" \")]]";

    assertThatThrownBy(() -> ask(query, "a ".repeat(1_000_000))).hasMessageContaining("memory");
  }

  @Test
  void aLargeArgumentIsNotKeptWithItsQuery() {
    String text = "a".repeat(1 << 20);
    WeakReference<String> kept = new WeakReference<>(text);
    ask("[:find ?c :in $ ?t :where [?c :claim/number] [(get-else $ ?c :db/doc ?t) ?d]]", text);
    text = null;

    for (int i = 0; i < 20 && kept.get() != null; i++) {
      System.gc();
    }
    assertThat(kept.refersTo(text)).isTrue();
  }

  @Test
  void aScanCountsTheLaterFactsThatItPassesOver() {
    desk.transact("[{:db/ident :claim/codes :db/valueType \"long\" :db/cardinality \"many\"}]");
    desk.transact("[{:claim/codes 1}]");
    String codes = IntStream.range(0, 10_000).boxed().toList().toString();
    for (int i = 0; i < 32; i++) {
      desk.transact("[{:claim/codes " + codes + "}]");
    }
    desk.index();
    Db early = desk.cold(DbConfig.defaults()).asOf(3);
    Datalog relays = Datalog.forShortQueries(desk.host, early::allowance);
    String query = "[:find ?c :where [?c :claim/codes 1]]";

    assertThatThrownBy(() -> Desk.ask(relays, early, query)).hasMessageContaining("not a short");
    assertThat(Desk.ask(datalog, early, query).toList()).hasSize(1);
  }

  /** C277: other reads may wait for that fetch, and must not fail with this one. */
  @Test
  void aFetchIsNotStoppedByTheQueryThatBeganIt() {
    desk.transact(
        "[{:claim/number 1 :claim/tags " + IntStream.range(0, 200).boxed().toList() + "}]");
    desk.index();
    Runs runs =
        desk.host.await(
            new RunOpener(desk.host, desk.segments, RunConfig.defaults()).open(desk.runs));
    List<Runs.Read> claim =
        List.of(new Runs.Read(Scan.entity(Ids.of(1, 0), Scan.ANY), 0, runs.indexedT(), false));
    Supplier<Integer> fetch =
        () -> desk.host.await(runs.fetch(claim, 1000)).getFirst().datoms().size();
    LongConsumer spent =
        unused -> {
          throw new IllegalStateException("this query may do no more work");
        };

    // Once its blocks are cached, a fetch runs on the caller's thread.
    for (int i = 0; i < 3; i++) {
      assertThat(
              desk.host.limited(
                  Duration.ofMinutes(1), () -> VarveException.invalid("late"), spent, fetch))
          .isEqualTo(201);
    }
  }

  @Test
  void typingManyBodiesTakesWorkInProportion() {
    String query = "[:find ?y :in $ % :where [?x :desk/number 1] (odd ?x ?y)]";
    ask(query, rules(1));
    long few = allocatedBy(() -> ask(query, rules(100)));

    assertThat(allocatedBy(() -> ask(query, rules(600)))).isLessThan(12 * few);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[(any ?c ?v#) [?c :claim/days ?v#]] [(any ?c ?v#) [?c :claim/reserve ?v#]]",
        "[(any ?c ?v#) [?c :claim/status ?v#]] [(any ?c ?v#) [?c :claim/adjuster ?v#]]",
        "[(any ?c ?v#) [?c :claim/days ?v#] [(> ?v# #)]] [(any ?c ?v#) [?c :db/doc ?v#]]",
        "[(any ?c ?v#) [?c :claim/days ?d] [(inc ?d) ?v#]] [(any ?c ?v#) [?c ?a ?v#]]",
        "[(any ?c ?v) [?c :claim/days #] [(ground \"day #\") ?v]] [(any ?c ?v#) [?c :claim/days ?v#]]"
      })
  void soDoesTypingAParameterOfSeveralTypes(String bodies) {
    String query = "[:find ?v :in $ % :where [?c :claim/number 1] (any ?c ?v)]";
    IntFunction<String> rules =
        count ->
            IntStream.range(0, count)
                .mapToObj(i -> bodies.replace("#", String.valueOf(i)))
                .collect(Collectors.joining("", "[", "]"));
    ask(query, rules.apply(1));
    long few = allocatedBy(() -> ask(query, rules.apply(50)));

    assertThat(allocatedBy(() -> ask(query, rules.apply(300)))).isLessThan(12 * few);
  }

  @Test
  void aStreamOfPullsNeedsRoomForOnlyOneRow() {
    for (int i = 0; i < 20; i++) {
      desk.transact("[{:claim/number %d :db/doc \"%s\"}]".formatted(i, "a".repeat(200_000)));
    }
    String query = "[:find (pull ?c [*]) :where [?c :claim/number]]";

    assertThat(Desk.ask(datalog, desk.live.latest(), 2 << 20, true, query).toList()).hasSize(20);
  }

  /** Copies for the rows of one batch would be held together. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?c :claim/days ?d] [(+ ?n ?d) ?s] [(* ?s 7) ?k] [(< ?k 1)]",
        "(or-join [?n ?x ?k] (and [(< ?n 0)] [(first ?x) ?k]) (and [(< ?n 1)] [(inc ?n) ?k]))"
      })
  void aLongListIsNotCopiedForEachRow(String where) {
    pairsOfClaims(3000);
    List<Long> list = LongStream.range(0, 20_000).boxed().toList();
    String query =
        "[:find [?n ...] :in $ ?x :where [?c :claim/number ?n] %s [(contains? ?x ?k)]]"
            .formatted(where);
    assertThat(ask(query, list)).containsExactly(0L);

    assertThat(allocatedBy(() -> ask(query, list))).isLessThan(128 << 20);
  }

  @Test
  void aThousandGivenPairsAreFoundInLittleMemory() {
    List<List<Long>> pairs = pairsOfClaims(5000).subList(0, 1000);
    String query =
        "[:find ?k :in $ ?x :where [?c :claim/number ?n] [(tuple ?c ?n) ?k] [(contains? ?x ?k)]]";

    Answer answer = Desk.ask(datalog, desk.live.latest(), 4 << 20, false, query, pairs);

    assertThat(answer.toList()).hasSize(1000);
  }

  @Test
  void aLongListIsNotCountedForEachQuestionOfANot() {
    pairsOfClaims(3000);
    String query = "[:find ?n :in $ ?x :where [?c :claim/number ?n] (not [(contains? ?x ?n)])]";
    List<Long> numbers = LongStream.range(0, 1000).boxed().toList();

    assertThat(Desk.ask(datalog, desk.live.latest(), query, numbers).toList()).hasSize(2000);
  }

  @Test
  void aLongArgumentIsNotReadBackForEachRunOfASort() {
    Object argument = Counted.of(LongStream.range(0, 5000).boxed().toList());
    Budget.Shared shared =
        new Budget.Shared(
            desk.host, new Lanes(1), new PauseDebt(0), desk.live.latest()::allowance, false);
    try (Budget budget = new Budget(shared, Duration.ofMinutes(1), 1 << 20);
        Sorter sorter = new Sorter(budget, (a, b) -> Ordering.compare(a[0], b[0]), null)) {
      LongStream.range(0, 5000).forEach(i -> sorter.add(new Object[] {-i, argument}));

      assertThat(sorter.finish()).hasSize(5000).allMatch(row -> row[1] instanceof Counted);
    }
  }

  /** Returns each claim's entity and number. Its days are that number too. */
  private List<List<Long>> pairsOfClaims(int count) {
    desk.transact(
        IntStream.range(0, count)
            .mapToObj("{:claim/number %d :claim/days %<d}"::formatted)
            .collect(Collectors.joining(" ", "[", "]")));
    return ask("[:find ?c ?n :in $ ?x :where [?c :claim/number ?n] :order-by ?n]", 0L).stream()
        .map(row -> ((List<?>) row).stream().map(Long.class::cast).toList())
        .toList();
  }

  private static String rules(int bases) {
    return IntStream.range(0, bases)
        .mapToObj(
            "[(odd ?a ?b%d) [?a :desk/above ?b%<d]] [(even ?a ?b%<d) [?a :desk/above ?b%<d]]"
                ::formatted)
        .collect(
            Collectors.joining(
                "",
                "[",
                "[(odd ?a ?b) (even ?a ?m) [?m :desk/above ?b]] [(even ?a ?b) (odd ?a ?m) [?m :desk/above ?b]]]"));
  }

  private List<Object> ask(String query, Object argument) {
    return List.copyOf(Desk.ask(datalog, desk.live.latest(), query, argument).toList());
  }

  /** Unlike time, this does not depend on what else the machine does. */
  private static long allocatedBy(Runnable work) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
