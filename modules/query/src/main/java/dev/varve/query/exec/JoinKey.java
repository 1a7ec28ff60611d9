package dev.varve.query.exec;

import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import dev.varve.runtime.Unit;

/** The part of a datom by which the rows that match it are found. */
enum JoinKey {
  ENTITY,
  VALUE,
  TRANSACTION,
  /** The rows know nothing of the datom but its attribute. */
  NONE;

  Object of(Datom datom) {
    return switch (this) {
      case ENTITY -> datom.e();
      case VALUE -> datom.v();
      case TRANSACTION -> Ids.transaction(datom.t());
      case NONE -> Unit.UNIT;
    };
  }

  /** Returns a key in a form for hash tables. Families are spread over a table's low bits. */
  static Object hashed(Object key) {
    return key instanceof Long id ? (Object) (id ^ Ids.family(id)) : Values.key(key);
  }
}
