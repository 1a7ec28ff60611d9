package dev.varve.tx.rules;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ConstraintKind;
import dev.varve.tx.Place;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One fact to assert or retract, with the place that asked for it.
 *
 * @param newEntity whether this transaction creates {@code e}, so that nothing need be read of it
 * @param newValue whether it creates the entity that {@code v} refers to, which so cannot be held
 * @param unheld whether it is known that no other entity had this unique value
 */
record Change(
    long e,
    Attribute attribute,
    Object v,
    boolean added,
    boolean newEntity,
    boolean newValue,
    boolean unheld,
    Cause cause,
    Place place) {
  enum Cause {
    /** An operation names its attribute. */
    NAMED,
    /** Its entity is retracted. */
    ENTITY,
    /** The entity that it refers to is retracted. */
    TARGET
  }

  /** By entity and attribute. */
  static final Comparator<Change> FIELD_ORDER =
      (x, y) -> x.e != y.e ? Long.compare(x.e, y.e) : Integer.compare(x.a(), y.a());

  static Change retraction(long e, Attribute attribute, Object v, Place place) {
    return new Change(e, attribute, v, false, false, false, false, place);
  }

  Change(
      long e,
      Attribute attribute,
      Object v,
      boolean added,
      boolean newEntity,
      boolean newValue,
      boolean unheld,
      Place place) {
    this(e, attribute, v, added, newEntity, newValue, unheld, Cause.NAMED, place);
  }

  int a() {
    return attribute.id();
  }

  /** Returns the kind of constraint that it declares or drops, or null. */
  @Nullable ConstraintKind constraintKind() {
    return ConstraintKind.named(attribute.ident());
  }

  /** Returns the conflict between this change and another, at the later of their places. */
  ConflictException contradiction(Change other, String how) {
    boolean inOrder = place.operation() <= other.place.operation();
    Change earlier = inOrder ? this : other;
    Change later = inOrder ? other : this;
    return later.place.conflict(
        ConflictException.Reason.CONTRADICTION,
        later.describe() + how + ": see " + earlier.place,
        earlier.v,
        later.v);
  }

  /**
   * Every call and swap sees the state before, so two that agree on a value would each count on
   * having changed it, as two payments from one reserve do. But two retractions of entities may
   * reach one ref from its two ends.
   */
  void checkSameReader(Change other) {
    boolean twoEnds = cause != other.cause && cause != Cause.NAMED && other.cause != Cause.NAMED;
    if (place.isRead() && other.place.isRead() && !place.hasSameReader(other.place) && !twoEnds) {
      throw contradiction(
          other, " is changed by a second call or swap, which has not seen the first");
    }
  }

  String describe() {
    return attribute.ident() + " " + Coercion.describe(v);
  }
}
