package dev.varve.tx;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import java.util.Comparator;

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
    Place place) {
  /** By entity and attribute. */
  static final Comparator<Change> FIELD_ORDER =
      (x, y) -> x.e != y.e ? Long.compare(x.e, y.e) : Integer.compare(x.a(), y.a());

  static Change retraction(long e, Attribute attribute, Object v, Place place) {
    return new Change(e, attribute, v, false, false, false, false, place);
  }

  int a() {
    return attribute.id();
  }

  String describe() {
    return attribute.ident() + " " + Coercion.describe(v);
  }
}
