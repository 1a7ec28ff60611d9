package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Unfilled;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.tx.Place;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule that a composite may be unique only if every entity with one of its sources has it.
 * Uniqueness is checked among the composite's own facts, and would pass over any other entity.
 */
record Coverage(Keyword ident, Subject subject, Place place) {
  /**
   * What is surveyed.
   *
   * @param composite null if the transaction defines it, so that no entity has it
   * @param sources those that exist before the transaction
   */
  record Subject(@Nullable Integer composite, List<Integer> sources) {}

  /** An entity that lacked the composite at t, or {@link Ids#NONE}. */
  record Finding(long t, long lacking) {}

  /** Reads the attributes whole, ahead of the serial stage. */
  Finding survey(Db db, Surveys surveys) {
    NonBlockingAttempt.beforeSlowWork();
    Finding earlier = surveys.coverage.get(subject);
    // During a long search, other writes outdate any finding. So the next survey must be quick.
    long lacking =
        earlier != null && earlier.lacking() != Ids.NONE && lacks(db, earlier.lacking())
            ? earlier.lacking()
            : unfilled(db).map(Datom::e).findFirst().orElse(Ids.NONE);
    Finding found = new Finding(db.t(), lacking);
    surveys.coverage.put(subject, found);
    return found;
  }

  /**
   * Judges some changes that follow a database.
   *
   * @return false, with no verdict, if {@link Surveys#mustBeAhead} and no survey holds for it
   */
  boolean check(Db db, List<Change> changes, Surveys surveys, RecentChanges recent) {
    if (subject.composite() == null
        && changes.stream().anyMatch(one -> one.added() && subject.sources().contains(one.a()))) {
      throw refusal();
    }
    Finding found = surveys.coverage.get(subject);
    if (found == null || !stands(found, db, recent)) {
      if (surveys.mustBeAhead) {
        return false;
      }
      found = survey(db, surveys);
    }
    if (found.lacking() != Ids.NONE) {
      throw refusal();
    }
    return true;
  }

  private boolean stands(Finding found, Db db, RecentChanges recent) {
    if (found.t() == db.t()) {
      return true;
    }
    if (found.lacking() != Ids.NONE) {
      return recent.lastT(RecentChanges.hashOfFamily(Ids.family(found.lacking()))) <= found.t();
    }
    // Once a composite exists, each write of a source derives it.
    return subject.composite() != null
        || subject.sources().stream()
            .noneMatch(a -> db.history(Scan.attribute(a), found.t()).hasNext());
  }

  private Stream<Datom> unfilled(Db db) {
    return Unfilled.of(
        subject.sources().stream().map(a -> db.scan(Scan.attribute(a))).toList(),
        subject.composite() == null
            ? Collections.emptyIterator()
            : db.scan(Scan.attribute(subject.composite())));
  }

  private boolean lacks(Db db, long e) {
    return (subject.composite() == null || db.facts(e, subject.composite()).isEmpty())
        && subject.sources().stream().anyMatch(a -> !db.facts(e, a).isEmpty());
  }

  /** It quotes no fact, so that a caller from whom some are withheld may hear it too. */
  private ConflictException refusal() {
    return place.conflict(
        ConflictException.Reason.UNIQUE,
        "%s cannot be unique while older entities lack it: %srun \"varve fill %s\", and then add db/unique"
            .formatted(
                ident,
                subject.composite() == null ? "define it without db/unique, " : "",
                ident.text()),
        null,
        null);
  }
}
