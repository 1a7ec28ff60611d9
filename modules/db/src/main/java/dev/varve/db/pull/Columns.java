package dev.varve.db.pull;

import dev.varve.db.Db;
import dev.varve.db.history.Datoms;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a few attributes of a great many entities, in rising order, by one scan of each. */
final class Columns {
  /**
   * So many referrers have themselves been streamed, by default. A peer that reads through a relay
   * is not made to start scanning for fewer.
   */
  private static final int LEAST_ENTITIES = 1 << 15;

  /** Passing over this many datoms of a scan costs about as much as looking one up. */
  private static final int DATOMS_PER_LOOKUP = 8;

  private final List<Iterator<Datom>> scans;
  private final @Nullable Datom[] heads;

  private Columns(List<Iterator<Datom>> scans) {
    this.scans = scans;
    this.heads = scans.stream().map(Datoms::poll).toArray(Datom[]::new);
  }

  /** Opens what a plan reads of some entities, or returns null if that does not pay. */
  static @Nullable Columns of(Db db, @Nullable PullPlan plan, List<Object> entities) {
    if (plan == null || !plan.isFlat || entities.size() < LEAST_ENTITIES) {
      return null;
    }
    List<Scan> scans = new ArrayList<>();
    for (int a : plan.selected) {
      scans.add(Scan.attribute(a).entities((Long) entities.getFirst(), (Long) entities.getLast()));
    }
    long datoms = scans.stream().mapToLong(db::estimate).sum();
    return datoms > (long) DATOMS_PER_LOOKUP * entities.size() * scans.size()
        ? null
        : new Columns(scans.stream().map(db::scan).toList());
  }

  /** Returns the facts, by attribute, of an entity that is above the last one asked for. */
  List<Datom> facts(long e) {
    List<Datom> facts = new ArrayList<>(heads.length);
    for (int i = 0; i < heads.length; i++) {
      Datom head = heads[i];
      for (; head != null && head.e() <= e; head = Datoms.poll(scans.get(i))) {
        if (head.e() == e) {
          facts.add(head);
        }
      }
      heads[i] = head;
    }
    return facts;
  }
}
