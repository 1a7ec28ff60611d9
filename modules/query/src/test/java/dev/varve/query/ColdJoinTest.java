package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.query.ast.Steering;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the round trips and the families that joins cost a peer with nothing cached. */
class ColdJoinTest {
  private static final String OPEN_CLAIMS =
      """
      [:find ?n (pull ?c [:claim/days :claim/reserve]) :in $ ?desk
       :where [?c :claim/number ?n] [?c :claim/status :open] [?c :claim/adjuster ?d] [?d :desk/number ?desk]]
      """;
  private static final Steering SEEKS =
      new Steering() {
        @Override
        public boolean uses(Method method, boolean planned) {
          return planned && method != Method.WALK;
        }
      };

  private final Desk desk = new Desk(1, DbConfig.defaults());
  private final Datalog datalog = desk.datalog(SEEKS);

  /** Each of ten desks has 200 claims, of which 20 are open. */
  ColdJoinTest() {
    desk.transact(each(10, i -> "{:desk/number " + i + "}"));
    desk.transact(
        each(
            2000,
            i ->
                "{:claim/number "
                    + i
                    + " :claim/days 3 :claim/status :open :claim/adjuster [:desk/number "
                    + i % 10
                    + "]}"));
    desk.transact(each(1800, i -> "{:claim/number " + i + " :claim/status :closed}"));
    desk.index();
  }

  @Test
  void eachStepFetchesItsRowsTogetherEvenIfTheCacheKeepsNothing() {
    assertThat(roundTrips(DbConfig.defaults(), OPEN_CLAIMS, 3, 20)).isLessThanOrEqualTo(5);
    assertThat(roundTrips(DbConfig.defaults().withCacheBytes(0), OPEN_CLAIMS, 3, 20))
        .isLessThanOrEqualTo(6);
  }

  @Test
  void soDoFunctionsNegationsAndLookupRefs() {
    String query =
        """
        [:find ?c ?days :in $ [?c ...]
         :where [(get-else $ ?c :claim/days 0) ?days] (not [?c :claim/status :closed]) [?c :claim/adjuster ?d] [?d :desk/number]]
        """;
    List<?> refs = IntStream.range(1700, 1900).mapToObj(i -> List.of("claim/number", i)).toList();
    assertThat(roundTrips(DbConfig.defaults(), query, refs, 100))
        .as("a filter, the lookups and four clauses")
        .isLessThanOrEqualTo(6);
  }

  @Test
  void aFreshPeerReadsNoClosedClaimAndNoWholeOpenOne() {
    Db db = desk.cold(DbConfig.defaults());
    long keys = count("db_fetched_keys");
    long searched = count("db_searched_entities");
    assertThat(Desk.ask(datalog, db, OPEN_CLAIMS, 1).toList()).hasSize(20);
    assertThat(count("db_fetched_keys") - keys).as("a desk and its list of claims").isEqualTo(2);
    assertThat(count("db_searched_entities") - searched)
        .as("the numbers, and then the pulls")
        .isEqualTo(40);
  }

  @Test
  void aPageStopsOnceItIsFull() {
    String query =
        "[:find ?n :where [?c :claim/adjuster [:desk/number 4]] [?c :claim/days 3] [?c :claim/number ?n] :order-by [?n :desc] :limit 3]";
    Answer answer = Desk.ask(datalog, desk.cold(DbConfig.defaults()), query);
    assertThat(answer.toList()).containsExactly(List.of(1994L), List.of(1984L), List.of(1974L));
    assertThat(answer.plan().getLast())
        .isEqualTo("[?c :claim/days 3]  seek EAVT, until the page is full, 200 -> 6 rows");
  }

  @Test
  void aListThatIsAskedForAgainCostsNoFetch() {
    Db db = desk.cold(DbConfig.defaults());
    Desk.ask(datalog, db, OPEN_CLAIMS, 1).toList();
    long before = desk.segments.reads();
    assertThat(Desk.ask(datalog, db, OPEN_CLAIMS, 1).toList()).hasSize(20);
    assertThat(desk.segments.reads()).isEqualTo(before);
  }

  @Test
  void aSmallScanThatNothingCanJoinYetWaits() {
    String query =
        "[:find ?n :where [?d :desk/number ?n] [(get-else $ ?c :claim/adjuster 0) ?d] [?c :claim/days]]";
    assertThat(Desk.ask(datalog, desk.live.latest(), query).plan().getLast())
        .startsWith("[?d :desk/number ?n]");
  }

  private long count(String name) {
    return Objects.requireNonNull(desk.host.metrics().counts().get(name));
  }

  /** Leaves out the reads that gather a sieve, by not asking for one. */
  private long roundTrips(DbConfig config, String query, Object argument, int rows) {
    Datalog unsieved =
        desk.datalog(
            new Steering() {
              @Override
              public boolean uses(Method method, boolean planned) {
                return SEEKS.uses(method, planned) && method != Method.SIEVE;
              }
            });
    Db db = desk.cold(config);
    long before = desk.segments.reads();
    assertThat(Desk.ask(unsieved, db, query, argument).toList()).hasSize(rows);
    return desk.segments.reads() - before;
  }

  private static String each(int count, IntFunction<String> entity) {
    return IntStream.range(0, count).mapToObj(entity).collect(Collectors.joining(" ", "[", "]"));
  }
}
