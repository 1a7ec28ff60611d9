package dev.varve.db.changes;

import static dev.varve.db.Ledger.AMOUNT;
import static dev.varve.db.Ledger.BODY;
import static dev.varve.db.Ledger.FRIENDS;
import static dev.varve.db.Ledger.NOTES;
import static dev.varve.db.Ledger.NUMBER;
import static dev.varve.db.Ledger.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.FakeStorage;
import dev.varve.db.Ledger;
import dev.varve.db.history.History;
import dev.varve.db.history.Timeline;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Histories and diffs of claims whose components come, go and move. */
class WholeHistoryTest {
  private static final long FIRST = Ids.of(1, 0);
  private static final long SECOND = Ids.of(2, 0);
  private static final long PAYMENT = Ids.of(1, 1);
  private static final int ENTITIES = 7;

  private record Fact(long e, int a, Object v) {
    static Fact of(Datom datom) {
      return new Fact(datom.e(), datom.a(), datom.v());
    }
  }

  private final Ledger ledger = new Ledger();
  private final FakeStorage storage = new FakeStorage(ledger);

  @Test
  void theTransactionThatMovesAComponentIsCreditedWithWhatItCarries() {
    ledger.set(FIRST, NOTES, PAYMENT).set(PAYMENT, BODY, "800").commit();
    ledger.retract(FIRST, NOTES, PAYMENT).set(SECOND, NOTES, PAYMENT).commit();
    ledger.set(PAYMENT, BODY, "950").commit();
    Db db = open();

    assertThat(Changes.history(db, FIRST, BODY, true, Changes.Start.at(0), 100).datoms())
        .containsExactly(
            new Datom(PAYMENT, BODY, "800", 2, true), new Datom(PAYMENT, BODY, "800", 3, false));
    assertThat(Changes.history(db, SECOND, BODY, true, Changes.Start.at(0), 100).datoms())
        .containsExactly(
            new Datom(PAYMENT, BODY, "800", 3, true),
            new Datom(PAYMENT, BODY, "800", 4, false),
            new Datom(PAYMENT, BODY, "950", 4, true));
    assertThat(Changes.diff(db.asOf(2), db, FIRST))
        .containsExactly(
            new Datom(FIRST, NOTES, PAYMENT, 3, false), new Datom(PAYMENT, BODY, "800", 3, false));
  }

  @Test
  void aDecimalThatComesBackWithAnotherScaleIsADifference() {
    for (String amount : List.of("1.5", "2", "1.50")) {
      ledger.set(FIRST, AMOUNT, new BigDecimal(amount)).commit();
    }
    Db db = open();

    assertThat(Changes.diff(db.asOf(2), db, FIRST))
        .containsExactly(
            new Datom(FIRST, AMOUNT, new BigDecimal("1.5"), 3, false),
            new Datom(FIRST, AMOUNT, new BigDecimal("1.50"), 4, true));
  }

  @Test
  void aClaimWhoseComponentsStayedIsOneFetch() {
    ledger.set(FIRST, NUMBER, "C-1").commit();
    for (int note = 1; note < 50; note++) {
      ledger.set(FIRST, NOTES, FIRST + note).set(FIRST + note, BODY, "note").commit();
    }

    assertThat(Changes.history(open(), FIRST, Scan.ANY, true, Changes.Start.at(0), 100).datoms())
        .hasSize(99);
    assertThat(storage.fetches).hasValue(1);
  }

  @Test
  void thePagesOfAnImaginedValueAreNotThoseOfAnother() {
    ledger.set(FIRST, TAGS, 1L).set(FIRST, TAGS, 2L).set(FIRST, TAGS, 3L).commit();
    Db saved = open();
    ledger.set(FIRST, BODY, "imagined").commit();
    Db first = saved.with(ledger.frames.getLast());
    Ledger other = new Ledger();
    other.set(FIRST, TAGS, 1L).commit();
    other.set(FIRST, BODY, "another").commit();
    Db second = saved.with(other.frames.getLast());

    Changes.Start start = Changes.Start.at(0);
    for (int page = 0; page < 2; page++) {
      start = Changes.history(first, FIRST, Scan.ANY, true, start, 1).next();
    }
    assertThat(Changes.history(second, FIRST, Scan.ANY, true, start, 10).datoms())
        .extracting(Datom::v)
        .containsExactly(3L, "another");
  }

