package dev.varve.tx.rules;

/** Says that a request needs long work before it can be judged, for which others must not wait. */
public final class NotPrepared extends RuntimeException {
  public NotPrepared() {
    super(null, null, false, false);
  }
}
