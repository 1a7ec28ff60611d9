package dev.varve.oracle.reference;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every state that the database has been in. Not thread-safe. */
public final class ReferenceDb {
  private final List<Snapshot> snapshots = new ArrayList<>(List.of(new Snapshot(0, List.of())));

  public Snapshot now() {
    return snapshots.getLast();
  }

  public Snapshot asOf(long t) {
    return snapshots.get(Math.toIntExact(t));
  }

  public Outcome transact(List<?> data) {
    return transact(data, Map.of());
  }

  /**
   * Commits a transaction, or refuses it.
   *
   * @param suggested the ids that another database gave the tempids. One is taken only for a new
   *     entity, and only if it is unused, so the two replies are equal just when both are right
   */
  public Outcome transact(List<?> data, Map<String, Long> suggested) {
    Outcome outcome = new Transaction(now()).run(data, suggested);
    if (outcome instanceof Outcome.Committed committed) {
      snapshots.add(
          new Snapshot(
              committed.t(),
              Stream.concat(now().history().stream(), committed.datoms().stream()).toList()));
    }
    return outcome;
  }

  /** Pulls with wildcards, names, reverse names and maps. Lists are in no particular order. */
  public @Nullable Map<String, Object> pull(long t, List<?> pattern, Object entity) {
    Snapshot db = asOf(t);
    Pull pull = new Pull(db, now());
    Long e =
        entity instanceof List<?> lookup
            ? pull.lookup((String) lookup.get(0), lookup.get(1))
            : db.resolve(entity);
    return e == null || db.about(e).isEmpty() ? null : pull.entity(pattern, e, Set.of());
  }

  /**
   * Lists the changes to an entity up to t, oldest first. With its components, a transaction's
   * changes are what the whole has after it and not before, or before and not after.
   */
  public List<Datom> history(long t, long e, boolean components) {
    if (!components) {
      return asOf(t).history().stream().filter(datom -> datom.e() == e).toList();
    }
    List<Datom> rows = new ArrayList<>();
    Set<Fact> before = Set.of();
    for (long at = 1; at <= t; at++) {
      Set<Fact> after = whole(at, e);
      addMissing(before, after, at, false, rows);
      addMissing(after, before, at, true, rows);
      before = after;
    }
    return rows;
  }

  /** Lists the last change to each fact that an entity's whole has at only one of two ts. */
  public List<Datom> diff(long e, long fromT, long toT) {
    Set<Fact> earlier = whole(fromT, e);
    Set<Fact> later = whole(toT, e);
    Map<Fact, Datom> last = new LinkedHashMap<>();
    for (Datom row : history(toT, e, true)) {
      if (earlier.contains(Fact.of(row)) != later.contains(Fact.of(row))) {
        last.put(Fact.of(row), row);
      }
    }
    return List.copyOf(last.values());
  }

  private Set<Fact> whole(long t, long e) {
    Set<Long> tree = asOf(t).tree(e);
    Set<Fact> facts = new LinkedHashSet<>();
    for (Datom datom : asOf(t).facts()) {
      if (tree.contains(datom.e())) {
        facts.add(Fact.of(datom));
      }
    }
    return facts;
  }

  private static void addMissing(
      Set<Fact> facts, Set<Fact> from, long t, boolean added, List<Datom> rows) {
    facts.stream()
        .filter(fact -> !from.contains(fact))
        .forEach(fact -> rows.add(new Datom(fact.e(), fact.a(), fact.v(), t, added)));
  }

  private record Fact(long e, String a, Object v) {
    static Fact of(Datom datom) {
      return new Fact(datom.e(), datom.a(), datom.v());
    }
  }
}