  @Test
  void aPageOrADiffOfAMuchRevisedEntityCostsWhatItReturns() {
    for (int i = 0; i < 2000; i++) {
      ledger.set(FIRST, BODY, "text " + i).set(FIRST, AMOUNT, BigDecimal.valueOf(i)).commit();
    }
    Db db = open(new DbConfig(1 << 24, 1 << 20, 100, 1 << 10, 1 << 14, 1 << 24));

    for (boolean components : List.of(false, true)) {
      for (long fromT : List.of(0L, 1000L)) {
        Changes.Start start = Changes.Start.at(fromT);
        assertThat(Changes.history(db, FIRST, Scan.ANY, components, start, 20).datoms())
            .hasSize(20)
            .allMatch(row -> row.t() >= fromT && row.t() <= fromT + 7);
      }
    }
    assertThat(Changes.diff(db.asOf(1000), db.asOf(1010), FIRST)).hasSize(4);
    assertThat(storage.scanned).hasValueLessThan(500);
  }

  static IntStream seeds() {
    return IntStream.range(0, 90);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachTransactionsRowsAreHowTheWholeChangedAndADiffLeadsFromOneWholeToTheOther(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 40; i++) {
      commitAtRandom(random);
    }
    // With little memory, what is read ahead of a page ends within the history.
    // In a third of the seeds, nearly every entity is a giant.
    int mostDatoms = seed % 3 == 2 ? 4 : 1 << 14;
    long readBytes = seed % 2 == 0 ? DbConfig.defaults().readBytes() : 8000;
    Db db = open(new DbConfig(1 << 24, 1 << 20, mostDatoms, 1 << 10, 1 << 14, readBytes));

    for (int i = 0; i < ENTITIES; i++) {
      long root = entity(i);
      List<Set<Fact>> wholes =
          LongStream.rangeClosed(0, db.t()).mapToObj(t -> whole(root, t)).toList();
      List<Datom> rows = rows(wholes);
      int toT = random.nextInt(wholes.size());
      int fromT = random.nextInt(toT + 1);

      assertThat(paged(db, root, 0, random)).isEqualTo(rows);
      assertThat(paged(db.asOf(toT), root, fromT, random))
          .isEqualTo(rows.stream().filter(row -> row.t() >= fromT && row.t() <= toT).toList());

      Map<Fact, Datom> last = new HashMap<>();
      rows.stream().filter(row -> row.t() <= toT).forEach(row -> last.put(Fact.of(row), row));
      Set<Fact> built = new HashSet<>(wholes.get(fromT));
      for (Datom row : Changes.diff(db.asOf(fromT), db.asOf(toT), root)) {
        assertThat(row.added() ? built.add(Fact.of(row)) : built.remove(Fact.of(row))).isTrue();
        assertThat(row).isEqualTo(last.get(Fact.of(row)));
      }
      assertThat(built).isEqualTo(wholes.get(toT));
    }
  }

  @Test
  void aTimelineIsTheHistoryOfAWholeThatHasOnlyGrownAndNoneIsMadeOfAnother() {
    int made = 0;
    for (int seed = 0; seed < 300; seed++) {
      made += new WholeHistoryTest().checkTimelines(new Random(seed));
    }
    assertThat(made).isBetween(1000, 5000);
  }

  /** Grows a whole, with a slip now and then, and counts the moments that have a timeline. */
  private int checkTimelines(Random random) {
    long last = FIRST;
    History family = History.EMPTY;
    ledger.set(FIRST, NUMBER, "C-1");
    for (int i = 0; i < 20; i++) {
      long old = random.nextLong(FIRST, last + 1);
      long other = random.nextLong(FIRST, last + 3);
      ledger.set(old, BODY, "text " + i).set(old, TAGS, (long) -i).set(old, TAGS, 1L + i);
      switch (random.nextInt(40)) {
        case 0 -> ledger.set(old, NOTES, other);
        case 1 ->
            ledger.facts(Scan.entity(old, NOTES), ledger.t()).stream()
                .limit(1)
                .forEach(link -> ledger.retract(old, NOTES, link.v()));
        case 2 -> ledger.set(++last, BODY, "an orphan");
        case 3 -> ledger.set(old, NOTES, SECOND).set(SECOND, BODY, "far " + i);
        case 4 -> ledger.set(FRIENDS, BuiltIns.IS_COMPONENT, random.nextBoolean());
        case 5, 6 -> ledger.set(old, FRIENDS, other);
        case 7 -> ledger.set(old, NOTES, ++last);
        default -> ledger.set(old, NOTES, ++last).set(last, BODY, "new");
      }
      ledger.commit();
      family =
          family.plus(
              ledger.frames.getLast().datoms().stream()
                  .filter(datom -> Ids.family(datom.e()) == Ids.family(FIRST))
                  .toList());
    }
    Db newest = open();
    int made = 0;
    for (long t = 1; t <= newest.t(); t++) {
      Db db = newest.asOf(t);
      int a = random.nextInt(4) == 0 ? BODY : Scan.ANY;
      long fromT = random.nextBoolean() ? 0 : random.nextLong(t + 1);
      Timeline rows = Timeline.of(family, FIRST, a, fromT, t, db.schema());
      if (rows != null) {
        made++;
        assertThat(IntStream.range(0, rows.size()).mapToObj(row -> datom(rows, row)).toList())
            .isEqualTo(Changes.history(db, FIRST, a, true, Changes.Start.at(fromT), 999).datoms());
      }
    }
    return made;
  }

