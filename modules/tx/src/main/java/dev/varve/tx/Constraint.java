package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A rule that a schema change puts on an attribute's existing data.
 *
 * <p>Reading a whole attribute can take long, so a rehearsal does that, and the serial stage looks
 * only at what has been asserted since.
 *
 * @param attribute as it was before the change
 */
record Constraint(Attribute attribute, Kind kind, Place place) {
  enum Kind {
    SINGLE,
    UNIQUE
  }

  boolean holdsIn(Db db) {
    return firstClash(db, everything()) == null;
  }

  void check(Db after) {
    check(after, everything());
  }

  /** Checks a database in which the constraint is known to have held at t. */
  void checkSince(Db after, long t) {
    int a = attribute.id();
    if (kind == Kind.UNIQUE && !attribute.indexed()) {
      check(after); // Without an index, finding one value costs as much as reading them all.
      return;
    }
    after
        .history(Scan.attribute(a), t)
        .forEachRemaining(fact -> {
          if (fact.added()) {
            check(after, kind == Kind.SINGLE ? Scan.entity(fact.e(), a) : Scan.value(a, fact.v()));
          }
        });
  }

  /** Returns the order in which facts that clash are neighbours. */
  private Scan everything() {
    return kind == Kind.SINGLE
        ? Scan.attribute(attribute.id())
        : Scan.range(attribute.id(), null, null);
  }

  private void check(Db db, Scan scan) {
    ConflictException clash = firstClash(db, scan);
    if (clash != null) {
      throw clash;
    }
  }

  private @Nullable ConflictException firstClash(Db db, Scan scan) {
    Datom previous = null;
    for (Iterator<Datom> facts = db.scan(scan); facts.hasNext(); ) {
      Datom fact = facts.next();
      if (previous != null && kind == Kind.SINGLE && previous.e() == fact.e()) {
        return place.conflict(
            ConflictException.Reason.CONTRADICTION,
            "%s cannot become single-valued: entity %s has both %s and %s"
                .formatted(
                    attribute.ident(),
                    fact.e(),
                    Coercion.describe(previous.v()),
                    Coercion.describe(fact.v())),
            previous.v(),
            fact.v());
      }
      if (previous != null && kind == Kind.UNIQUE && Values.compare(previous.v(), fact.v()) == 0) {
        return place.conflict(
            ConflictException.Reason.UNIQUE,
            "%s cannot become unique: entities %s and %s both have %s"
                .formatted(attribute.ident(), previous.e(), fact.e(), Coercion.describe(fact.v())),
            fact.v(),
            previous.e());
      }
      previous = fact;
    }
    return null;
  }
}
