package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.db.rights.Withheld;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.tx.Author;
import dev.varve.tx.Place;
import dev.varve.tx.Verdicts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds one transaction to its sender's rights. Without a policy it allows everything.
 *
 * <p>A refusal quotes facts, and even a write that changes nothing tells what was there. So all
 * that a transaction mentions must be readable, before any rule compares it with the database. What
 * it would change must then be writable, and must leave its sender's rights as they were.
 */
final class WriteGuard {
  /** The database that the transaction follows, as a {@link Rights#strict strict view}. */
  final Db seen;

  /** The same, where hidden facts read as absent. */
  final Db filtered;

  private final Db db;
  private final PolicyCache policies;
  private final @Nullable Rights rights;

  /** Whether it may replace a withheld value. That tests a guess at it, so it must be on record. */
  private final boolean mayCorrect;

  private final Map<Reads.Field, Boolean> holdsWithheld = new HashMap<>();
  private boolean holdsHidden;

  WriteGuard(Db db, @Nullable Rights rights, PolicyCache policies, boolean isSpeculative) {
    this.policies = policies;
    this.db = db;
    this.rights = rights;
    this.seen = rights == null ? db : rights.strict(db);
    this.filtered = rights == null ? db : rights.filter(db);
    this.mayCorrect = rights != null && rights.viewer().admin() && !isSpeculative;
  }

  /** Tells whether its verdict rests on facts that a {@link Draft} does not watch. */
  boolean readsRecords() {
    return rights != null && (!rights.writesAll() || rights.mayGainWithheld());
  }

  /** Returns the database after the transaction, as a strict view. */
  Db seenAfter(Frame frame) {
    Db after = db.with(frame);
    return rights == null ? after : rights.after(after).strict(after);
  }

  /**
   * Tells whether the holder of a unique value, if it has one, is hidden. That of a key never is,
   * since writes keep their order by keys, and reusing one names its transaction anyway.
   */
  boolean hidesHolder(int a, Object v, long holder) {
    return rights != null
        && holder != Ids.NONE
        && a != BuiltIns.TX_KEY
        && (!rights.reads(holder, a)
            || (rights.mayWithhold(holder) && filtered.lookup(a, v) != holder));
  }

  void requireVisibleHolder(Attribute attribute, Object v, long holder, Place place) {
    if (hidesHolder(attribute.id(), v, holder)) {
      throw mayNotChange(attribute, place);
    }
  }

  /** Refuses attributes that the sender sees nowhere, before any of their values is looked up. */
  void checkAttributes(Plan plan) {
    for (int i = 0; rights != null && i < plan.asserts.size(); i++) {
      Plan.Assert add = plan.asserts.get(i);
      if (!rights.readsAny(add.attribute().id())) {
        throw mayNotChange(add.attribute(), add.place());
      }
    }
  }

  /**
   * Checks the fields that a plan names.
   *
   * @param existing gives an entity's id, or {@link Ids#NONE} if it is new
   */
  void checkFields(Plan plan, ToLongFunction<Ref> existing) {
    if (rights == null) {
      return;
    }
    for (Plan.Expect swap : plan.expects) {
      checkField(existing.applyAsLong(swap.entity()), swap.attribute(), swap.place(), false);
    }
    for (Plan.Assert add : plan.asserts) {
      long e = existing.applyAsLong(add.entity());
      if (add.attribute().many()
          && add.value() instanceof Ref.Temp target
          && existing.applyAsLong(target) == Ids.NONE) {
        // A new entity is no guess at a withheld value, and replaces none.
        checkReadable(e, add.attribute(), add.place());
      } else {
        checkField(e, add.attribute(), add.place(), mayCorrect);
      }
    }
    for (Plan.Retract drop : plan.retracts) {
      checkField(existing.applyAsLong(drop.entity()), drop.attribute(), drop.place(), mayCorrect);
    }
  }

  private void checkReadable(long e, Attribute attribute, Place place) {
    if (e != Ids.NONE && !Objects.requireNonNull(rights).reads(e, attribute.id())) {
      throw mayNotChange(attribute, place);
    }
  }

