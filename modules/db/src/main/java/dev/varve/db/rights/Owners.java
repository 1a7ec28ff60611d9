package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Field;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Finds the owners of entities in one database value. Thread-safe. */
final class Owners {
  private static final int LINK_BYTES = 160;
  private static final int FEW_REFS = 256;

  private final Db db;
  private final List<Attribute> components;

  Owners(Db db, List<Attribute> components) {
    this.db = db;
    this.components = components;
  }

  /** Returns what {@link #of} reads first. */
  List<Scan> scans(long e) {
    return wasMadeAsPart(e) ? List.of(Scan.refsTo(e, Scan.ANY)) : byAttribute(e);
  }

  /** Returns the refs by which others hold an entity, or failing that the last that did. */
  List<Datom> of(long e, Allowance memory) {
    Map<Field, Datom> last = new LinkedHashMap<>();
    // Both ways find the same. One read is quicker, unless many refer to the entity in other ways.
    Scan all = Scan.refsTo(e, Scan.ANY);
    boolean areFew =
        wasMadeAsPart(e) && db instanceof Snapshot whole && whole.isShort(all, FEW_REFS);
    for (Scan scan : areFew ? List.of(all) : byAttribute(e)) {
      db.history(scan, -1)
          .forEachRemaining(ref -> {
            if (ref.e() != e && db.schema().attributeOf(ref.a()).component()) {
              int before = last.size();
              last.merge(new Field(ref.e(), ref.a()), ref, (x, y) -> x.t() > y.t() ? x : y);
              memory.take(last.size() > before ? LINK_BYTES : 0);
            }
          });
    }
    long best = last.values().stream().mapToLong(Owners::rank).max().orElse(0);
    return last.values().stream().filter(link -> rank(link) == best).toList();
  }

  /**
   * Tells whether any entity above one passes a test.
   *
   * @param tried those that need not be tested or climbed from, which this adds to
   */
  boolean anyAbove(long e, Set<Long> tried, LongPredicate test) {
    try (Allowance memory = allowance()) {
      for (Deque<Long> next = new ArrayDeque<>(List.of(e)); !next.isEmpty(); ) {
        for (Datom link : of(next.remove(), memory)) {
          if (tried.add(link.e())) {
            if (test.test(link.e())) {
              return true;
            }
            next.add(link.e());
          }
        }
      }
      return false;
    }
  }

  /** Opens the memory for one climb, which is part of a read and not counted as another. */
  Allowance allowance() {
    Allowance memory = db.allowance();
    memory.markLong();
    return memory;
  }

  private List<Scan> byAttribute(long e) {
    return components.stream().map(link -> Scan.refsTo(e, link.id())).toList();
  }

  private static boolean wasMadeAsPart(long e) {
    return Ids.isOrdinary(e) && Ids.member(e) > 0;
  }

  private static long rank(Datom link) {
    return link.added() ? Long.MAX_VALUE : link.t();
  }
}
