package dev.varve.seal;

import dev.varve.api.Database;
import dev.varve.model.VarveException;
import dev.varve.seal.Standing.Action;
import dev.varve.seal.Standing.State;
import dev.varve.seal.Standing.Step;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds and erasures. Thread-safe.
 *
 * <p>The key store decides each step under a lock on the subject's row, and the call returns once
 * the step is a fact in Varve too. A refusal is {@code FORBIDDEN}, or {@code INVALID} for an
 * unknown subject. After any other failure the step may have been taken: call again, which takes
 * none twice.
 */
public final class Erasures {
  private static final String STEPS = "SELECT unnest(steps) FROM varve_seal.keys ";

  private record Request(Action action, String reference, String user) {
    // A step that Varve refused could never be recorded.
    Request {
      if (!Stream.of(reference, user).allMatch(name -> name.matches("[^\\p{Cc}\\p{Cs}]{1,200}"))) {
        throw VarveException.invalid("a reference or a user is 1 to 200 printable characters");
      }
    }
  }

  private final Seal seal;
  private final KeyStore store;

  Erasures(Seal seal) {
    this.seal = seal;
    this.store = seal.store;
  }

  /** Sets up the key store, or changes how long an erased key stays before a sweep destroys it. */
  public void init(Duration grace) {
    if (grace.isNegative()) {
      throw VarveException.invalid("the grace cannot be negative");
    }
    store.call(KeyStore.SLOW_MS, sql -> sql.transact(tx -> store.create(tx, grace)));
  }

  /** Forbids erasing a subject until this matter's hold is lifted. An erased one is refused. */
  public Standing hold(UUID subject, String matter, String user) {
    return settle(subject, new Request(Action.HOLD, matter, user));
  }

  public Standing lift(UUID subject, String matter, String user) {
    return settle(subject, new Request(Action.LIFT, matter, user));
  }

  /** Disables a subject's key, unless it is held. A sweep destroys it after the grace. */
  public Standing erase(UUID subject, String request, String user) {
    return settle(subject, new Request(Action.ERASE, request, user));
  }

  /** Takes back an erasure whose key is not destroyed yet. */
  public Standing cancel(UUID subject, String request, String user) {
    return settle(subject, new Request(Action.CANCEL, request, user));
  }

  public Standing status(UUID subject) {
    return settle(subject, null);
  }

  /**
   * Gives each store the steps that only the other has, and destroys the keys whose grace is over.
   * Run it daily, and after restoring either store.
   *
   * @return how many keys have left the key store's files
   */
  public int sweep() {
    Set<Step> inVarve = facts().read(null);
    Set<Step> inStore = store.call(KeyStore.SLOW_MS, sql -> steps(sql, ""));
    Stream.concat(inVarve.stream(), inStore.stream())
        .filter(step -> !inVarve.contains(step) || !inStore.contains(step))
        .map(Step::subject)
        .distinct()
        .forEach(this::status);
    for (Step step : store.call(KeyStore.SLOW_MS, sql -> steps(sql, "WHERE state = 'DISABLED'"))) {
      settle(step.subject(), new Request(Action.DESTROY, "sweep", "sweep"));
    }
    return store.call(KeyStore.SLOW_MS, Scrubber::scrub);
  }

  /**
   * Returns those subjects that the key store may call live only because it was restored. It needs
   * no writer, and asks the key store only about subjects that were once erased.
   */
  List<UUID> revived(List<UUID> subjects) {
    Database db = seal.varve.db();
    return StepFacts.everErased(db, subjects).stream()
        .filter(subject -> {
          Set<Step> inVarve = facts().read(db, subject);
          List<Step> steps = store.call(KeyStore.QUICK_MS, sql -> merged(sql, subject, inVarve));
          return Standing.of(steps).state() != State.LIVE;
        })
        .toList();
  }

  /** Either store may have been restored, so a request is judged by the steps of both. */
  private Standing settle(UUID subject, @Nullable Request request) {
    StepFacts facts = facts();
    Set<Step> inVarve = facts.read(subject);
    List<Step> steps =
        store.call(
            KeyStore.QUICK_MS, sql -> sql.transact(tx -> decide(tx, subject, inVarve, request)));
    seal.keys.forget(subject);
    steps.stream().filter(step -> !inVarve.contains(step)).forEach(facts::write);
    return Standing.of(steps);
  }

  private List<Step> decide(Sql sql, UUID subject, Set<Step> inVarve, @Nullable Request request)
      throws SQLException {
    if (!inVarve.isEmpty()) {
      sql.run("INSERT INTO varve_seal.keys (subject) VALUES (?) ON CONFLICT DO NOTHING", subject);
    }
    String lock = "SELECT FROM varve_seal.keys WHERE subject = ? FOR UPDATE";
    if (sql.rows(lock, row -> row, subject).isEmpty()) {
      throw VarveException.invalid("the key store has no subject " + subject);
    }
    List<Step> steps = merged(sql, subject, inVarve);
    if (request != null) {
      Instant now = sql.rows("SELECT now()", row -> row.getTimestamp(1).toInstant()).getFirst();
      // Steps keep their order even if the clock goes back.
      Instant next = steps.isEmpty() ? now : steps.getLast().at().plusNanos(1_000);
      Instant at = next.isAfter(now) ? next : now;
      Step step = new Step(subject, at, request.action, request.reference, request.user);
      if (Standing.of(steps).needs(step, now.minus(store.settings(sql).grace()))) {
        steps.add(step);
      }
    }
    State state = Standing.of(steps).state();
    String[] texts = steps.stream().map(Step::text).toArray(String[]::new);
    String update = "UPDATE varve_seal.keys SET state = ?, steps = ? WHERE subject = ?";
    sql.run(update, state.name(), texts, subject);
    if (state == State.DESTROYED) {
      sql.run("UPDATE varve_seal.keys SET wrapped = NULL WHERE subject = ?", subject);
      sql.run("DELETE FROM varve_seal.hashes WHERE subject = ?", subject);
    }
    return steps;
  }

  private StepFacts facts() {
    return new StepFacts(seal.varve, store.call(KeyStore.QUICK_MS, store::settings));
  }

  /** Returns a subject's steps in both stores, oldest first. */
  private static List<Step> merged(Sql sql, UUID subject, Set<Step> inVarve) throws SQLException {
    Set<Step> both = steps(sql, "WHERE subject = ?", subject);
    both.addAll(inVarve);
    List<Step> steps = new ArrayList<>(both);
    steps.sort(Comparator.comparing(Step::at));
    return steps;
  }

  private static Set<Step> steps(Sql sql, String where, Object... with) throws SQLException {
    return new HashSet<>(sql.rows(STEPS + where, row -> Step.parse(row.getString(1)), with));
  }
}
