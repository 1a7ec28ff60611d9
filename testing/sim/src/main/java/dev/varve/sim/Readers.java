package dev.varve.sim;

import static dev.varve.sim.Invariant.GAP_FREE_LOG;
import static dev.varve.sim.Invariant.NEVER_OLDER_THAN_ASKED;
import static dev.varve.sim.Invariant.NO_INTERNAL_ERROR;
import static dev.varve.sim.Invariant.PEERS_HEAR_ONLY_OF_COMMITS;
import static dev.varve.sim.Invariant.READS_KEEP_WORKING;
import static dev.varve.sim.Invariant.SYNC_IS_CURRENT;
import static dev.varve.sim.Invariant.UNCHANGING_PAST_ANSWERS;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.api.Transaction;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Clients that read at every kind of basis, hold on to old values, and follow the log. */
final class Readers {
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.NOT_READY, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.TIMEOUT);
  private static final int HELD_VALUES = 6;

  private record Asked(Basis basis, Question question) {}

  private final Rig rig;
  private final Referee referee;
  private final RandomGenerator random;
  private final List<Asked> asked = new ArrayList<>();
  private final Map<String, AtomicLong> deliveredT = new HashMap<>();
  private boolean knownBasesMustAnswer;

  Readers(Rig rig) {
    this.rig = rig;
    this.referee = rig.referee;
    this.random = rig.world.random();
  }

  /** Says whether the faults so far leave no excuse for a read that needs no newer basis. */
  void expectAnswers(boolean expected) {
    knownBasesMustAnswer = expected;
  }

  /** Tells whether a peer has a subscription that has not reached t. */
  boolean subscriptionLacks(String peer, long t) {
    return deliveredT.containsKey(peer) && deliveredT.get(peer).get() < t;
  }

  void run(Rig.Client client) {
    SimHost host = client.host();
    List<Database> held = new ArrayList<>(List.of(client.peer().db(Basis.NEWEST.asOf(client.t()))));
    subscribe(client);
    long lastT = 0;
    while (true) {
      host.await(host.delay(Chance.upTo(random, 10, 300)));
      Database newest = client.peer().db(Basis.NEWEST.asOf(client.t()));
      referee.require(
          NEVER_OLDER_THAN_ASKED,
          newest.t() >= lastT,
          "%s went back from %d to %d",
          host.name(),
          lastT,
          newest.t());
      lastT = newest.t();
      if (random.nextInt(8) == 0) {
        held.add(newest);
        if (held.size() > HELD_VALUES) {
          held.remove(random.nextInt(held.size()));
        }
      }
      rig.spawn(host, () -> readOnce(client, held));
    }
  }

  private void readOnce(Rig.Client client, List<Database> held) {
    Question question = Question.random(random);
    long shownT = rig.ledger.shownT();
    Basis newest = Basis.NEWEST.within(Duration.ofMillis(Chance.among(random, 20, 500, 5000)));
    long nowMicros = rig.admin.wallMicros();
    switch (random.nextInt(12)) {
      case 0 -> read("newest", client, newest, question);
      case 1 -> read("at least t", client, newest.atLeast(shownT), question);
      case 2 -> read("synced", client, newest.synced(), question);
      case 3, 4 -> read("as of t", client, newest.asOf(random.nextLong(1, shownT + 1)), question);
      case 5, 6 ->
          read(
              "as of about now",
              client,
              newest.asOf(Instants.ofMicros(nowMicros + random.nextLong(-100_000, 100_000))),
              question);
      case 7 -> {
        Frame frame =
            Objects.requireNonNull(rig.ledger.frame(random.nextLong(1, rig.model.t() + 1)));
        read(
            "as of an instant",
            client,
            newest.asOf(Instants.ofMicros(frame.instantMicros() + random.nextLong(-1, 2))),
            question);
      }
      case 8 -> {
        if (!asked.isEmpty()) {
          Asked again = Chance.among(random, asked);
          read("asked again", client, again.basis(), again.question());
        }
      }
      case 9 -> {
        long fromT = random.nextLong(1, shownT + 1);
        long toT = fromT + random.nextInt(30);
        if (toT > client.t() && toT <= shownT) {
          awaitLog(client, fromT, toT);
        }
        // What the peer holds must be read whatever became of that wait, so this end is left open.
        attempt("log", () -> readLog(client, fromT, toT > client.t() ? Long.MAX_VALUE : toT));
      }
      default -> attempt("held value", () -> check(client, Chance.among(random, held), question));
    }
  }

  /** Reads and checks, and tells whether there was an answer. */
  boolean read(String kind, Rig.Client client, Basis basis, Question question) {
    long shownT = rig.ledger.shownT();
    boolean past = basis.asOfT() != null || basis.asOfInstant() != null;
    long minT =
        Math.max(basis.minT(), past ? 0 : Math.max(client.acknowledgedT().get(), client.t()));
    Position goal =
        new Position(
            Math.max(minT, Objects.requireNonNullElse(basis.asOfT(), 0L)),
            basis.asOfInstant() == null ? Position.NEVER : Instants.toMicros(basis.asOfInstant()),
            false);
    boolean known = !basis.sync() && !goal.isAfter(client.peer().status().position());
    Database db;
    try {
      db = client.peer().db(basis);
    } catch (VarveException e) {
      referee.require(READS_KEEP_WORKING, !known, "%s was known, and is refused: %s", basis, e);
      return failed(kind, e);
    }
    return attempt(
        kind,
        () -> {
          check(client, db, question);
          String peer = client.host().name();
          referee.require(
              NEVER_OLDER_THAN_ASKED,
              db.t() >= minT && (basis.asOfT() == null || basis.asOfT() == db.t()),
              "%s answers %s at %d",
              peer,
              basis,
              db.t());
          referee.require(
              SYNC_IS_CURRENT,
              !basis.sync() || db.t() >= shownT,
              "%s synced to %d, after %d was shown",
              peer,
              db.t(),
              shownT);
          if (basis.asOfInstant() != null) {
            rig.ledger.settled(db.t(), Instants.toMicros(basis.asOfInstant()), peer);
          }
          if (db.t() > 0) {
            asked.add(
                new Asked(
                    basis.asOfInstant() == null ? Basis.NEWEST.asOf(db.t()) : basis, question));
          }
        });
  }

  /** Checks a value's answer. Before the schema, the names in a question may not be known yet. */
  void check(Rig.Client client, Database db, Question question) {
    if (db.t() == 0) {
      return;
    }
    String answer = question.ask().apply(db);
    String peer = client.host().name();
    referee.require(
        PEERS_HEAR_ONLY_OF_COMMITS, db.t() <= rig.model.t(), "%s reads at %d", peer, db.t());
    String expected = question.expect().apply(rig.model.reference(), db.t());
    referee.require(
        UNCHANGING_PAST_ANSWERS,
        answer.equals(expected),
        "%s answers %s as of %d with%n%s, not%n%s",
        peer,
        question,
        db.t(),
        answer,
        expected);
  }

  /** Reads up to an end that the peer has yet to reach, which faults may keep it from. */
  private void awaitLog(Rig.Client client, long fromT, long toT) {
    try {
      readLog(client, fromT, toT);
      referee.count("read log, waited for");
    } catch (VarveException e) {
      failed("log, waited for", e);
    }
  }

  void readLog(Rig.Client client, long fromT, long toT) {
    long lastT = toT == Long.MAX_VALUE ? client.t() : toT;
    long t = fromT;
    for (Transaction transaction : client.peer().log(fromT, toT)) {
      check(client, transaction, t++);
    }
    referee.require(
        GAP_FREE_LOG, t > lastT, "the log on %s ends before %d", client.host().name(), t);
  }

  private void subscribe(Rig.Client client) {
    AtomicLong delivered = new AtomicLong(random.nextLong(client.t() + 1));
    deliveredT.put(client.host().name(), delivered);
    client
        .peer()
        .subscribe(
            delivered.get(),
            transaction -> {
              check(client, transaction, delivered.incrementAndGet());
              referee.count("read subscription");
            })
        .ended()
        .whenComplete((_, failure) ->
            referee.require(
                NO_INTERNAL_ERROR,
                false,
                "a subscription on %s ended: %s",
                client.host().name(),
                failure));
  }

  private void check(Rig.Client client, Transaction transaction, long t) {
    Frame frame = rig.ledger.frame(t);
    referee.require(
        GAP_FREE_LOG,
        frame != null
            && frame.datoms().stream()
                .map(d -> List.of(d.e(), d.v(), d.t(), d.added()))
                .toList()
                .equals(
                    transaction.facts().stream()
                        .map(f -> List.of(f.e(), f.v(), f.t(), f.added()))
                        .toList()),
        "%s gives %s in place of transaction %d",
        client.host().name(),
        transaction,
        t);
  }

  /** Runs a read that needs no newer basis, and tells whether there was an answer. */
  boolean attempt(String kind, Runnable read) {
    try {
      read.run();
      referee.count("read " + kind);
      return true;
    } catch (VarveException e) {
      referee.require(READS_KEEP_WORKING, !knownBasesMustAnswer, "a read (%s) failed: %s", kind, e);
      return failed(kind, e);
    }
  }

  private boolean failed(String kind, VarveException e) {
    if (!PASSING.contains(e.code())) {
      throw new AssertionError("a read (" + kind + ") failed with " + e.code(), e);
    }
    referee.count("read failed, " + e.code().label());
    return false;
  }
}
