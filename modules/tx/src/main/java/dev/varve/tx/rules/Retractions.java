package dev.varve.tx.rules;

import static java.util.Objects.requireNonNull;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import dev.varve.tx.Slices;
import dev.varve.tx.functions.FunctionRunner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Expands the retractions of whole attributes and entities into facts. A short request can reach
 * more than fits in memory, so it counts as it goes.
 */
final class Retractions {
  private final Db db;
  private final Reads reads;
  private final List<Change> asked;
  private final Map<Reads.Field, List<Datom>> fields = new HashMap<>();
  private final Limits.Tally ofFields = new Limits.Tally();
  private Map<Long, Place> doomed = Map.of();

  /** Takes the list that it adds to. */
  Retractions(Reads reads, List<Change> asked) {
    this.db = reads.db;
    this.reads = reads;
    this.asked = asked;
  }

  /** Retracts every value of an entity's attribute. */
  void field(long e, Attribute attribute, Place place) {
    fields
        .computeIfAbsent(
            new Reads.Field(e, attribute.id()),
            unused -> {
              List<Datom> held = reads.facts(e, attribute.id());
              held.forEach(fact -> ofFields.add(fact.v()));
              return held;
            })
        .forEach(fact -> retract(fact, Change.Cause.NAMED, place));
  }

  /** Returns what a field holds, if it is retracted whole. */
  @Nullable List<Datom> ofField(long e, int a) {
    return fields.isEmpty() ? null : fields.get(new Reads.Field(e, a));
  }

  /** Retracts entities that exist, with their components and every ref to any of them. */
  void entities(Plan plan, Resolver resolver, FunctionRunner minder) {
    Set<KeyedRows.Link> cut = plan.rows == null ? Set.of() : plan.rows.cut(resolver);
    doomed = withComponents(plan.retractEntities, resolver, cut);
    Limits.Tally ofRefs = new Limits.Tally();
    new TupleRefs(reads, doomed.keySet(), plan.surveys, minder)
        .forEach((fact, target) -> {
          ofRefs.add(fact.v());
          retract(fact, Change.Cause.TARGET, requireNonNull(doomed.get(target)));
        });
    List<Scan> refs = doomed.keySet().stream().map(e -> Scan.refsTo(e, Scan.ANY)).toList();
    doomed.forEach(
        (e, place) -> db.facts(e).forEach(fact -> retract(fact, Change.Cause.ENTITY, place)));
    for (List<Scan> slice : Slices.of(refs)) {
      // Starts its fetches together. The scans below wait for them.
      db.prefetch(slice);
      for (Scan scan : slice) {
        db.scan(scan)
            .forEachRemaining(fact -> {
              ofRefs.add(fact.v());
              retract(fact, Change.Cause.TARGET, requireNonNull(doomed.get((Long) fact.v())));
            });
      }
    }
  }

  /**
   * Refuses a new fact of an entity that goes, or a new ref to it, which would outlive it. The
   * transaction's own facts may say what it deleted.
   */
  void checkNothingIsLeft(List<Change> net) {
    if (doomed.isEmpty()) {
      return;
    }
    for (Change change : net) {
      if (change.added()
          && change.attribute().tupleAttributes().isEmpty()
          && !Ids.isTransaction(change.e())) {
        checkStays(change.e(), change, " is asserted of");
        for (long target : TupleRefs.targets(change.attribute(), change.v())) {
          checkStays(target, change, " refers to");
        }
      }
    }
  }

  private void checkStays(long e, Change change, String how) {
    Place deletion = doomed.get(e);
    if (deletion != null) {
      throw change.contradiction(
          Change.retraction(change.e(), change.attribute(), change.v(), deletion),
          how + " entity " + e + ", which this transaction retracts");
    }
  }

  /** Returns each entity that goes, with the operation that takes it: a call, if any does. */
  private Map<Long, Place> withComponents(
      List<Plan.RetractEntity> named, Resolver resolver, Set<KeyedRows.Link> cut) {
    Map<Long, Place> going = new LinkedHashMap<>();
    Limits.Tally tally = new Limits.Tally();
    for (Plan.RetractEntity retract :
        named.stream().sorted(Comparator.comparing(one -> !one.place().isRead())).toList()) {
      Place place = retract.place();
      List<Long> reached = new ArrayList<>(List.of(resolver.id(retract.entity())));
      while (!reached.isEmpty()) {
        long e = reached.removeLast();
        if (Ids.isTransaction(e)) {
          throw place.invalid("entity " + e + " is a transaction, which cannot be retracted");
        }
        Place earlier = going.putIfAbsent(e, place);
        if (earlier == null) {
          reads.reached(going.size());
          for (Datom fact : db.facts(e)) {
            tally.add(fact.v());
            if (db.schema().attributeOf(fact.a()).component()
                && !cut.contains(KeyedRows.Link.of(fact))) {
              reached.add((Long) fact.v());
            }
          }
        } else if (place.isRead() && !earlier.hasSameReader(place)) {
          for (Datom fact : db.facts(e)) {
            change(fact, Change.Cause.ENTITY, earlier)
                .checkSameReader(change(fact, Change.Cause.ENTITY, place));
          }
        }
      }
    }
    return going;
  }

  private void retract(Datom fact, Change.Cause cause, Place place) {
    reads.retracting(fact.v());
    asked.add(change(fact, cause, place));
    // A component's link is reached from both of its ends, so it may be here twice.
    Limits.check("the number of facts to change", asked.size() / 2, Limits.FACTS);
  }

  private Change change(Datom fact, Change.Cause cause, Place place) {
    if (cause != Change.Cause.NAMED) {
      reads.guard.checkReached(fact, place);
    }
    Attribute attribute = db.schema().attributeOf(fact.a());
    return new Change(fact.e(), attribute, fact.v(), false, false, false, false, cause, place);
  }
}
