package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.rights.Rights;
import dev.varve.db.rights.RightsShift;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges one transaction's net changes by the rules of docs/operating/rights.md, "Writing". */
final class GuardedChanges {
  private final Db db;
  private final Db later;
  private final Rights before;
  private final Rights after;
  private final List<Change> changes;
  private final Set<Long> created = new HashSet<>();

  GuardedChanges(Db db, Db later, Rights before, List<Change> changes) {
    this.db = db;
    this.later = later;
    this.before = before;
    this.after = before.after(later);
    this.changes = changes;
    created.add(Ids.transaction(later.t()));
    changes.stream().filter(Change::newEntity).forEach(change -> created.add(change.e()));
  }

  void check() {
    if (!before.writesAll()) {
      // A composite follows its sources.
      List<Change> asked =
          changes.stream()
              .filter(change -> change.attribute().tupleAttributes().isEmpty())
              .toList();
      List<Change> added = asked.stream().filter(Change::added).toList();
      checkLinks(added);
      asked.forEach(this::checkWritable);
      checkTargets(added);
      checkPartsFollow(added);
    }
    if (before.followsRecords()) {
      checkRightsStay();
    }
  }

  private void checkWritable(Change change) {
    long e = change.e();
    boolean isWritable =
        created.contains(e)
            ? after.writes(e, change.a())
            : before.writes(e, change.a()) && isRecord(e);
    if (!isWritable) {
      throw WriteGuard.mayNotChange(change.attribute(), change.place());
    }
  }

  /** Transactions and named entities have no owner, and belong to everybody. */
  private boolean isRecord(long e) {
    return !Ids.isTransaction(e) && db.schema().ident(e) == null && later.schema().ident(e) == null;
  }

  /** An owner decides who sees a part, and takes it along when it is deleted. */
  private void checkLinks(List<Change> added) {
    Map<Long, Change> links = new LinkedHashMap<>();
    for (Change change : added) {
      if (change.attribute().component()
          && change.v() instanceof Long part
          && (!created.contains(part)
              || Ids.isTransaction(part)
              || links.put(part, change) != null)) {
        throw forbidden(
            change,
            "make a component of an existing entity, or give one two owners: create a new one, or ask an admin");
      }
    }
    Map<Long, Long> reachedFrom = new HashMap<>();
    for (Long start : links.keySet()) {
      long part = start;
      Change link;
      while ((link = links.get(part)) != null && reachedFrom.putIfAbsent(part, start) == null) {
        part = link.e();
      }
      if (link != null && start.equals(reachedFrom.get(part))) {
        throw forbidden(link, "make an entity a component of itself");
      }
    }
  }

  /** A ref stops the deletion of its target by anybody who may not retract it. */
  private void checkTargets(List<Change> added) {
    Db seen = before.filter(db);
    Set<Long> allowed = new HashSet<>(created);
    for (Change change : added) {
      for (long target : TupleRefs.targets(change.attribute(), change.v())) {
        if (allowed.add(target) && !seen.exists(target) && before.isDeletable(target)) {
          throw forbidden(
              change,
              "point " + change.attribute().ident() + " at an entity of which they see no fact");
        }
      }
    }
  }

  /** A part with a value of its own would be lost to everybody when its record moved. */
  private void checkPartsFollow(List<Change> added) {
    Map<Integer, Set<Long>> cleared = new HashMap<>();
    Set<Reads.Field> checked = new HashSet<>();
    for (Change change : added) {
      long e = change.e();
      int a = change.a();
      if (before.startsCondition(a)
          && checked.add(new Reads.Field(e, a))
          && (created.contains(e) || db.facts(e, a).isEmpty())
          && after.isHadAbove(e, a, cleared.computeIfAbsent(a, unused -> new HashSet<>()))) {
        throw forbidden(
            change,
            "give " + change.attribute().ident() + " to a component, which follows its owner's");
      }
    }
  }

  private void checkRightsStay() {
    RightsShift shift = new RightsShift(before, after, created);
    for (Change change : changes) {
      if (!created.contains(change.e())) {
        requireNone(shift.ofField(change.e(), change.a()), change);
      }
      if (change.attribute().component()) {
        requireNone(shift.ofRecord((Long) change.v()), change);
      }
    }
  }

  private void requireNone(RightsShift.Kind shift, Change change) {
    if (shift != RightsShift.Kind.NONE) {
      throw forbidden(
          change,
          (shift == RightsShift.Kind.GAIN ? "gain" : "lose")
              + " rights by changing "
              + change.attribute().ident());
    }
  }

  private static VarveException forbidden(Change change, String what) {
    return WriteGuard.forbidden(change.place(), what);
  }
}