  private static Datom datom(Timeline rows, int row) {
    ByteWriter value = new ByteWriter();
    rows.writeValue(row, value);
    Object v = ValueCodec.read(new ByteReader(value.toArray()));
    return new Datom(rows.e(row), rows.a(row), v, rows.t(row), rows.added(row));
  }

  /** Links and unlinks at will, so that wholes nest, share members and contain themselves. */
  private void commitAtRandom(Random random) {
    Set<List<Object>> touched = new HashSet<>();
    for (int change = random.nextInt(6); change >= 0; change--) {
      long e = entity(random.nextInt(ENTITIES));
      int a = List.of(NOTES, NOTES, FRIENDS, BODY, TAGS).get(random.nextInt(5));
      Object v =
          switch (a) {
            case BODY -> "text " + random.nextInt(3);
            case TAGS -> random.nextLong(3);
            default -> entity(random.nextInt(ENTITIES));
          };
      if (touched.add(List.of(e, a, a == BODY ? "" : v))) {
        if (random.nextInt(5) < 3) {
          ledger.set(e, a, v);
        } else {
          List<Datom> held = ledger.facts(Scan.entity(e, a), ledger.t());
          held.stream()
              .filter(
                  fact -> a == BODY || fact.v().equals(v) || touched.add(List.of(e, a, fact.v())))
              .forEach(fact -> ledger.retract(e, a, fact.v()));
        }
      }
    }
    if (random.nextInt(8) == 0) {
      ledger.set(FRIENDS, BuiltIns.IS_COMPONENT, random.nextBoolean());
    }
    ledger.commit();
  }

  private static long entity(int number) {
    return Ids.of(1 + number % 3, number / 3);
  }

  private Set<Fact> whole(long root, long t) {
    Set<Fact> facts = new HashSet<>();
    List<Long> members = new ArrayList<>(List.of(root));
    for (int i = 0; i < members.size(); i++) {
      for (Datom datom : ledger.facts(Scan.entity(members.get(i), Scan.ANY), t)) {
        facts.add(Fact.of(datom));
        if (ledger.schema(t).attributeOf(datom.a()).component() && !members.contains(datom.v())) {
          members.add((Long) datom.v());
        }
      }
    }
    return facts;
  }

  private static List<Datom> rows(List<Set<Fact>> wholes) {
    List<Datom> rows = new ArrayList<>();
    for (int t = 1; t < wholes.size(); t++) {
      Set<Fact> either = new HashSet<>(wholes.get(t - 1));
      either.addAll(wholes.get(t));
      for (Fact fact : either) {
        boolean added = wholes.get(t).contains(fact);
        if (added != wholes.get(t - 1).contains(fact)) {
          rows.add(new Datom(fact.e(), fact.a(), fact.v(), t, added));
        }
      }
    }
    rows.sort(Changes.ORDER);
    return rows;
  }

  private static List<Datom> paged(Db db, long root, long fromT, Random random) {
    List<Datom> rows = new ArrayList<>();
    for (Changes.Start start = Changes.Start.at(fromT); start != null; ) {
      Changes.Page page =
          Changes.history(
              db, root, Scan.ANY, true, start, random.nextInt(1, random.nextBoolean() ? 4 : 60));
      rows.addAll(page.datoms());
      start = page.next();
    }
    return rows;
  }

  private Db open() {
    return open(DbConfig.defaults());
  }

  private Db open(DbConfig config) {
    storage.index(ledger.t());
    return storage.open(new SimWorld(1).host("peer", Role.PEER), config).latest();
  }
}
