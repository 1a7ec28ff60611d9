package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Change;
import dev.varve.api.Database;
import dev.varve.api.Entity;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Holds every kind of read of a value to the list of facts that it should show. */
final class ExpectedReads {
  private static final Keyword ID = Keyword.of("db/id");

  private final Database db;
  private final List<Fact> log;
  private final List<Fact> held;

  ExpectedReads(Database db, List<Fact> shown) {
    this.db = db;
    log = only(shown, fact -> fact.t() <= db.t());
    held = PolicyModel.holding(log);
  }

  /** Leaves out the facts of the schema and of transactions. */
  static List<Fact> ordinary(Iterable<Fact> facts) {
    return only(facts, fact -> Ids.isOrdinary(fact.e()) && !fact.a().text().startsWith("db"));
  }

  void scans(long sinceT) {
    for (Index index : Index.values()) {
      Predicate<Fact> has = fact -> index != Index.VAET || fact.v() instanceof Long;
      same(index, ordinary(db.datoms(index)), only(held, has));
      same(index + " history", ordinary(db.history().datoms(index)), only(log, has));
      same(
          index + " since",
          ordinary(db.since(sinceT).datoms(index)),
          only(held, has.and(fact -> fact.t() > sinceT)));
    }
    same(
        "range",
        db.indexRange("claim/tags", "b", null),
        facts("claim/tags").filter(fact -> !fact.v().equals("a")).toList());
  }

  void queries() {
    query(
        "?e ?v :where [?e :note/body ?v]",
        facts("note/body").map(fact -> List.of(fact.e(), fact.v())));
    entities("[?e :claim/tags \"a\"]", facts("claim/tags").filter(fact -> fact.v().equals("a")));
    entities(
        "[?e :claim/tags ?v] [(> ?v \"a\")]",
        facts("claim/tags").filter(fact -> !fact.v().equals("a")));
    entities(
        "[(fulltext $ :note/body \"hail\") [[?e]]]",
        facts("note/body").filter(fact -> fact.v().equals("hail")));
    entities(
        "(or [?e :claim/medical] [?e :claim/link])",
        Stream.concat(facts("claim/medical"), facts("claim/link")));
    for (String lacks : List.of("(not [?e :claim/tags])", "[(missing? $ ?e :claim/tags)]")) {
      entities(
          "[?e :claim/number] " + lacks,
          facts("claim/number").filter(fact -> values(fact.e(), "claim/tags").isEmpty()));
    }
    entities(
        "[?e :claim/notes ?n] [?n :note/body]",
        facts("claim/notes").filter(ref -> !values((Long) ref.v(), "note/body").isEmpty()));
    query(
        "?e (count ?v) :where [?e :claim/tags ?v]",
        facts("claim/tags")
            .map(fact -> List.of(fact.e(), (long) values(fact.e(), "claim/tags").size())));
    query(
        "?e ?v :where [?e :claim/number] [(get-else $ ?e :note/body \"\") ?v]",
        facts("claim/number")
            .map(fact ->
                List.of(fact.e(), values(fact.e(), "note/body").stream().findAny().orElse(""))));
    query(
        "(pull ?e [*]) :where [?e :claim/number]",
        facts("claim/number").map(fact -> List.of(whole(fact.e(), Set.of()))));
  }

  void pulls(List<Long> entities) {
    assertThat(db.pullMany("[*]", entities))
        .isEqualTo(entities.stream().map(this::pulled).toList());
    for (long e : entities) {
      assertThat(db.pull("[*]", e)).isEqualTo(pulled(e));
      Entity entity = db.entity(e);
      assertThat(entity == null).isEqualTo(pulled(e) == null);
      if (entity != null) {
        same(
            "attributes",
            entity.attributes(),
            only(held, fact -> fact.e() == e).stream().map(Fact::a).distinct().toList());
        same("body", Stream.ofNullable(entity.get("note/body")).toList(), values(e, "note/body"));
        assertThat(db.pull("[:db/id :note/body (:claim/tags :limit 1) :claim/_link]", e))
            .isEqualTo(selected(e));
      }
    }
  }

  void lookup(Object number) {
    Long holder =
        facts("claim/number")
            .filter(fact -> fact.v().equals(number))
            .map(Fact::e)
            .findAny()
            .orElse(null);
    assertThat(db.pull("[:db/id]", List.of("claim/number", number)))
        .isEqualTo(holder == null ? null : Map.of(ID, holder));
  }

