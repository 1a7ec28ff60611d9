package dev.varve.oracle.reference;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
   * Lists the changes to an entity up to t, oldest first. A component is whatever a ref has led to
   * whose attribute is a component's at t, or was when the ref came or went.
   */
  public List<Datom> history(long t, long e, boolean components) {
    Snapshot db = asOf(t);
    Set<Long> tree =
        Snapshot.reach(
            e,
            db.history(),
            datom ->
                components
                    && (db.definition(datom).component()
                        || asOf(datom.t()).definition(datom).component()));
    return db.history().stream().filter(datom -> tree.contains(datom.e())).toList();
  }

  /** Lists the last datom about each fact of an entity's tree that holds at only one of two ts. */
  public List<Datom> diff(long e, long fromT, long toT) {
    Set<Long> tree = new HashSet<>(asOf(fromT).tree(e));
    tree.addAll(asOf(toT).tree(e));
    Map<List<Object>, Datom> last = new LinkedHashMap<>();
    for (Datom datom : asOf(toT).history()) {
      if (datom.t() > fromT
          && tree.contains(datom.e())
          && holds(fromT, datom) != holds(toT, datom)) {
        Object v =
            asOf(toT).definition(datom).type().equals("bigdec")
                ? new BigDecimal((String) datom.v()).stripTrailingZeros()
                : datom.v();
        last.put(List.of(datom.e(), datom.a(), v), datom);
      }
    }
    return List.copyOf(last.values());
  }

  private boolean holds(long t, Datom datom) {
    return asOf(t).values(datom.e(), datom.a()).stream()
        .anyMatch(v -> asOf(t).definition(datom).same(v, datom.v()));
  }
}
