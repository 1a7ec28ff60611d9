package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.tx.Place;
import dev.varve.tx.Slices;
import dev.varve.tx.UniqueValue;
import dev.varve.tx.cache.InterimIndex;
import dev.varve.tx.reads.NotedDb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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

  /** More values might outgrow an {@link InterimIndex}, and each write would then read them all. */
  private static final int MOST_UNINDEXED = 1_000_000;

  /** So many may be read on a network thread. */
  private static final int FEW = 1000;

  /** Two facts that cannot both hold. */
  record Clash(Datom one, Datom other) {}

  private record Held(long e, UniqueValue value) {}

  /** Reads the whole attribute, ahead of the serial stage. */
  void survey(Reads reads, Surveys surveys, List<Change> changes) {
    Db db = reads.db;
    long values = db.estimate(Scan.attribute(attribute.id()));
    if (values > FEW) {
      NonBlockingAttempt.beforeSlowWork();
    }
    if (kind == Kind.UNIQUE && reads.isBeingIndexed(attribute.id()) && values > MOST_UNINDEXED) {
      throw stillBeingIndexed();
    }
    requireIndexIfLarge(reads, surveys);
    Set<Held> retracted = new HashSet<>();
    Set<UniqueValue> sought = new HashSet<>();
    for (Change change : changes) {
      if (!change.added() && change.a() == attribute.id()) {
        retracted.add(new Held(change.e(), new UniqueValue(change.a(), change.v())));
      } else if (change.a() == attribute.id() && lacksIndex(reads)) {
        sought.add(new UniqueValue(change.a(), change.v()));
      }
    }
    Set<Long> holders = new LinkedHashSet<>();
    List<Datom> passedOver = new ArrayList<>();
    long[] seen = {0};
    Predicate<Datom> isPassedOver =
        fact -> {
          seen[0]++;
          boolean goes =
              !retracted.isEmpty()
                  && retracted.contains(new Held(fact.e(), new UniqueValue(fact.a(), fact.v())));
          if (goes) {
            passedOver.add(fact);
          } else if (!sought.isEmpty() && sought.contains(new UniqueValue(fact.a(), fact.v()))) {
            holders.add(fact.e());
          }
          return goes;
        };
    Clash clash = firstClash(db, everything(), isPassedOver);
    surveys.findings.put(
        subject(), new Surveys.Finding(db.t(), clash, passedOver, seen[0], sought, holders));
    if (lacksIndex(reads)) {
      reads.prepareInterimIndex(attribute.id());
    }
  }

  /**
   * Checks the database after a frame. Unless an {@link InterimIndex} serves, it reads the whole
   * attribute if there was no survey, or what that found has been mended.
   *
   * @return false instead, with no verdict, if {@link Surveys#mustBeAhead}
   */
  boolean check(Reads before, Frame frame, Surveys surveys) {
    Surveys.Finding found = surveys.findings.get(subject());
    if (surveys.mustBeAhead
        && lacksIndex(before)
        && !surveys.needsIndex.containsKey(attribute.id())) {
      return false;
    }
    requireIndexIfLarge(before, surveys);
    if (surveys.mustBeAhead && found == null) {
      return false;
    }
    Db after = before.db.with(frame);
    Clash known = found == null ? null : found.clash();
    if (known != null && kind == Kind.UNIQUE && !lacksIndex(before)) {
      check(after, Scan.value(attribute.id(), known.one().v()));
    } else if (known != null && holds(after, known.one()) && holds(after, known.other())) {
      throw conflict(known);
    }
    Set<Long> suspects = lacksIndex(before) ? suspects(before, frame) : null;
    if (suspects != null) {
      checkAmong(after, suspects);
      return true;
    }
    if (found != null
        && known == null
        && found.passedOver().stream().noneMatch(fact -> holds(after, fact))) {
      if (lacksIndex(before)
          && surveys.mustBeAhead
          && found.values() > InterimIndex.ALWAYS_ALLOWED) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "the writer has no memory left to keep "
                + attribute.ident()
                + " unique until it is indexed: try again in a minute, or add db/index first");
      }
      if (!lacksIndex(before)) {
        checkSince(after, found.t());
        return true;
      }
      suspects = suspectsSince(after, found);
      if (suspects != null) {
        checkAmong(after, suspects);
        return true;
      }
    }
    if (surveys.mustBeAhead) {
      return false;
    }
    check(after, everything());
    return true;
  }

  private void requireIndexIfLarge(Reads reads, Surveys surveys) {
    int a = attribute.id();
    long most = reads.mostInterimValues();
    if (lacksIndex(reads)
        && surveys.needsIndex.computeIfAbsent(a, unused -> hasMore(reads.db, most))) {
      throw attribute.indexed()
          ? stillBeingIndexed()
          : new VarveException(
              ErrorCode.TOO_LARGE,
              "%s has over %s values, too many to become unique without an index: add db/index in an earlier transaction"
                  .formatted(attribute.ident(), most));
    }
  }

  private boolean hasMore(Db db, long values) {
    Iterator<Datom> facts = db.scan(Scan.attribute(attribute.id()));
    for (long seen = 0; seen < values && facts.hasNext(); seen++) {
      facts.next();
    }
    return facts.hasNext();
  }

  private VarveException stillBeingIndexed() {
    return new VarveException(
        ErrorCode.OVERLOADED,
        "the index of " + attribute.ident() + " is still being built: add db/unique once it is");
  }

  private boolean lacksIndex(Reads reads) {
    return kind == Kind.UNIQUE && (!attribute.indexed() || reads.isBeingIndexed(attribute.id()));
  }

  /** Returns all who may share a value after a frame, or null if that is not known. */
  private @Nullable Set<Long> suspects(Reads before, Frame frame) {
    int a = attribute.id();
    InterimIndex index = before.interimIndex(a);
    List<Long> contenders = index == null ? null : index.contenders();
    if (contenders == null) {
      return null;
    }
    Set<Long> suspects = new LinkedHashSet<>(contenders);
    Set<UniqueValue> asserted = new HashSet<>();
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (at.a() == a && at.added()) {
        asserted.add(new UniqueValue(a, at.value()));
        suspects.add(at.e());
      }
    }
    Set<Long> holders = before.candidates(a, asserted);
    if (holders == null) {
      return null;
    }
    suspects.addAll(holders);
    return suspects;
  }

  private void checkAmong(Db after, Set<Long> entities) {
    Map<UniqueValue, Datom> met = new HashMap<>();
    for (long e : entities) {
      after.scan(Scan.entity(e, attribute.id())).forEachRemaining(fact -> meet(fact, met));
    }
  }

  private void meet(Datom fact, Map<UniqueValue, Datom> met) {
    Datom earlier = met.put(new UniqueValue(fact.a(), fact.v()), fact);
    if (earlier != null) {
      throw conflict(new Clash(earlier, fact));
    }
  }

  private Surveys.Subject subject() {
    return new Surveys.Subject(attribute.id(), kind);
  }

  private static boolean holds(Db db, Datom fact) {
    return !NotedDb.among(db, fact.e(), fact.a(), List.of(fact.v())).isEmpty();
  }

  /** Checks a database in which the constraint is known to have held at t. */
  private void checkSince(Db after, long t) {
    int a = attribute.id();
    List<Scan> changed = new ArrayList<>();
    after
        .history(Scan.attribute(a), t)
        .forEachRemaining(fact -> {
          if (fact.added()) {
            changed.add(kind == Kind.SINGLE ? Scan.entity(fact.e(), a) : Scan.value(a, fact.v()));
          }
        });
    for (List<Scan> slice : Slices.of(changed)) {
      // One fetch at a time would never catch up with a busy attribute.
      after.prefetch(slice);
      slice.forEach(scan -> check(after, scan));
    }
  }

  /** As {@link #suspects}, from a survey that found no clash. */
  private @Nullable Set<Long> suspectsSince(Db after, Surveys.Finding found) {
    Set<Long> suspects = new LinkedHashSet<>(found.holders());
    Iterator<Datom> since = after.history(Scan.attribute(attribute.id()), found.t());
    while (since.hasNext()) {
      Datom fact = since.next();
      if (fact.added()) {
        if (!found.sought().contains(new UniqueValue(fact.a(), fact.v()))) {
          return null;
        }
        suspects.add(fact.e());
      }
    }
    return suspects;
  }

  /** Returns the order in which facts that clash are neighbours. */
  private Scan everything() {
    return kind == Kind.SINGLE
        ? Scan.attribute(attribute.id())
        : Scan.range(attribute.id(), null, null);
  }

  private void check(Db db, Scan scan) {
    Clash clash = firstClash(db, scan, unused -> false);
    if (clash != null) {
      throw conflict(clash);
    }
  }

  private @Nullable Clash firstClash(Db db, Scan scan, Predicate<Datom> isPassedOver) {
    Datom previous = null;
    for (Iterator<Datom> facts = db.scan(scan); facts.hasNext(); ) {
      Datom fact = facts.next();
      if (isPassedOver.test(fact)) {
        continue;
      }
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
