package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.Place;
import dev.varve.tx.UniqueValue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A rule that a schema change puts on an attribute's existing data.
 *
 * @param attribute as it was before the change
 */
record Constraint(Attribute attribute, Kind kind, Place place) {
  enum Kind {
    SINGLE,
    UNIQUE
  }

  /** Until its index is built, each write of a unique attribute reads all its values. */
  private static final int MOST_UNINDEXED = 1_000_000;

  /** Two facts that cannot both hold. */
  record Clash(Datom one, Datom other) {}

  /** Reads the whole attribute, ahead of the serial stage. */
  void survey(Reads reads, Surveys surveys) {
    Db db = reads.db;
    if (kind == Kind.UNIQUE
        && reads.isBeingIndexed(attribute.id())
        && db.estimate(Scan.attribute(attribute.id())) > MOST_UNINDEXED) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "the index of " + attribute.ident() + " is still being built: add db/unique once it is");
    }
    surveys.findings.put(subject(), new Surveys.Finding(db.t(), firstClash(db, everything())));
  }

  /** Reads the whole attribute only if there was no survey, or what that found has been mended. */
  void check(Reads before, Db after, Surveys surveys) {
    Surveys.Finding found = surveys.findings.get(subject());
    Clash known = found == null ? null : found.clash();
    boolean indexed = attribute.indexed() && !before.isBeingIndexed(attribute.id());
    if (found != null && known == null) {
      if (kind == Kind.UNIQUE && !indexed) {
        sweepSince(after, found.t());
      } else {
        checkSince(after, found.t());
      }
      return;
    }
    if (known != null && kind == Kind.UNIQUE && indexed) {
      check(after, Scan.value(attribute.id(), known.one().v()));
    } else if (known != null && holds(after, known.one()) && holds(after, known.other())) {
      throw conflict(known);
    }
    check(after, everything());
  }

  private Surveys.Subject subject() {
    return new Surveys.Subject(attribute.id(), kind);
  }

  private static boolean holds(Db db, Datom fact) {
    return db.facts(fact.e(), fact.a()).stream()
        .anyMatch(held -> Values.compare(held.v(), fact.v()) == 0);
  }

  /** Checks a database in which the constraint is known to have held at t. */
  private void checkSince(Db after, long t) {
    int a = attribute.id();
    after
        .history(Scan.attribute(a), t)
        .forEachRemaining(fact -> {
          if (fact.added()) {
            check(after, kind == Kind.SINGLE ? Scan.entity(fact.e(), a) : Scan.value(a, fact.v()));
          }
        });
  }

  /** As {@link #checkSince}, in one pass: with no index, finding one value costs as much. */
  private void sweepSince(Db after, long t) {
    int a = attribute.id();
    Set<UniqueValue> asserted = new HashSet<>();
    after
        .history(Scan.attribute(a), t)
        .forEachRemaining(fact -> asserted.add(new UniqueValue(a, fact.v())));
    if (asserted.isEmpty()) {
      return;
    }
    Map<UniqueValue, Datom> met = new HashMap<>();
    after
        .scan(Scan.attribute(a))
        .forEachRemaining(fact -> {
          UniqueValue value = new UniqueValue(a, fact.v());
          Datom earlier = asserted.contains(value) ? met.put(value, fact) : null;
          if (earlier != null) {
            throw conflict(new Clash(earlier, fact));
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
    Clash clash = firstClash(db, scan);
    if (clash != null) {
      throw conflict(clash);
    }
  }

  private @Nullable Clash firstClash(Db db, Scan scan) {
    Datom previous = null;
    for (Iterator<Datom> facts = db.scan(scan); facts.hasNext(); ) {
      Datom fact = facts.next();
      if (previous != null
          && (kind == Kind.SINGLE
              ? previous.e() == fact.e()
              : Values.compare(previous.v(), fact.v()) == 0)) {
        return new Clash(previous, fact);
      }
      previous = fact;
    }
    return null;
  }

  private ConflictException conflict(Clash clash) {
    Datom one = clash.one();
    Datom other = clash.other();
    return switch (kind) {
      case SINGLE ->
          place.conflict(
              ConflictException.Reason.CONTRADICTION,
              "%s cannot become single-valued: entity %s has both %s and %s"
                  .formatted(
                      attribute.ident(),
                      one.e(),
                      Coercion.describe(one.v()),
                      Coercion.describe(other.v())),
              one.v(),
              other.v());
      case UNIQUE ->
          place.conflict(
              ConflictException.Reason.UNIQUE,
              "%s cannot become unique: entities %s and %s both have %s"
                  .formatted(attribute.ident(), one.e(), other.e(), Coercion.describe(other.v())),
              other.v(),
              one.e());
    };
  }
}
