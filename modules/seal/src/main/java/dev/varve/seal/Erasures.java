package dev.varve.seal;

import static java.util.stream.Collectors.groupingBy;

import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.seal.Standing.State;
import dev.varve.seal.Step.Action;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds and erasures. Thread-safe.
 *
 * <p>The key store decides each step under a lock on the subject's row, and the call returns once
 * the step is a fact in Varve too. A refusal is a {@link VarveException} with the code {@code
 * FORBIDDEN}, or {@code INVALID} for an unknown subject. After any other the step may have been
 * taken: call again, which takes none twice. References and users are kept for ever, in clear.
 */
public final class Erasures {
  private static final String STEPS =
      "SELECT subject, at, action, reference, who FROM varve_seal.steps";
  private static final int LONGEST_NAME = 200;

  /**
   * What a sweep did.
   *
   * @param caughtUp the subjects of which either store lacked a step
   * @param destroyed the keys that have left the key store's files
   */
  public record Sweep(int caughtUp, int destroyed) {}

  private record Request(Action action, String reference, String user) {}

  private final Connection varve;
  private final KeyStore store;
  private final Consumer<UUID> forget;

  Erasures(Connection varve, KeyStore store, Consumer<UUID> forget) {
    this.varve = varve;
    this.store = store;
    this.forget = forget;
  }

  /**
   * Makes the key store's tables and Varve's attributes. Calling it again only changes the grace.
   *
   * @param grace how long an erased key stays disabled before a sweep destroys it
   */
  public void init(Duration grace) {
    if (grace.isNegative()) {
      throw VarveException.invalid("the grace cannot be negative");
    }
    store.create(grace);
    facts().defineSchema();
  }

  /** Forbids erasing a subject until this matter's hold is lifted. An erased one is refused. */
  public Standing hold(UUID subject, String matter, String user) {
    return ask(subject, Action.HOLD, matter, user);
  }

  public Standing lift(UUID subject, String matter, String user) {
    return ask(subject, Action.LIFT, matter, user);
  }

  /** Disables a subject's key, unless it is held. A sweep destroys it after the grace. */
  public Standing erase(UUID subject, String request, String user) {
    return ask(subject, Action.ERASE, request, user);
  }

  /** Takes back an erasure whose key is not destroyed yet. */
  public Standing cancel(UUID subject, String request, String user) {
    return ask(subject, Action.CANCEL, request, user);
  }

  /** Returns a subject's standing, once both stores agree on it. */
  public Standing status(UUID subject) {
    return settle(facts(), subject, null);
  }

  /**
   * Gives each store the steps that only the other has, destroys the keys whose grace is over, and
   * takes them out of PostgreSQL's files. Run it daily, and after restoring either store.
   */
  public Sweep sweep() {
    StepFacts facts = facts();
    Set<Step> inVarve = facts.read(null);
    Set<Step> inStore =
        Set.copyOf(Sql.maintain(store.source, sql -> sql.rows(STEPS, Erasures::step)));
    List<UUID> behind =
        Stream.concat(inVarve.stream(), inStore.stream())
            .filter(step -> !inVarve.contains(step) || !inStore.contains(step))
            .map(Step::subject)
            .distinct()
            .toList();
    behind.forEach(subject -> settle(facts, subject, null));

    Instant graceBegan = Sql.read(store.source, sql -> now(sql).minus(store.settings(sql).grace()));
    Stream.concat(inVarve.stream(), inStore.stream())
        .collect(groupingBy(Step::subject))
        .forEach((subject, steps) -> {
          Step erasure = Standing.of(steps).due(graceBegan);
          if (erasure != null) {
            settle(facts, subject, new Request(Action.DESTROY, erasure.reference(), "sweep"));
          }
        });
    return new Sweep(behind.size(), Sql.maintain(store.source, Scrubber::scrub));
  }

  private Standing ask(UUID subject, Action action, String reference, String user) {
    // A step that Varve refused could never be recorded.
    for (String name : List.of(reference, user)) {
      if (name.isBlank() || Envelope.encode(name).length > LONGEST_NAME || name.contains("\0")) {
        throw VarveException.invalid(
            "a reference or a user is a text of 1 to " + LONGEST_NAME + " bytes");
      }
    }
    return settle(facts(), subject, new Request(action, reference, user));
  }

  /** Either store may have been restored, so a request is judged by the steps of both. */
  private Standing settle(StepFacts facts, UUID subject, @Nullable Request request) {
    Set<Step> inVarve = facts.read(subject);
    Standing standing;
    try {
      standing = Sql.write(store.source, sql -> decide(sql, subject, inVarve, request));
    } finally {
      forget.accept(subject);
    }
    standing.steps().stream().filter(step -> !inVarve.contains(step)).forEach(facts::write);
    return standing;
  }

  private Standing decide(Sql sql, UUID subject, Set<Step> inVarve, @Nullable Request request)
      throws SQLException {
    if (!inVarve.isEmpty()) {
      sql.run("INSERT INTO varve_seal.keys (subject) VALUES (?) ON CONFLICT DO NOTHING", subject);
    }
    if (sql.rows("SELECT FROM varve_seal.keys WHERE subject = ? FOR UPDATE", row -> true, subject)
        .isEmpty()) {
      throw VarveException.invalid("the key store has no subject " + subject);
    }
    List<Step> inStore = sql.rows(STEPS + " WHERE subject = ?", Erasures::step, subject);
    Set<Step> steps = new HashSet<>(inVarve);
    steps.addAll(inStore);
    Standing before = Standing.of(steps);
    Instant now = now(sql);
    if (request != null
        && before.needs(
            request.action, request.reference, now.minus(store.settings(sql).grace()))) {
      // Steps keep their order even if the clock goes back.
      Instant next = steps.isEmpty() ? now : before.steps().getLast().at().plusNanos(1_000);
      Instant at = next.isAfter(now) ? next : now;
      steps.add(new Step(subject, at, request.action, request.reference, request.user));
    }
    Standing after = Standing.of(steps);
    for (Step step : after.steps()) {
      if (!inStore.contains(step)) {
        sql.run(
            "INSERT INTO varve_seal.steps VALUES (?, ?, ?, ?, ?)",
            subject,
            step.at().atOffset(ZoneOffset.UTC),
            step.action().name(),
            step.reference(),
            step.user());
      }
    }
    sql.run(
        "UPDATE varve_seal.keys SET state = ? WHERE subject = ?", after.state().name(), subject);
    if (after.state() == State.DESTROYED) {
      sql.run("UPDATE varve_seal.keys SET wrapped = NULL WHERE subject = ?", subject);
      sql.run("DELETE FROM varve_seal.hashes WHERE subject = ?", subject);
    }
    return after;
  }

  private StepFacts facts() {
    return new StepFacts(varve, Sql.read(store.source, store::settings));
  }

  private static Instant now(Sql sql) throws SQLException {
    return sql.rows("SELECT clock_timestamp()", row -> row.getObject(1, OffsetDateTime.class))
        .getFirst()
        .toInstant();
  }

  private static Step step(ResultSet row) throws SQLException {
    return new Step(
        row.getObject(1, UUID.class),
        row.getObject(2, OffsetDateTime.class).toInstant(),
        Action.valueOf(row.getString(3)),
        row.getString(4),
        row.getString(5));
  }
}
