package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.bench.Evidence.Statement;
import dev.varve.model.Instants;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Row;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks an answer in two steps: that it is exactly the claim's story at the version that it shows,
 * and that this is the right version for its basis. The second step is a calculation for the
 * imported past. After that, the order of commits is the database's choice, so it becomes a
 * statement for the {@link Audit}. Thread-safe.
 */
final class Checker {
  private final StandardLoad load;
  private final Past past;
  private final Consumer<Statement> evidence;

  private final boolean retells;

  Checker(StandardLoad load, Consumer<Statement> evidence) {
    this(load, evidence, true);
  }

  /** Retelling a story costs more than reading it, so a large run does it for a sample. */
  Checker(StandardLoad load, Consumer<Statement> evidence, boolean retells) {
    this.retells = retells;
    this.load = load;
    this.past = load.past();
    this.evidence = evidence;
  }

  /** Returns the version that a right answer shows. */
  int checkClaim(Claim claim, Basis asked, Target.Pulled answer) {
    Map<?, ?> pulled = answer.claim();
    int version = 0;
    if (pulled != null) {
      version = possible(claim, Comparison.get(pulled, ClaimsSchema.VERSION));
      String difference =
          retells() ? Comparison.difference(load.stories().view(claim, version), pulled) : null;
      if (difference != null) {
        throw new WrongAnswer(
            "%s at t = %d, version %d: %s", claim, answer.t(), version, difference);
      }
    }
    checkBasis(claim, version, asked, answer.t());
    return version;
  }

  void checkHistory(Claim claim, Basis asked, HistoryRequest.Page answer) {
    List<List<Change>> transactions = new ArrayList<>();
    Map<Long, Object> owners = new HashMap<>();
    long lastT = 0;
    for (Change change : answer.changes()) {
      Fact fact = change.fact();
      if (fact.t() < lastT || fact.t() > answer.t()) {
        throw new WrongAnswer(
            "the history of %s at t = %d is out of order at %s", claim, answer.t(), fact);
      }
      if (fact.t() > lastT) {
        transactions.add(new ArrayList<>());
      }
      lastT = fact.t();
      transactions.getLast().add(change);
      if (fact.a().text().equals(ClaimsSchema.NUMBER) || fact.a().text().endsWith("/key")) {
        owners.put(fact.e(), fact.v());
      }
    }
    int version = possible(claim, transactions.size());
    List<List<Row>> story = retells() ? load.stories().history(claim, version) : List.of();
    for (int i = 0; i < story.size(); i++) {
      checkTransaction(new Write(claim, i + 1), story.get(i), transactions.get(i), owners);
    }
    if (lastT > past.lastT()) {
      Instant instant = transactions.getLast().getFirst().provenance().instant();
      evidence.accept(new Statement(true, claim, version, lastT, Instants.toMicros(instant)));
    }
    checkBasis(claim, version, asked, answer.t());
  }

  private void checkTransaction(
      Write write, List<Row> expected, List<Change> changes, Map<Long, Object> owners) {
    long t = changes.getFirst().fact().t();
    Provenance provenance = changes.getFirst().provenance();
    Set<Row> missing = new HashSet<>();
    expected.forEach(row -> missing.add(shaped(row)));
    Set<Row> wanted = Set.copyOf(missing);
    for (Change change : changes) {
      Fact fact = change.fact();
      String attribute = fact.a().text();
      Object value =
          ClaimsSchema.keyUnder(attribute) != null
              ? owners.get(((Number) fact.v()).longValue())
              : fact.v();
      Row row =
          shaped(new Row(owners.getOrDefault(fact.e(), fact.e()), attribute, value, fact.added()));
      if (!wanted.contains(row)) {
        row = new Row(row.owner(), attribute, null, fact.added());
      }
      missing.remove(row);
      if (!wanted.contains(row) || !change.provenance().equals(provenance)) {
        throw new WrongAnswer("the history of %s shows %s", write, change);
      }
    }
    if (!missing.isEmpty() || changes.size() != expected.size()) {
      throw new WrongAnswer(
          "the history of %s has %d rows, not %d, and lacks %s",
          write, changes.size(), expected.size(), missing);
    }
    boolean dated =
        t > past.lastT()
            || (t > past.setupT()
                && past.key(t).equals(write.key())
                && past.instant(t).equals(provenance.instant()));
    if (!dated || !load.stories().user(write.claim()).equals(provenance.user())) {
      throw new WrongAnswer("the history of %s has t = %d and %s", write, t, provenance);
    }
  }

  void checkBasis(Claim claim, int version, Basis asked, long t) {
    Long asOfT = asked.asOfT();
    Instant date = asked.asOfInstant();
    boolean right;
    if (date != null) {
      right =
          t > past.lastT()
              || (!past.instant(t).isAfter(date)
                  && (t == past.lastT() || past.instant(t + 1).isAfter(date)));
    } else {
      right = asOfT != null ? t == asOfT : t >= asked.minT();
    }
    if (!right) {
      throw new WrongAnswer("%s was answered at t = %d for %s", claim, t, asked);
    }
    if (t >= past.lastT()) {
      evidence.accept(
          new Statement(
              false, claim, version, t, date == null ? Evidence.NO_DATE : Instants.toMicros(date)));
    } else if (version != load.schedule().version(claim, past.ticksAt(t))) {
      throw new WrongAnswer(
          "%s at t = %d shows version %d, not %d",
          claim, t, version, load.schedule().version(claim, past.ticksAt(t)));
    }
  }

  /** Tells whether every value is checked. */
  boolean retells() {
    return retells;
  }

  /** Returns the version that an answer shows, if the claim ever has it. */
  int possible(Claim claim, @Nullable Object shown) {
    long version = shown instanceof Number number ? number.longValue() : -1;
    if (version < 0 || version > load.schedule().lastVersion(claim)) {
      throw new WrongAnswer("%s never has version %d", claim, version);
    }
    return (int) version;
  }

  private static Row shaped(Row row) {
    Object value = row.value();
    return new Row(
        JsonShape.of(row.owner()),
        row.attribute(),
        value == null ? null : JsonShape.of(value),
        row.added());
  }
}
