package dev.varve.query;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Steering;
import dev.varve.runtime.Host;
import dev.varve.runtime.ScratchFile;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports whose rows take many times the memory that they are given, against a plain model. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReportTest {
  private static final int CLAIMS = 6000;
  private static final int DESKS = 3000;
  private static final long LITTLE_BYTES = 512 << 10;
  private static final String PARTS = " [?c :claim/parts ?p] [?p :claim/reserve ?r] ";

  private static final Steering SPLIT =
      new Steering() {
        @Override
        public boolean uses(Method method, boolean planned) {
          return planned || method == Method.SPLIT;
        }
      };

  private static final Steering SPLIT_BY_FIRST_CLAUSE =
      new Steering() {
        @Override
        public int next(int clauses) {
          return 0;
        }

        @Override
        public boolean uses(Method method, boolean planned) {
          return SPLIT.uses(method, planned);
        }
      };

  private record Part(long claim, long desk, long days, BigDecimal reserve) {}

  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Datalog datalog = desk.datalog(Steering.NONE);
  private final List<Part> parts = new ArrayList<>();
  private final Db db;

  ReportTest() {
    Random random = new Random(1);
    StringBuilder data = new StringBuilder();
    for (int i = 0; i < DESKS; i++) {
      data.append("{:desk/number ").append(i).append("}");
    }
    desk.transact("[" + data + "]");
    for (int first = 0; first < CLAIMS; first += 1000) {
      data.setLength(0);
      for (int claim = first; claim < first + 1000; claim++) {
        int adjuster = random.nextInt(DESKS);
        data.append(
            "{:claim/number %d :claim/adjuster [:desk/number %d] :claim/parts ["
                .formatted(claim, adjuster));
        for (int left = claim == 77 ? 5000 : 1 + random.nextInt(4); left > 0; left--) {
          Part part =
              new Part(
                  claim,
                  adjuster,
                  random.nextInt(2 * DESKS),
                  BigDecimal.valueOf(random.nextInt(9000), 2));
          parts.add(part);
          data.append("{:claim/days %d :claim/reserve %sM}".formatted(part.days(), part.reserve()));
        }
        data.append("]}");
      }
      desk.transact("[" + data + "]");
      if (first < 4000) {
        desk.index();
      }
    }
    db = desk.live.latest();
  }

  @ParameterizedTest
  @ValueSource(longs = {LITTLE_BYTES, 64 << 20})
  void totalsByClaim(long maxBytes) {
    assertThat(
            ask(
                "[:find ?n (sum ?r) (count ?p) :where [?c :claim/number ?n]" + PARTS + "]",
                maxBytes))
        .isEqualTo(by(Part::claim, some -> List.of(sum(some), (long) some.size())));
  }

  @ParameterizedTest
  @ValueSource(longs = {LITTLE_BYTES, 64 << 20})
  void totalsByAnEntityThatRowsMeetInNoOrder(long maxBytes) {
    String where = " :where [?c :claim/adjuster ?d] [?d :desk/number ?n]" + PARTS;
    assertThat(ask("[:find ?n (sum ?r) (min ?r) (max 2 ?r) :with ?p" + where + "]", maxBytes))
        .isEqualTo(
            by(
                Part::desk,
                some ->
                    List.of(
                        sum(some),
                        reserves(some).getFirst(),
                        reserves(some).reversed().stream().limit(2).toList())));
  }

  @Test
  void theTopTenAndAPageFarDown() {
    String query =
        "[:find ?n (sum ?r) :with ?p :where [?c :claim/number ?n]%s :order-by [(sum ?r) :desc] %s]";
    List<List<Object>> all = new ArrayList<>(by(Part::claim, some -> List.of(sum(some))));
    all.sort(Comparator.comparing(row -> ((BigDecimal) row.get(1)).negate()));
    assertThat(
            Desk.ask(datalog, db, LITTLE_BYTES, false, query.formatted(PARTS, ":limit 10"))
                .toList())
        .isEqualTo(all.subList(0, 10));
    Answer page =
        Desk.ask(
            datalog, db, LITTLE_BYTES, false, query.formatted(PARTS, ":offset 5900 :limit 50"));
    assertThat(page.toList()).isEqualTo(all.subList(5900, 5950));
    assertThat(page.hasMore()).isTrue();
  }

  @Test
  void oneGroupWithMoreDistinctValuesThanFit() {
    List<BigDecimal> sorted = reserves(parts);
    BigDecimal middle =
        sorted
            .get(sorted.size() / 2)
            .add(sorted.get((sorted.size() - 1) / 2))
            .divide(BigDecimal.TWO);
    assertThat(
            ask(
                "[:find (count-distinct ?r) (median ?r) (count ?p) :where" + PARTS + "]",
                LITTLE_BYTES))
        .containsExactly(List.of((long) Set.copyOf(sorted).size(), middle, (long) parts.size()));
  }

  @Test
  void aJoinByAValueWithNoIndexReadsItsAttributeAFewTimes() {
    String query =
        "[:find ?n (count ?p) :where [?d :desk/number ?n] [?p :claim/days ?n] [?o :claim/days ?n]]";
    long before = desk.segments.bytesRead();
    ask("[:find (count ?p) :where [?p :claim/days]]", LITTLE_BYTES);
    long scan = desk.segments.bytesRead() - before;
    Answer answer = Desk.ask(datalog, db, LITTLE_BYTES, true, query);
    assertThat(answer.toList())
        .isEqualTo(
            by(Part::days, some -> List.of((long) some.size())).stream()
                .filter(row -> (Long) row.getFirst() < DESKS)
                .toList());
    assertThat(answer.plan().toString()).contains("temporary index");
    assertThat(desk.segments.bytesRead() - before).isLessThan(8 * scan);
  }

  @Test
  void aNegationByAValueWithNoIndexMakesOneOfItsOwn() {
    String query = "[:find (count ?c) . :where [?c :claim/number ?n] (not [_ :claim/days ?n])]";
    Answer answer = Desk.ask(datalog, db, LITTLE_BYTES, true, query);
    assertThat(answer.toList())
        .containsExactly(CLAIMS - parts.stream().map(Part::days).distinct().count());
    assertThat(answer.plan().toString()).contains("temporary index");
  }

  @Test
  void theBranchesOfOrAndOfARuleMayHaveAnyNumberOfAnswers() {
    long small = parts.stream().filter(part -> part.days() < 100 || part.days() > 200).count();
    String branches =
        "(or-join [?p] (and [?p :claim/days ?a] [(< ?a 100)]) (and [?p :claim/days ?b] [(> ?b 200)]))";
    assertThat(ask("[:find (count ?p) . :where " + branches + "]", LITTLE_BYTES))
        .containsExactly(small);
  }

  @Test
  void valuesThatCannotBeStoredSurviveTheDisk() {
    String query =
        """
        [:find ?n ?half ?t ?odd :where [?c :claim/number ?n] [(subs "😀" 0 1) ?half]
         [(* ?n 123456789012345678901.5M) ?big] [(tuple ?big nil #inst "2024-01-01T00:00:00Z") ?t]
         [(ground [#{1 2} {:a 1.50M}]) ?odd]]
        """;
    assertThat(ask(query, LITTLE_BYTES)).hasSize(CLAIMS).isEqualTo(ask(query, 64 << 20));
  }

  @Test
  void aTupleThatSeveralPartsOfASplitQueryFindCountsOnce() {
    Answer answer =
        Desk.ask(
            desk.datalog(SPLIT),
            db,
            LITTLE_BYTES,
            true,
            "[:find (count ?d) . :where [?c :claim/adjuster ?d]]");
    assertThat(answer.toList()).containsExactly(parts.stream().map(Part::desk).distinct().count());
    assertThat(answer.plan().getLast()).startsWith("in 3 parts at once");
  }

  /** The second parent is the next claim, one in the same part of the query, or one in another. */
  @ParameterizedTest
  @ValueSource(ints = {11, 1500, CLAIMS - 1})
  void aComponentOfTwoClaimsCountsOnceInATotal(int otherClaim) {
    String total = "[:find (sum ?r) (count ?p) :where [?c :claim/number]" + PARTS + "]";
    List<Object> expected = List.of(sum(parts), (long) parts.size());
    Datalog split = desk.datalog(SPLIT_BY_FIRST_CLAUSE);
    Answer once = Desk.ask(split, db, LITTLE_BYTES, true, total);
    assertThat(once.toList()).containsExactly(expected);
    assertThat(once.plan().getLast()).startsWith("in 3 parts at once");

    Object part =
        ask("[:find ?p . :where [?c :claim/number 10]" + PARTS + "]", LITTLE_BYTES).getFirst();
    String link = "[[%s [:claim/number " + otherClaim + "] :claim/parts " + part + "]]";
    desk.transact(link.formatted(":db/add"));
    Db shared = desk.live.latest();
    desk.transact(link.formatted(":db/retract"));
    Answer again = Desk.ask(split, shared, LITTLE_BYTES, true, total);
    assertThat(again.toList()).containsExactly(expected);
    assertThat(again.plan().getLast()).startsWith("run again");
  }

  @Test
  void aSumThatIsTooLargeFailsBeforeItsStreamBegins() {
    String query =
        "[:find ?n (sum ?x) :where [?c :claim/number ?n] [(ground [1e308 1.1e308]) [?x ...]]]";
    assertThatThrownBy(() -> Desk.ask(desk.datalog(SPLIT), db, LITTLE_BYTES, true, query))
        .hasMessageContaining("(sum ?x)");
  }

  @Test
  void groupsAreStreamedInTheOrderOfTheirColumns() {
    List<List<Object>> rows = by(Part::claim, some -> List.of(sum(some)));
    rows.sort(Comparator.comparing(row -> (BigDecimal) row.get(1)));
    assertThat(
            ask(
                "[:find (sum ?r) ?n :with ?p :where [?c :claim/number ?n]" + PARTS + "]",
                LITTLE_BYTES))
        .isEqualTo(rows.stream().map(List::reversed).toList());
  }

  @Test
  void manyRowsGiveAFewValuesInTheirFinestSpelling() {
    String rows =
        " :where [?p :claim/days ?d] [(mod ?d 50) ?k] [(ground [1.5M 1.500M 1.50M]) [?x ...]]]";
    assertThat(ask("[:find ?k ?x" + rows, 64 << 20))
        .isEqualTo(
            LongStream.range(0, 50).mapToObj(k -> List.of(k, new BigDecimal("1.500"))).toList());
    assertThat(ask("[:find (count ?x) (sum ?x) :with ?k ?x" + rows, 64 << 20))
        .containsExactly(List.of(50L, new BigDecimal("75.000")));
  }

  @Test
  void aDefaultStandsInForEachMissingValue() {
    String query =
        "[:find (sum ?k) . :with ?e :where (or [?e :claim/reserve] [?e :claim/number])"
            + " [(get-else $ ?e :claim/days 7) ?k]]";
    assertThat(ask(query, LITTLE_BYTES))
        .containsExactly(parts.stream().mapToLong(Part::days).sum() + 7L * CLAIMS);
  }

  @Test
  void everyFileIsClosedHoweverAQueryEnds() {
    List<ScratchFile> files = new ArrayList<>();
    Datalog spilling = spillingTo(files, _ -> Long.MAX_VALUE);
    String rows = "[:find ?r ?p :where" + PARTS;
    Desk.ask(spilling, db, LITTLE_BYTES, true, rows + "]").toList();
    Desk.ask(spilling, db, LITTLE_BYTES, true, rows + "]").close();
    String failing = rows + "[?c :claim/number ?n] [(- ?n 5900) ?z] [(quot 1 ?z) ?q]]";
    assertThatThrownBy(() -> Desk.ask(spilling, db, LITTLE_BYTES, true, failing))
        .hasMessageContaining("by zero");

    assertThat(files).hasSizeGreaterThan(6).allSatisfy(ReportTest::assertClosed);
  }

  @Test
  void aReportThatWouldFillTheDiskIsRefusedAndRunsOnceThereIsRoom() {
    List<ScratchFile> files = new ArrayList<>();
    long[] diskBytes = {20_000};
    LongSupplier usedBytes = () -> files.stream().mapToLong(ScratchFile::size).sum();
    Datalog spilling = spillingTo(files, _ -> diskBytes[0] - usedBytes.getAsLong());
    String rows = "[:find ?r ?p :where" + PARTS + "]";

    assertThatThrownBy(() -> Desk.ask(spilling, db, LITTLE_BYTES, true, rows))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE))
        .hasMessageContainingAll("the space left in", "java.io.tmpdir");
    assertThat(usedBytes.getAsLong()).isBetween(1L, diskBytes[0]);
    assertThat(files).allSatisfy(ReportTest::assertClosed);

    diskBytes[0] = Long.MAX_VALUE;
    assertThat(Desk.ask(spilling, db, LITTLE_BYTES, true, rows).toList()).hasSameSizeAs(parts);
  }

  @Test
  void sqlIsToldWhatAQueryLooksLike() {
    assertThatThrownBy(() -> ask(" select * from claims", LITTLE_BYTES))
        .hasMessageContaining("such as [:find ?c :where");
  }

  /** Returns an engine that splits its queries, and adds each file that it opens to a list. */
  private Datalog spillingTo(List<ScratchFile> files, ScratchFile.Room room) {
    Host watched =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) -> {
                  if (method.getName().equals("scratchFile")) {
                    files.add(new ScratchFile(room));
                    return files.getLast();
                  }
                  try {
                    return method.invoke(desk.host, args);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    return new Datalog(watched, db::allowance, 3, SPLIT);
  }

  private static void assertClosed(ScratchFile file) {
    assertThatThrownBy(() -> file.read(0, new byte[1], 1)).hasMessageContaining("Closed");
  }

  private List<Object> ask(String query, long maxBytes) {
    return List.copyOf(Desk.ask(datalog, db, maxBytes, true, query).toList());
  }

  private List<List<Object>> by(Function<Part, Long> key, Function<List<Part>, List<?>> totals) {
    List<List<Object>> rows = new ArrayList<>();
    parts.stream()
        .collect(groupingBy(key, TreeMap::new, toList()))
        .forEach((value, some) -> {
          rows.add(new ArrayList<>(totals.apply(some)));
          rows.getLast().addFirst(value);
        });
    return rows;
  }

  private static List<BigDecimal> reserves(List<Part> some) {
    return some.stream().map(Part::reserve).sorted().toList();
  }

  private static BigDecimal sum(List<Part> some) {
    return reserves(some).stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
