package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.tx.cache.CurrentValueCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out what has to be fetched for a plan: what it will read, less what is known already. */
final class Needs {
  private static final int MOST_SEARCHED = 4;

  private final Plan plan;
  private final Reads reads;
  private final @Nullable CurrentValueCache present;
  private final List<Scan> scans = new ArrayList<>(0);

  /** The first few families that the plan is known to change. */
  private final List<Long> changed = new ArrayList<>(MOST_SEARCHED);

  Needs(Db db, Plan plan, @Nullable CurrentValueCache present) {
    this.plan = plan;
    this.reads = new Reads(db, null, plan, present, IdRanges.ALL);
    this.present = present;
  }

  /**
   * Tells whether there is nothing to fetch. It stops early, since new values are dear to check.
   */
  boolean isEmpty() {
    namedEntities();
    if (scans.isEmpty()) {
      newValues();
    }
    return scans.isEmpty() && second().isEmpty();
  }

  /** Returns the unique values, and the entities that are given by id. */
  List<Scan> first() {
    namedEntities();
    newValues();
    return scans;
  }

  private void namedEntities() {
    List<Ref.Lookup> unknown = new ArrayList<>(0);
    for (Ref ref : plan.refs) {
      if (ref instanceof Ref.Lookup lookup && Ref.within(lookup.value()).isEmpty()) {
        long e = reads.recall(lookup.attribute().id(), lookup.value(), true);
        if (e == CurrentValueCache.UNKNOWN) {
          unknown.add(lookup);
        }
        named(ref, e);
      } else if (ref instanceof Ref.Id id
          && (Ids.member(id.e()) != 0 || plan.subjects.get(id.slot()))) {
        entity(id.e(), Scan.ANY);
        named(ref, id.e());
      }
    }
    boolean ownerFirst = false;
    for (Ref.Lookup lookup : unknown) {
      if (!isComponent(lookup)) {
        int before = scans.size();
        heldValue(lookup.attribute().id(), lookup.value());
        ownerFirst |= plan.mayPostpone && plan.subjects.get(lookup.slot()) && scans.size() > before;
      }
    }
    for (Ref.Lookup lookup : unknown) {
      if (ownerFirst && isComponent(lookup)) {
        plan.postponed.set(lookup.slot());
      } else if (isComponent(lookup)) {
        heldValue(lookup.attribute().id(), lookup.value());
      }
    }
  }

  private boolean isComponent(Ref.Lookup lookup) {
    return present != null && present.hasNamedComponents(lookup.attribute().id());
  }

  private void newValues() {
    for (Plan.Assert unique : plan.uniques) {
      if (unique.plain()) {
        newValue(unique.attribute().id(), unique.value());
      }
    }
    if (plan.key != null) {
      newValue(BuiltIns.TX_KEY, plan.key);
    }
  }

  /** Returns the entities. What is not found may be in flight, and is passed over. */
  List<Scan> second() {
    reads.sweep(plan);
    long[] ids = new long[plan.refs.size()];
    for (Ref ref : plan.refs) {
      ids[ref.slot()] =
          switch (ref) {
            case Ref.Id id -> id.e();
            case Ref.Lookup lookup when plan.postponed.get(lookup.slot()) -> Ids.NONE;
            case Ref.Lookup lookup when Ref.within(lookup.value()).isEmpty() -> {
              long e = reads.holder(lookup.attribute().id(), lookup.value());
              // One that is only referred to now has a hint, and is loaded if it is named again.
              entity(plan.subjects.get(ref.slot()) ? e : Ids.NONE, Scan.ANY);
              yield e;
            }
            default -> Ids.NONE;
          };
    }
    for (Plan.Assert unique : plan.uniques) {
      if (unique.plain() && unique.upserts() && ids[unique.slot()] == Ids.NONE) {
        ids[unique.slot()] = reads.holder(unique.attribute().id(), unique.value());
      }
    }
    for (Plan.Assert add : plan.asserts) {
      boolean addsNew =
          add.attribute().many()
              && add.value() instanceof Ref.Temp temp
              && ids[temp.slot()] == Ids.NONE;
      entity(ids[add.slot()], addsNew ? Scan.ANY : add.attribute().id());
    }
    plan.retracts.forEach(gone -> entity(ids[gone.entity().slot()], gone.attribute().id()));
    plan.retractEntities.forEach(gone -> whole(ids[gone.entity().slot()]));
    plan.unchanged.forEach(check -> whole(ids[check.entity().slot()]));
    plan.ensures.forEach(ensure -> whole(ids[ensure.entity().slot()]));
    return scans;
  }

  private void named(Ref ref, long e) {
    if (CurrentValueCache.isKeepable(e)
        && plan.subjects.get(ref.slot())
        && changed.size() < MOST_SEARCHED
        && !changed.contains(Ids.family(e))) {
      changed.add(Ids.family(e));
    }
  }

  /** A component is mostly changed together with its owner, and outlives the hint of its key. */
  private void heldValue(int a, Object v) {
    for (long family : changed) {
      if (reads.recallIn(family, a, v) != CurrentValueCache.UNKNOWN) {
        return;
      }
    }
    long suspect = present == null ? Ids.NONE : present.suspect(a, v);
    if (suspect != Ids.NONE) {
      scans.add(Scan.entity(suspect, Scan.ANY));
    } else if (!reads.isBeingIndexed(a)) {
      scans.add(Scan.value(a, v));
    }
  }

  private void newValue(int a, Object v) {
    if (reads.recall(a, v, false) == CurrentValueCache.UNKNOWN && !reads.isBeingIndexed(a)) {
      scans.add(Scan.value(a, v));
    }
  }

  private void entity(long e, int a) {
    if (CurrentValueCache.isKeepable(e) && (present == null || !present.knows(e, a))) {
      scans.add(Scan.entity(e, a));
    }
  }

  /** These operations read the database itself. */
  private void whole(long e) {
    if (CurrentValueCache.isKeepable(e)) {
      scans.add(Scan.entity(e, Scan.ANY));
    }
  }
}
