package dev.varve.tx.rules;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import dev.varve.tx.cache.CurrentValueCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Of the families that a plan changes, finds the one that has changed last, and so is likeliest to
 * spoil its rehearsal. It reads only memory.
 */
public final class BusiestFamily {
  public static final long NONE = -1;

  private final RecentChanges recent;
  private long busiest = NONE;
  private long busiestT = -1;

  private BusiestFamily(RecentChanges recent) {
    this.recent = recent;
  }

  /** Goes by the changes that a rehearsal has made of a plan. */
  static long of(List<Change> changes, RecentChanges recent) {
    BusiestFamily found = new BusiestFamily(recent);
    for (Change change : changes) {
      if (!change.newEntity()) {
        found.changes(change.e());
      }
    }
    return found.busiest;
  }

  /**
   * Goes by the operations of a plan that has been fetched for, less those that repeat a fact. A
   * function's result may repeat one only because it is out of date.
   */
  static long expected(Plan plan, @Nullable CurrentValueCache present, RecentChanges recent) {
    BusiestFamily found = new BusiestFamily(recent);
    long[] ids = ids(plan);
    for (Plan.Assert add : plan.asserts) {
      long e = ids[add.slot()];
      if (e != Ids.NONE && !add.upserts() && Ids.family(e) != found.busiest) {
        Object v = add.value() instanceof Ref target ? ids[target.slot()] : add.value();
        List<Datom> held =
            present == null || plan.read != null || !Ref.within(v).isEmpty()
                ? null
                : present.facts(e, add.attribute().id());
        if (held == null || held.stream().noneMatch(fact -> Values.compare(fact.v(), v) == 0)) {
          found.changes(e);
        }
      }
    }
    plan.retracts.forEach(gone -> found.changes(ids[gone.entity().slot()]));
    plan.retractEntities.forEach(gone -> found.changes(ids[gone.entity().slot()]));
    return found.busiest;
  }

  /** Returns the entity of each slot, as far as the plan has noted it. */
  private static long[] ids(Plan plan) {
    long[] ids = new long[plan.refs.size()];
    for (Ref ref : plan.refs) {
      ids[ref.slot()] =
          switch (ref) {
            case Ref.Id id -> id.e();
            case Ref.Lookup lookup when Ref.within(lookup.value()).isEmpty() ->
                plan.notes.holder(lookup.attribute().id(), lookup.value());
            default -> Ids.NONE;
          };
    }
    for (Plan.Assert unique : plan.uniques) {
      if (unique.plain() && unique.upserts() && ids[unique.slot()] == Ids.NONE) {
        ids[unique.slot()] = plan.notes.holder(unique.attribute().id(), unique.value());
      }
    }
    return ids;
  }

  private void changes(long e) {
    if (e != Ids.NONE && Ids.isOrdinary(e) && Ids.family(e) != busiest) {
      long t = recent.lastT(RecentChanges.hashOfFamily(Ids.family(e)));
      if (t > busiestT) {
        busiest = Ids.family(e);
        busiestT = t;
      }
    }
  }
}