  void changes(long e, long fromT) {
    HistoryRequest own = HistoryRequest.of(e);
    same("history of " + e, paged(own), only(log, fact -> fact.e() == e));
    List<Fact> rows = new ArrayList<>();
    Set<List<Object>> before = Set.of();
    for (long t = 1; t <= db.t(); t++) {
      Set<List<Object>> after = contents(e, t);
      rows.addAll(difference(before, after, t));
      before = after;
    }
    same("whole history of " + e, paged(own.withComponents()), rows);
    same(
        "diff of " + e + " from " + fromT,
        db.diff(e, db.asOf(fromT)).stream()
            .map(Change::fact)
            .map(fact -> new Fact(fact.e(), fact.a(), fact.v(), 0, fact.added()))
            .toList(),
        difference(contents(e, fromT), before, 0));
  }

  private List<Fact> paged(HistoryRequest request) {
    List<Fact> rows = new ArrayList<>();
    String cursor = null;
    do {
      HistoryRequest.Page page = db.history(request.page(7, cursor));
      page.changes().forEach(change -> rows.add(change.fact()));
      cursor = page.next();
    } while (cursor != null);
    return rows;
  }

  /** Returns what an entity and its components held at some t. */
  private Set<List<Object>> contents(long e, long t) {
    List<Fact> then = PolicyModel.holding(only(log, fact -> fact.t() <= t));
    Set<List<Object>> found = new HashSet<>();
    List<Long> members = new ArrayList<>(List.of(e));
    while (!members.isEmpty()) {
      long member = members.removeLast();
      for (Fact fact : then) {
        if (fact.e() == member
            && found.add(List.of(member, fact.a(), fact.v()))
            && db.schema().asOf(t).attribute(fact.a()).component()) {
          members.add((Long) fact.v());
        }
      }
    }
    return found;
  }

  private static List<Fact> difference(Set<List<Object>> before, Set<List<Object>> after, long t) {
    return Stream.concat(before.stream(), after.stream())
        .filter(row -> before.contains(row) != after.contains(row))
        .map(row ->
            new Fact((Long) row.get(0), (Keyword) row.get(1), row.get(2), t, after.contains(row)))
        .toList();
  }

  private @Nullable Map<Keyword, Object> pulled(long e) {
    return held.stream().anyMatch(fact -> fact.e() == e) ? whole(e, Set.of()) : null;
  }

  private Map<Keyword, Object> whole(long e, Set<Long> above) {
    Map<Keyword, Object> row = new HashMap<>(Map.of(ID, e));
    Set<Long> inside = new HashSet<>(above);
    if (inside.add(e)) {
      for (Keyword a :
          only(held, fact -> fact.e() == e).stream().map(Fact::a).distinct().toList()) {
        var attribute = db.schema().attribute(a);
        List<Object> values =
            values(e, a.text()).stream()
                .map(v ->
                    attribute.component()
                        ? whole((Long) v, inside)
                        : attribute.isRef() ? Map.of(ID, v) : v)
                .toList();
        row.put(a, attribute.many() ? values : values.getFirst());
      }
    }
    return row;
  }

  private Map<Keyword, Object> selected(long e) {
    Map<Keyword, Object> row = new HashMap<>(Map.of(ID, e));
    values(e, "note/body").forEach(body -> row.put(Keyword.of("note/body"), body));
    row.put(Keyword.of("claim/tags"), values(e, "claim/tags").stream().limit(1).toList());
    row.put(
        Keyword.of("claim/_link"),
        facts("claim/link")
            .filter(ref -> ref.v().equals(e))
            .map(Fact::e)
            .sorted()
            .map(from -> Map.of(ID, from))
            .toList());
    row.values().removeIf(List.of()::equals);
    if (db.schema().attribute(Keyword.of("claim/link")).component()) {
      row.computeIfPresent(Keyword.of("claim/_link"), (_, all) -> ((List<?>) all).getFirst());
    }
    return row;
  }

  private void entities(String clauses, Stream<Fact> expected) {
    query("?e :where " + clauses, expected.map(fact -> List.of(fact.e())));
  }

  private void query(String text, Stream<?> expected) {
    List<?> rows = expected.distinct().toList();
    Query query = Query.of("[:find " + text + "]");
    same(text, db.query(query), rows);
    same(text, db.stream(query), rows);
  }

  private Stream<Fact> facts(String a) {
    return held.stream().filter(fact -> fact.a().text().equals(a));
  }

  private List<Object> values(long e, String a) {
    return facts(a).filter(fact -> fact.e() == e).map(Fact::v).sorted().toList();
  }

  private static List<Fact> only(Iterable<Fact> facts, Predicate<Fact> test) {
    return StreamSupport.stream(facts.spliterator(), false).filter(test).toList();
  }

  static void same(Object read, Iterable<?> actual, List<?> expected) {
    List<Object> rows = new ArrayList<>();
    actual.forEach(rows::add);
    if (rows.size() != expected.size() || !new HashSet<>(rows).equals(new HashSet<>(expected))) {
      assertThat(rows).as("%s", read).containsExactlyInAnyOrderElementsOf(expected);
    }
  }
}
