package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.seal.Graces.Grace;
import dev.varve.seal.KeyStore.Row;
import dev.varve.seal.KeyStore.Settings;
import dev.varve.seal.Standing.Action;
import dev.varve.seal.Standing.State;
import dev.varve.seal.Standing.Step;
import dev.varve.seal.Standing.Steps;
import dev.varve.seal.StepFacts.Written;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds and erasures. Thread-safe.
 *
 * <p>The key store decides each step under a lock on the subject's row, and the call returns once
 * the step is a fact in Varve too. A call that is {@code FORBIDDEN} or {@code INVALID} has taken no
 * step. After any other failure the step may have been taken: call again, which takes none twice.
 */
public final class Erasures {
  /** A sweep holds the steps of so many subjects at a time. */
  private static final int BATCH = 500;

  private static final String WITH_STEPS =
      "SELECT subject FROM varve_seal.keys WHERE subject >= ? AND steps <> '{}' ORDER BY 1 LIMIT "
          + BATCH;

  private record Request(Action action, String reference, String user) {
    // A step that Varve refused could never be recorded.
    Request {
      if (!Stream.of(Seal.required(reference, "reference"), Seal.required(user, "user"))
          .allMatch(name -> name.matches("[^\\p{Cc}\\p{Cs}]{1,200}"))) {
        throw VarveException.invalid("a reference or a user is 1 to 200 printable characters");
      }
    }

    Step of(UUID subject, Instant at) {
      return new Step(subject, at, action, reference, user);
    }
  }

  /**
   * What Varve says to a call.
   *
   * @param refusal why it would not save the step, or null
   */
  private record InVarve(Written steps, Collection<Grace> graces, @Nullable String refusal) {}

  private final Seal seal;
  private final KeyStore store;

  Erasures(Seal seal) {
    this.seal = seal;
    this.store = seal.store;
  }

  /**
   * Sets up the key store, or changes how long an erased key stays before a sweep destroys it. A
   * longer grace also holds for the erasures that are under way, and a shorter one does not.
   */
  public void init(Duration grace) {
    if (Seal.required(grace, "grace").isNegative()) {
      throw VarveException.invalid("the grace cannot be negative");
    }
    StepFacts facts = StepFacts.newest(seal.varve);
    store.call(KeyStore.SLOW_MS, sql -> sql.transact(tx -> store.create(tx, grace)));
    settleGraces(facts, store.upgraded(), grace);
    seal.inventory.complete();
  }

  /** Forbids erasing a subject until this matter's hold is lifted. An erased one is refused. */
  public Standing hold(UUID subject, String matter, String user) {
    return settle(subject, new Request(Action.HOLD, matter, user));
  }

  /** Ends one matter's hold. A matter for which the subject was never held is invalid. */
  public Standing lift(UUID subject, String matter, String user) {
    return settle(subject, new Request(Action.LIFT, matter, user));
  }

  /** Disables a subject's key, unless it is held. A sweep destroys it after the grace. */
  public Standing erase(UUID subject, String request, String user) {
    return settle(subject, new Request(Action.ERASE, request, user));
  }

  /**
   * Takes back one request to erase, unless the key is destroyed. The key is enabled once none
   * stands. A request that was never made is invalid.
   */
  public Standing cancel(UUID subject, String request, String user) {
    return settle(subject, new Request(Action.CANCEL, request, user));
  }

  public Standing status(UUID subject) {
    return settle(subject, null);
  }

  /**
   * Gives each store what only the other has, and destroys the keys whose grace is over. Run it
   * daily, and after restoring either store.
   *
   * @return how many keys have left the key store's files
   */
  public int sweep() {
    StepFacts facts = StepFacts.newest(seal.varve);
    Graces graces = settleGraces(facts, store.upgraded(), null);
    List<VarveException> refusals = new ArrayList<>();
    Iterator<UUID> inVarve = facts.subjects().iterator();
    while (inVarve.hasNext()) {
      Set<UUID> batch = new HashSet<>();
      while (inVarve.hasNext() && batch.size() < BATCH) {
        batch.add(inVarve.next());
      }
      sweep(batch, graces, refusals);
    }
    List<UUID> batch = List.of(new UUID(0, 0));
    do {
      UUID from = batch.getLast();
      batch =
          store.call(
              KeyStore.SLOW_MS,
              sql -> sql.rows(WITH_STEPS, row -> row.getObject(1, UUID.class), from));
      sweep(batch, graces, refusals);
    } while (batch.size() == BATCH);
    seal.inventory.sweep();
    int destroyed = store.call(KeyStore.SLOW_MS, Scrubber::scrub);
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    return destroyed;
  }

  /** A step that Varve refuses holds up nobody else's erasure. */
  private void sweep(Collection<UUID> subjects, Graces graces, List<VarveException> refusals) {
    KeyStore.Rows rows = store.fetch(subjects);
    Written inVarve =
        new StepFacts(seal.varve.db()).steps(subjects).check(rows.settings().secret());
    for (UUID subject : subjects) {
      Row row = rows.of(subject);
      Steps steps = inVarve.with(row);
      try {
        if (steps.isDue(graces, rows.settings().now())) {
          settle(subject, new Request(Action.DESTROY, "sweep", "sweep"));
        } else if (!steps.oldestFirst().equals(row.steps()) || !inVarve.lacks(steps).isEmpty()) {
          settle(subject, null);
        }
      } catch (VarveException e) {
        if (!StepFacts.isRefusal(e.getCause() instanceof VarveException cause ? cause : e)) {
          throw e;
        }
        if (refusals.isEmpty()) {
          String message = "the sweep went on without " + subject + ": " + e.getMessage();
          refusals.add(new VarveException(e.code(), message, e));
        }
      }
    }
  }

