package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.oracle.Dice;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.reference.Datom;
import dev.varve.oracle.reference.Definition;
import dev.varve.oracle.reference.RandomHistory;
import dev.varve.oracle.reference.ReferenceDb;
import dev.varve.oracle.reference.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Asks a peer questions about one moment, and holds each answer against the reference model's. */
record Examiner(ReferenceDb model, RandomHistory patterns, Dice dice) {
  /** Below this are the built-in entities, which the model lacks. */
  private static final long FIRST_USER_ENTITY = Ids.FIRST_USER_MEMBER;

  void examine(Connection peer, long t) {
    Database newest =
        peer.db(Basis.NEWEST.atLeast(model.now().t()).within(MetamorphicTest.PATIENCE));
    Database db = newest.asOf(t);
    Snapshot expected = model.asOf(t);
    List<Long> entities = model.now().entities();
    for (int i = 0; i < 3 && !entities.isEmpty(); i++) {
      long e = dice.pick(entities);
      pull(db, dice.percent(30) ? List.of("*") : patterns.pattern(model.now().attributes(), 2), e);
      history(db, e, dice.percent(60));
      long earlier = dice.below(t + 1);
      same(
          "diff of " + e + " from " + earlier,
          db,
          db.diff(e, newest.asOf(earlier)).stream().map(Change::fact).toList(),
          model.diff(e, earlier, t));
      indexes(db, expected, "EAVT of " + e, datom -> datom.e() == e, Index.EAVT, e);
      indexes(
          db,
          expected,
          "VAET of " + e,
          datom -> expected.attribute(datom.a()).isRef() && datom.v().equals(e),
          Index.VAET,
          e);
    }
    if (t > 0) {
      attribute(db, expected, dice.pick(expected.attributes()));
      same(
          "the log",
          db,
          peer.log(t, t).iterator().next().facts(),
          expected.history().stream().filter(datom -> datom.t() == t).toList());
    }
    if (dice.percent(15)) {
      indexes(db, expected, "all of EAVT", _ -> true, Index.EAVT);
    }
  }

  private void attribute(Database db, Snapshot expected, Definition a) {
    Predicate<Datom> ofIt = datom -> datom.a().equals(a.first());
    indexes(db, expected, "AEVT of " + a, ofIt, Index.AEVT, a.first());
    indexes(db, expected, "AVET of " + a, ofIt, Index.AVET, a.name());
    List<Datom> ever = model.now().history().stream().filter(ofIt).toList();
    if (!ever.isEmpty()) {
      Object v = dice.pick(ever).v();
      indexes(
          db,
          expected,
          "AVET of " + a + " " + v,
          ofIt.and(datom -> a.same(datom.v(), v)),
          Index.AVET,
          a.first(),
          v);
      if (a.isUnique()) {
        pull(db, List.of("*"), List.of(a.name(), v));
      }
    }
  }

  private void pull(Database db, List<?> pattern, Object entity) {
    Object actual = db.pull(pattern, entity);
    assertThat(unordered(actual == null ? null : JsonShape.of(actual)))
        .as("pull %s of %s at t = %d", pattern, entity, db.t())
        .isEqualTo(unordered(model.pull(db.t(), pattern, entity)));
  }

  private void history(Database db, long e, boolean components) {
    HistoryRequest request =
        components ? HistoryRequest.of(e).withComponents() : HistoryRequest.of(e);
    int limit = dice.pick(List.of(3, 10, 1000));
    List<Fact> facts = new ArrayList<>();
    String cursor = null;
    do {
      HistoryRequest.Page page = db.history(request.page(limit, cursor));
      page.changes().forEach(change -> facts.add(change.fact()));
      cursor = page.next();
    } while (cursor != null);
    assertThat(facts).isSortedAccordingTo(Comparator.comparingLong(Fact::t));
    same(request.toString(), db, facts, model.history(db.t(), e, components));
  }

  private void indexes(
      Database db,
      Snapshot expected,
      String what,
      Predicate<Datom> wanted,
      Index index,
      Object... components) {
    List<Fact> facts = new ArrayList<>();
    db.datoms(index, components).forEach(facts::add);
    same(what, db, facts, expected.facts().stream().filter(wanted).toList());
    if (index == Index.AVET) {
      assertThat(facts)
          .as(what)
          .isSortedAccordingTo(
              Comparator.comparing(Fact::v, Values::compare).thenComparingLong(Fact::e));
    } else if (index != Index.VAET) {
      assertThat(facts).as(what).isSortedAccordingTo(Comparator.comparingLong(Fact::e));
    }
    same(
        "history of " + what,
        db,
        db.history().datoms(index, components),
        expected.history().stream().filter(wanted).toList());
  }

  private void same(String what, Database db, Iterable<Fact> actual, List<Datom> expected) {
    List<Datom> found = new ArrayList<>();
    for (Fact fact : actual) {
      if (fact.e() >= FIRST_USER_ENTITY
          && !Ids.isTransaction(fact.e())
          && !fact.v().equals(ValueType.DATE.ident())
          && isData(fact.a().text())) {
        found.add(
            new Datom(
                fact.e(),
                model.now().attribute(fact.a().text()).first(),
                JsonShape.of(fact.v()),
                fact.t(),
                fact.added()));
      }
    }
    assertThat(found)
        .as("%s at t = %d", what, db.t())
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().filter(datom -> isData(datom.a())).toList());
  }

  /** The model keeps definitions as they were written. They show in how everything else behaves. */
  private static boolean isData(String attribute) {
    return !attribute.startsWith("db/") || attribute.equals("db/ident");
  }

  private static Object unordered(Object tree) {
    if (tree instanceof Map<?, ?> map) {
      Map<Object, Object> sorted = new TreeMap<>();
      map.forEach((key, value) -> sorted.put(key, unordered(value)));
      return sorted;
    }
    return tree instanceof List<?> list
        ? list.stream()
            .map(Examiner::unordered)
            .sorted(Comparator.comparing(Object::toString))
            .toList()
        : tree;
  }
}
