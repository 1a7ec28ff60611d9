package dev.varve.cli.backup;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.Iterator;
import java.util.Optional;

/** Finds unique values with two holders, which release 0.7.0 could save for similar URIs. */
final class SharedValues {
  private SharedValues() {}

  /** Quotes no value, since one may be withheld. */
  static Optional<String> find(Db db, Attribute unique) {
    String first = null;
    long count = 0;
    Datom before = null;
    for (Iterator<Datom> facts = db.scan(Scan.range(unique.id(), null, null)); facts.hasNext(); ) {
      Datom fact = facts.next();
      if (before != null && Values.compare(before.v(), fact.v()) == 0 && count++ == 0) {
        first = before.e() + " and " + fact.e();
      }
      before = fact;
    }
    return first == null
        ? Optional.empty()
        : Optional.of(
            "%s is unique, but entities %s have the same value. Retract such repeats, %,d in all"
                .formatted(unique.ident(), first, count));
  }
}
