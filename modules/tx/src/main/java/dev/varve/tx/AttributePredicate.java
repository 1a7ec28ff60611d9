package dev.varve.tx;

/**
 * A check that {@code db.attr/preds} names, made on each value that is newly asserted. It is found
 * as a {@link TxFunction} is, and must be as pure and quick.
 */
public interface AttributePredicate {
  String name();

  boolean test(Object value);
}