  private void checkField(long e, Attribute attribute, Place place, boolean mayBeWithheld) {
    Rights own = Objects.requireNonNull(rights);
    checkReadable(e, attribute, place);
    if (own.mayWithhold(e)
        && holdsWithheld.computeIfAbsent(
            new Reads.Field(e, attribute.id()),
            field -> db.facts(e, field.a()).stream().anyMatch(own::withholds))) {
      if (!mayBeWithheld) {
        throw forbidden(place, "change " + attribute.ident() + " while it has a withheld value");
      }
      holdsHidden = true;
    }
    for (int source : attribute.tupleAttributes()) {
      checkField(e, db.schema().attributeOf(source), place, false);
    }
  }

  Withheld withheld() {
    return policies.withheld(db);
  }

  /** Naming a withheld value tests a guess at it. */
  void checkGuess(Place place) {
    if (rights != null && !mayCorrect) {
      throw forbidden(place, "try out the release of a value");
    }
  }

  boolean shows(Datom datom) {
    return rights == null || rights.shows(datom);
  }

  boolean reads(long e, int a) {
    return rights == null || rights.reads(e, a);
  }

  boolean mayWithhold(long e) {
    return rights != null && rights.mayWithhold(e);
  }

  /** Refuses to watch an entity that is wholly hidden, or bisection would date its changes. */
  void checkWatched(long e, Place place) {
    Scan own = Scan.entity(e, Scan.ANY);
    if (rights != null
        && !filtered.exists(e)
        && !filtered.history(own, -1).hasNext()
        && db.history(own, -1).hasNext()) {
      throw forbidden(place, "see the entity that db/unchangedSince is asked of");
    }
  }

  VarveException hiddenChange(long sinceT, Place place) {
    return forbidden(place, "see what has changed after t = " + sinceT + ": read it again");
  }

  /** Checks a fact that the retraction of an entity has reached. */
  void checkReached(Datom fact, Place place) {
    if (!shows(fact)) {
      if (!mayCorrect) {
        throw forbidden(place, "retract all of this entity");
      }
      holdsHidden = true;
    }
  }

  /** Notes composites, which may be made of values that the sender does not see. */
  void derived(List<Change> composites) {
    for (int i = 0; rights != null && i < composites.size(); i++) {
      Change change = composites.get(i);
      holdsHidden |=
          !change.newEntity()
              && (rights.mayWithhold(change.e(), change.a())
                  || !rights.reads(change.e(), change.a()));
    }
  }

  /** Returns a refusal as its sender may hear it. */
  VarveException censored(VarveException refusal) {
    return holdsHidden && Verdicts.isVerdict(refusal) && refusal.code() != ErrorCode.FORBIDDEN
        ? forbidden(Place.DATA, "see why this was refused, since it involves hidden values")
        : refusal;
  }

  /** Judges the net changes, by the sender's rights before and after them. */
  void checkChanges(List<Change> changes, Supplier<Frame> frame) {
    if (rights != null && readsRecords()) {
      new GuardedChanges(db, db.with(frame.get()), rights, changes).check();
    }
  }

  /** Judges changes to the schema, before its own rules read the facts that they bear on. */
  void checkSchema(List<Change> changes) {
    for (int i = 0; rights != null && i < changes.size(); i++) {
      Change change = changes.get(i);
      if (!rights.writes(change.e(), change.a())) {
        throw mayNotChange(change.attribute(), change.place());
      }
    }
    if (rights != null) {
      // Its author may be an admin where its viewer is not, as in a speculation.
      SchemaRights.check(db, changes, new Author(rights.viewer().name(), rights.viewer().admin()));
    }
  }

  /** A new constraint is tested against every value, and its refusal quotes some. */
  void checkConstraint(Attribute attribute) {
    if (rights != null
        && rights.withholdsAny(attribute.id())
        && !rights.readsAllWithheld(attribute.id())) {
      if (!mayCorrect) {
        throw forbidden(Place.DATA, "try a constraint on " + attribute.ident());
      }
      holdsHidden = true;
    }
  }

  static VarveException mayNotChange(Attribute attribute, Place place) {
    return forbidden(place, "make this change to " + attribute.ident());
  }

  /** It names nobody, since another caller's copy of the request may be told the same. */
  static VarveException forbidden(Place place, String what) {
    return place.locate(
        new VarveException(ErrorCode.FORBIDDEN, "the policy does not let this caller " + what));
  }
}