  /** Either store may have been restored, so a request is judged by the steps of both. */
  private Standing settle(UUID subject, @Nullable Request request) {
    List<UUID> subjects = List.of(Seal.required(subject, "subject"));
    StepFacts facts = StepFacts.newest(seal.varve);
    Settings settings = store.call(KeyStore.QUICK_MS, store::settings);
    Secret secret = settings.secret();
    Map<Grace, Boolean> graces = facts.graces(secret);
    if (request != null
        && request.action == Action.ERASE
        && !graces.keySet().containsAll(settings.graces().oldestFirst())) {
      settleGraces(facts, store.upgraded(), null);
    }
    String refusal =
        request == null
            ? null
            : facts.refusal(StepFacts.request(secret, request.of(subject, settings.now())));
    InVarve inVarve = new InVarve(facts.steps(subjects).check(secret), graces.keySet(), refusal);
    Steps steps;
    try {
      steps =
          seal.inventory.whenWhole(
              (sql, unknown) -> sql.transact(tx -> decide(tx, unknown, subject, inVarve, request)));
    } finally {
      seal.keys.forget(subject);
    }
    inVarve.steps.lacks(steps).forEach(step -> write(StepFacts.request(secret, step, steps)));
    return steps.standing();
  }

  private Steps decide(
      Sql sql, Inventory.Unknown unknown, UUID subject, InVarve inVarve, @Nullable Request request)
      throws SQLException {
    if (inVarve.steps.bySubject().containsKey(subject)) {
      sql.run("INSERT INTO varve_seal.keys (subject) VALUES (?) ON CONFLICT DO NOTHING", subject);
    }
    List<Row> locked = store.lock(sql, subject);
    Settings settings = store.settings(sql);
    if (locked.isEmpty()) {
      unknown.requireNew(settings, subject);
      throw VarveException.invalid("the key store has no subject " + subject);
    }
    Steps steps = inVarve.steps.with(locked.getFirst());
    if (request != null) {
      List<Step> earlier = steps.oldestFirst();
      Instant last = earlier.isEmpty() ? Instant.EPOCH : earlier.getLast().at();
      Step step = request.of(subject, KeyStore.after(last, settings.now()));
      boolean isNeeded = steps.needs(step, settings.graces().with(inVarve.graces), settings.now());
      if (isNeeded || request.action != Action.DESTROY) {
        if (inVarve.refusal != null) {
          throw VarveException.invalid(
              "the step was not taken, since Varve could not record it: " + inVarve.refusal);
        }
        steps = steps.then(isNeeded ? step : step.repeated());
      }
    }
    State state = steps.standing().state();
    String update = "UPDATE varve_seal.keys SET state = ?, steps = ? WHERE subject = ?";
    sql.run(update, state.name(), steps.stored(), subject);
    if (state == State.DESTROYED) {
      sql.run("UPDATE varve_seal.keys SET wrapped = NULL WHERE subject = ?", subject);
      sql.run("DELETE FROM varve_seal.hashes WHERE subject = ?", subject);
    }
    return steps;
  }

  /** Gives both stores every grace, and a new one if there is one. */
  private Graces settleGraces(StepFacts facts, Settings known, @Nullable Duration next) {
    Map<Grace, Boolean> inVarve = facts.graces(known.secret());
    Sql.Work<Sql, Graces> merge =
        tx -> {
          tx.run("SELECT FROM varve_seal.store FOR UPDATE");
          Settings settings = store.settings(tx);
          Graces both = settings.graces().with(inVarve.keySet());
          Graces all = next == null ? both : both.changedTo(next.toSeconds(), settings.now());
          String update = "UPDATE varve_seal.store SET graces = ?, grace_seconds = ?";
          tx.run(update, all.text(), all.single());
          return all;
        };
    Graces graces = store.call(KeyStore.QUICK_MS, sql -> sql.transact(merge));
    for (Grace grace : graces.oldestFirst()) {
      TxRequest request = StepFacts.request(known.secret(), grace);
      // During a dated import nobody can be erased, and the first erasure after it comes here.
      if (!inVarve.getOrDefault(grace, false) && facts.refusal(request) == null) {
        write(request);
      }
    }
    return graces;
  }

  /** The key store has decided, so Varve's refusal must not read as the call's. */
  private void write(TxRequest request) {
    try {
      seal.varve.transact(request);
    } catch (VarveException e) {
      throw new VarveException(
          e.code() == ErrorCode.UNKNOWN_OUTCOME ? e.code() : ErrorCode.UNAVAILABLE,
          "the key store has a step that Varve has yet to record, so run this again: "
              + e.getMessage(),
          e);
    }
  }
}
