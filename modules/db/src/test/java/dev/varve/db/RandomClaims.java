package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.changes.Changes;
import dev.varve.db.history.Key;
import dev.varve.db.pull.Pull;
import dev.varve.db.pull.PullPattern;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Random transactions and reads over a few entities, so that they meet often. */
final class RandomClaims {
  private static final int[] MEMBERS = {0, 0, 0, 1, 2, 3, 1023, 1024, 1025, 70_000};
  private static final int LATE = 140;

  private final Ledger ledger;
  private final RandomGenerator random;

  RandomClaims(Ledger ledger, RandomGenerator random) {
    this.ledger = ledger;
    this.random = random;
  }

  static DbConfig config(RandomGenerator random) {
    return new DbConfig(
        1L << random.nextInt(8, 22),
        1L << random.nextInt(6, 20),
        1 << random.nextInt(2, 11),
        1 << random.nextInt(1, 9),
        1 << random.nextInt(1, 10),
        1 << 26);
  }

  Frame transact() {
    switch (random.nextInt(120)) {
      case 0 -> ledger.set(Ledger.AMOUNT, BuiltIns.INDEX, random.nextInt(4) > 0);
      case 1 -> ledger.set(Ledger.STATUS, BuiltIns.INDEX, random.nextBoolean());
      case 2 -> ledger.set(Ledger.NOTES, BuiltIns.IS_COMPONENT, random.nextInt(4) > 0);
      case 3 -> ledger.set(Ledger.BODY, BuiltIns.IDENT, new Keyword("note/text" + ledger.t()));
      case 4 -> ledger.define(LATE, "claim/late", ValueType.REF, false);
      case 5 -> {
        return ledger.widen(Ledger.NAME);
      }
      default -> change();
    }
    return ledger.commit();
  }

  private void change() {
    Set<List<Object>> touched = new HashSet<>();
    for (int left = random.nextInt(9); left > 0; left--) {
      long e = entity(ledger.t() + 1);
      int a = attribute();
      if (ledger.schema(ledger.t()).attribute(a) != null && touched.add(List.of(e, a))) {
        if (random.nextInt(4) == 0) {
          ledger.retract(e, a, value(a, e));
        } else {
          ledger.set(e, a, value(a, e));
        }
      }
    }
  }

  private long entity(long t) {
    return switch (random.nextInt(30)) {
      case 0 -> Ids.transaction(random.nextLong(1, t + 2));
      case 1 -> 200 + random.nextInt(2);
      default ->
          Ids.of(
              1 + random.nextInt(1 + random.nextInt(3 + (int) t / 30)),
              MEMBERS[random.nextInt(MEMBERS.length)]);
    };
  }

  private int attribute() {
    return random.nextInt(15) == 0 ? LATE : random.nextInt(Ledger.NUMBER, Ledger.COVER + 1);
  }

  private Object value(int a, long e) {
    return switch (a) {
      case Ledger.NUMBER -> "C-" + e + "-" + random.nextInt(2);
      case Ledger.STATUS -> new Keyword("status/s" + random.nextInt(3));
      case Ledger.AMOUNT -> BigDecimal.valueOf(random.nextInt(4)).setScale(random.nextInt(3));
      case Ledger.BODY, Ledger.NAME -> "é" + "x".repeat(40 * random.nextInt(5));
      case Ledger.TAGS -> (Object) Ids.of(1, random.nextInt(4));
      case Ledger.COVER ->
          Arrays.asList(value(Ledger.AMOUNT, e), random.nextBoolean() ? null : 200L);
      default -> entity(ledger.t());
    };
  }

