package dev.varve.tx;

import dev.varve.db.Db;

/**
 * A check that {@code db.entity/preds} names and {@code db/ensure} asks for. It is found as a
 * {@link TxFunction} is, and must be as pure and quick.
 */
public interface EntityPredicate {
  String name();

  /** Tells whether an entity is acceptable in the database as the transaction would leave it. */
  boolean test(Db after, long entity);
}
