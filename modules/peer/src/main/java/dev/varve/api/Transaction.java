package dev.varve.api;

import java.util.List;
import java.util.UUID;

/**
 * A committed transaction. Its facts include those about the transaction itself.
 *
 * @param database the identity of the database that it was read from
 */
public record Transaction(long t, Provenance provenance, List<Fact> facts, UUID database) {
  /** Returns what to keep in order to go on after this transaction. */
  public Bookmark bookmark() {
    return new Bookmark(database, t);
  }
}