  /** Holds one random read of a value, or of an earlier one, against the naive answer. */
  void check(Host host, Db newest) {
    Db db = random.nextBoolean() ? newest : newest.asOf(random.nextLong(newest.t() + 1));
    long t = db.t();
    long e = random.nextInt(20) == 0 ? random.nextInt(140) : entity(t);
    Scan scan = scan(e);
    assertThat(db.schema().attributes()).isEqualTo(ledger.schema(t).attributes());
    switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          assertThat(Ledger.list(db.scan(scan)))
              .as("%s at %d", scan, t)
              .isEqualTo(ledger.facts(scan, t));
      case 3, 4 -> {
        long afterT = random.nextBoolean() ? -1 : random.nextLong(t + 1);
        assertThat(Ledger.list(db.history(scan, afterT)))
            .as("%s in (%d, %d]", scan, afterT, t)
            .isEqualTo(ledger.history(scan, afterT, t));
      }
      case 5 -> {
        db.prefetch(List.of(scan, scan(e)));
        assertThat(db.estimate(scan)).isNotNegative();
      }
      case 6 -> {
        Object number = value(Ledger.NUMBER, e);
        assertThat(db.lookup(Ledger.NUMBER, number))
            .isEqualTo(ledger.facts(Scan.value(Ledger.NUMBER, number), t).isEmpty() ? Ids.NONE : e);
        long micros = random.nextLong(10 * newest.t() + 20);
        assertThat(host.await(db.tAt(micros))).isEqualTo(Math.min(t, micros / 10));
      }
      case 7 -> {
        long family = random.nextInt(6);
        assertThat(db.nextMember(family))
            .isEqualTo(
                ledger.history(Key.family(family).scan(), -1, t).stream()
                    .mapToInt(datom -> Ids.member(datom.e()) + 1)
                    .max()
                    .orElse(0));
      }
      case 8 -> checkPull(db, e);
      case 9 -> checkChanges(db, e);
      default ->
          assertThat(db.facts(e))
              .as("%d at %d", e, t)
              .isEqualTo(ledger.facts(Scan.entity(e, Scan.ANY), t));
    }
  }

  private Scan scan(long e) {
    int a = attribute();
    int any = random.nextBoolean() ? a : Scan.ANY;
    long other = entity(ledger.t());
    return switch (random.nextInt(14)) {
      case 0 -> Scan.all(List.of(Index.values()).get(random.nextInt(4)));
      case 1 -> Scan.all(Index.EAVT).entities(Math.min(e, other), Math.max(e, other));
      case 2 -> Scan.attribute(random.nextInt(4) == 0 ? BuiltIns.IDENT : a);
      case 3 -> Scan.attribute(a).entities(Math.min(e, other), Math.max(e, other));
      case 4 -> Scan.range(a, bound(a, e), bound(a, other));
      case 5 -> Scan.value(a, value(a, e)).entities(other, Ids.LIMIT);
      case 6, 7 -> Scan.value(a, value(a, e));
      case 8, 9 -> Scan.refsTo(e, any);
      case 10 -> Scan.value(BuiltIns.CARDINALITY, BuiltIns.CARDINALITY_MANY);
      case 11 ->
          Scan.range(
              BuiltIns.TX_INSTANT,
              new Scan.Bound(Instants.ofMicros(random.nextInt(2000)), true),
              null);
      default -> Scan.entity(e, any);
    };
  }

  private Scan.Bound bound(int a, long e) {
    return random.nextInt(3) == 0 ? null : new Scan.Bound(value(a, e), random.nextBoolean());
  }

  private void checkPull(Db db, long e) {
    Map<Keyword, Object> pulled =
        Pull.pull(
            db, PullPattern.parse("[{:claim/notes [:claim/amount :claim/tags]} :claim/_party]"), e);
    Map<Keyword, Object> expected = new HashMap<>();
    List<Object> notes = new ArrayList<>();
    for (Datom note : ledger.facts(Scan.entity(e, Ledger.NOTES), db.t())) {
      Map<Keyword, Object> row = new HashMap<>();
      values((Long) note.v(), Ledger.AMOUNT, db.t())
          .forEach(amount -> row.put(new Keyword("claim/amount"), amount));
      putAny(row, "claim/tags", values((Long) note.v(), Ledger.TAGS, db.t()));
      if (!row.isEmpty()) {
        notes.add(row);
      }
    }
    putAny(expected, "claim/notes", notes);
    putAny(
        expected,
        "claim/_party",
        ledger.facts(Scan.refsTo(e, Ledger.PARTY), db.t()).stream()
            .map(ref -> Map.of(PullPattern.ID, ref.e()))
            .toList());
    assertThat(pulled)
        .isEqualTo(ledger.facts(Scan.entity(e, Scan.ANY), db.t()).isEmpty() ? null : expected);
  }

  private void checkChanges(Db db, long e) {
    long fromT = random.nextLong(db.t() + 1);
    List<Datom> paged = new ArrayList<>();
    for (Changes.Start start = Changes.Start.at(fromT); start != null; ) {
      Changes.Page page = Changes.history(db, e, Scan.ANY, false, start, random.nextInt(1, 30));
      paged.addAll(page.datoms());
      start = page.next();
    }
    assertThat(paged)
        .isEqualTo(
            ledger.history(Scan.entity(e, Scan.ANY), fromT - 1, db.t()).stream()
                .sorted(Comparator.comparingLong(Datom::t))
                .toList());

    Set<List<Object>> replayed =
        new HashSet<>(
            ledger.facts(Scan.entity(e, Scan.ANY), fromT).stream().map(Ledger::fact).toList());
    for (Datom change : Changes.diff(db.asOf(fromT), db, e)) {
      if (change.e() == e) {
        assertThat(
                change.added()
                    ? replayed.add(Ledger.fact(change))
                    : replayed.remove(Ledger.fact(change)))
            .isTrue();
      }
    }
    assertThat(replayed)
        .containsExactlyInAnyOrderElementsOf(db.facts(e).stream().map(Ledger::fact).toList());
  }

  private List<Object> values(long e, int a, long t) {
    return ledger.facts(Scan.entity(e, a), t).stream().map(Datom::v).toList();
  }

  private static void putAny(Map<Keyword, Object> row, String name, List<?> values) {
    if (!values.isEmpty()) {
      row.put(new Keyword(name), values);
    }
  }
}
