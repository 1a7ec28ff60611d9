package dev.varve.tx.rules;

/** Unwinds the rules when a change of the schema needs a survey that it has not had. */
final class NotPrepared extends RuntimeException {
  NotPrepared() {
    super(null, null, false, false);
  }
}
