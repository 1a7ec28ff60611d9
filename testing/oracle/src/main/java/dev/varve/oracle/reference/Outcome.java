package dev.varve.oracle.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** What became of a transaction. */
public sealed interface Outcome {
  record Committed(long t, Map<String, Long> tempids, List<Datom> datoms) implements Outcome {}

  /**
   * Nothing was saved.
   *
   * @param causes {@code invalid} or reasons for a conflict, of which a database may name any one
   */
  record Refused(Set<String> causes) implements Outcome {}
}
