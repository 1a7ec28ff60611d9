package dev.varve.tx.rules;

import static java.util.Objects.requireNonNull;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.tx.Verdicts;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.Reading;
import dev.varve.tx.rules.TxRules.Judged;
import dev.varve.tx.rules.TxRules.Outcome;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rules as a writer's serial stage runs them. Thread-safe.
 *
 * <p>A turn loads nothing and scans nothing, since it has its database only as a {@link
 * Reading#inTurn}. Nor does it wait for slow functions. A request that needs more is {@link
 * #prepare prepared} beside that stage, and then given another turn.
 */
public final class Turns {
  /** A longer request, of about 10,000 operations, takes tens of milliseconds to judge. */
  private static final int LONG_BYTES = 256 << 10;

  private static final int BYTES_PER_OPERATION = 16;

  private final TxRules rules;
  private final CurrentValueCache present;
  private final TieredDb live;

  /** Takes a writer's rules. */
  public Turns(TxRules rules) {
    this.rules = rules;
    this.present = requireNonNull(rules.present);
    this.live = present.tiered();
  }

  /**
   * Gives a request its turn in a writer's serial stage.
   *
   * @param earlier its last plan, if it has one, whether or not that still holds
   * @param rulesT the last transaction that {@link Outcome#changedRules changed the rules}
   * @return nothing if it has to be {@link #prepare prepared} first
   * @throws KeyIsSaved before any other refusal
   */
  public Optional<Outcome> take(
      Db db,
      EncodedRequest request,
      @Nullable Plan earlier,
      long rulesT,
      Stamp stamp,
      RecentChanges recent) {
    Answers answers = earlier == null ? new Answers() : earlier.answers;
    int operations = request.body().length / BYTES_PER_OPERATION;
    Reading reading = Reading.inTurn(db, live, answers, operations);
    if (earlier != null && earlier.isPrepared && earlier.checksSlowly() && isInVain(earlier, db)) {
      reading.bePatient();
    }
    try {
      Plan plan = planInTurn(reading, request, earlier, rulesT, stamp.author().viewer());
      // Long work is done here only if doing it beside has not been enough.
      if (!plan.isPrepared && isLong(request) && !TxRules.stands(plan, reading, recent)) {
        return Optional.empty();
      }
      plan.surveys.mustBeAhead = true;
      return rules.apply(db, reading, plan, stamp, recent);
    } catch (RuntimeException e) {
      if (reading.hasGivenUp()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * As {@link #take}, for a request that is refused unless its key is saved. Returns false if that
   * has to be looked up first.
   */
  public boolean isUnsaved(Db db, @Nullable String key) {
    Reading reading = Reading.inTurn(db, live, new Answers(), 0);
    try {
      requireUnsaved(reading.db(), key);
    } catch (VarveException e) {
      if (!reading.hasGivenUp()) {
        throw e;
      }
    }
    return !reading.hasGivenUp();
  }

  private void requireUnsaved(Db db, @Nullable String key) {
    long saved = key == null ? Ids.NONE : rules.savedAs(db, key);
    if (saved != Ids.NONE) {
      throw new KeyIsSaved(Ids.t(saved));
    }
  }

  private Plan planInTurn(
      Reading reading,
      EncodedRequest encoded,
      @Nullable Plan earlier,
      long rulesT,
      @Nullable Viewer viewer) {
    Db db = reading.db();
    // Or it would wait here while another reads a new policy.
    if (viewer != null && NonBlockingAttempt.attempt(() -> rules.policies.isInForce(db)) == null) {
      throw reading.giveUp();
    }
    if (earlier != null && earlier.verdict == null && earlier.holdsAt(reading, rulesT)) {
      return earlier;
    }
    requireUnsaved(db, encoded.key());
    if (earlier != null && earlier.verdict != null) {
      throw earlier.verdict;
    }
    boolean isPrepared = earlier != null && earlier.isPrepared;
    if ((isLong(encoded) && !isPrepared) || (earlier != null && earlier.callsSlowly)) {
      throw reading.giveUp();
    }
    TxRequest request = encoded.decode();
    Plan plan = rules.blank(db, request, encoded.digest(), viewer, earlier);
    keepChecked(earlier, plan, rulesT);
    plan.isPrepared = isPrepared;
    return rules.parse(db, reading, plan, request);
  }

  /**
   * Tells whether preparing it again might never help, so that predicates whose verdicts are stale
   * run in its turn: it can have no draft, or nothing has committed since that was made.
   */
  private static boolean isInVain(Plan prepared, Db db) {
    Draft draft = prepared.draft;
    return draft == null || (draft.read != null && draft.read.t() == db.t());
  }

  private static boolean isLong(EncodedRequest request) {
    return request.body().length > LONG_BYTES;
  }

  private static void keepChecked(@Nullable Plan earlier, Plan plan, long rulesT) {
    plan.checked = earlier != null && earlier.hasRulesOf(rulesT) ? earlier.checked : null;
  }

  /**
   * Does beside the serial stage all that a request's {@link #take turn} would not, so that its
   * next can succeed. It could follow this database, so a refusal stands, and that turn throws it.
   *
   * @param db has every transaction before the turn that it missed
   * @param stamp as in that turn
   */
  public Plan prepare(
      Db db,
      EncodedRequest encoded,
      @Nullable Plan earlier,
      long rulesT,
      Stamp stamp,
      RecentChanges recent,
      Answers.Room room) {
    if (earlier != null) {
      earlier.answers.allow(room);
    }
    Plan plan = earlier;
    if (plan == null || !plan.holdsAt(beside(db, plan), rulesT)) {
      TxRequest request = encoded.decode();
      plan = rules.blank(db, request, encoded.digest(), stamp.author().viewer(), earlier);
      plan.answers.allow(room);
      keepChecked(earlier, plan, rulesT);
      try {
        plan = rules.parse(db, beside(db, plan), plan, request);
      } catch (VarveException e) {
        if (!Verdicts.isVerdict(e)) {
          throw e;
        }
        plan.holdsOnlyAtBasis = true;
        plan = plan.refused(request, e);
      }
    }
    if (!judgeBeside(db, plan, stamp, recent)) {
      // It needs a survey.
      try {
        rules.rehearse(db, plan, recent, stamp.author(), false);
      } catch (VarveException e) {
        if (!Verdicts.isVerdict(e)) {
          throw e;
        }
      }
      judgeBeside(db, plan, stamp, recent);
    }
    if (plan.key != null) {
      // Its turn asks this without the plan's notes, if it is refused or planned again.
      long unused = rules.savedAs(beside(db, plan).db(), plan.key);
    }
    beside(present.latest(), plan).catchUp();
    Reading latest = beside(present.latest(), plan);
    // These move its footprints on, so that its turn has only the last moments to look through.
    var unused = plan.holdsAt(latest, rulesT) && TxRules.stands(plan, latest, recent);
    plan.isPrepared = true;
    return plan;
  }

  /** Leaves a plan with its draft or its verdict, if it can. Returns false if it lacks a survey. */
  private boolean judgeBeside(Db db, Plan plan, Stamp stamp, RecentChanges recent) {
    plan.verdict = null;
    plan.draft = null;
    plan.surveys.mustBeAhead = true;
    plan.notes.advance(db.t(), recent);
    Reading reading = beside(db, plan);
    Reads reads = rules.reads(db, reading, plan);
    try {
      Judged judged = rules.judge(reads, plan, stamp);
      if (judged == null) {
        return false;
      }
      if (!judged.changesRules()) {
        TxRules.draft(reads, plan, judged.resolver(), judged.changes(), true);
      }
    } catch (KeyIsSaved ignored) {
      // Its turn finds that too.
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e) && !reading.hasGivenUp()) {
        throw e;
      }
      // What the summary gave may be from a later database, unless it has not changed since.
      boolean isOfOneState = recent.lastT(plan.notes.hashes()) <= db.t();
      plan.verdict = Verdicts.isVerdict(e) && (isOfOneState || TxRules.isOverrun(e)) ? e : null;
    }
    return true;
  }

  private Reading beside(Db db, Plan plan) {
    return Reading.beside(db, live, plan.answers);
  }
}
