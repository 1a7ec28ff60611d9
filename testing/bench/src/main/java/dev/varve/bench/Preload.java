package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.ConflictException;
import dev.varve.model.Keyword;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the past through the ordinary transactions of one peer, many in flight. Each names the
 * key of the one before it, so none can commit out of turn, and an interrupted import can go on.
 */
final class Preload {
  private static final Logger LOG = LoggerFactory.getLogger(Preload.class);
  private static final int IN_FLIGHT = 512;
  private static final int MOST_FAILURES_IN_PLACE = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Preload() {}

  static void run(Connection connection, Scale scale) throws InterruptedException {
    Past past = StandardLoad.of(scale).past();
    Basis synced = Basis.NEWEST.synced().within(TIMEOUT);
    requireSameStore(connection.db(synced), past);
    int failuresInPlace = 0;
    for (long t = connection.db().t(); t < past.lastT(); ) {
      try {
        send(connection, past, t + 1);
        t = past.lastT();
      } catch (CompletionException e) {
        VarveException failure = VarveException.from(e);
        long reached = connection.db(synced).t();
        failuresInPlace = reached > t ? 0 : failuresInPlace + 1;
        if (failuresInPlace > MOST_FAILURES_IN_PLACE
            || !(Tally.isPassing(failure) || failure instanceof ConflictException)) {
          throw failure;
        }
        LOG.info("going on from t = {} after: {}", reached, failure.getMessage());
        Thread.sleep(100L * failuresInPlace);
        t = reached;
      }
    }
  }

  /** Refuses a database whose transactions so far are not those of this past. */
  static void requireSameStore(Database db, Past past) {
    long t = Math.min(db.t(), past.lastT());
    if (t == 0) {
      return;
    }
    Map<Keyword, Object> found =
        db.pull(List.of("db/id", "db/txInstant"), List.of("db/txKey", past.key(t)));
    if (found == null || !past.instant(t).equals(found.get(new Keyword("db/txInstant")))) {
      throw VarveException.invalid(
          "this database was not loaded with the same --facts, --seed and --open-claims");
    }
  }

  private static void send(Connection connection, Past past, long firstT) {
    Queue<CompletableFuture<TxResult>> inFlight = new ArrayDeque<>();
    long tenth = Math.max(1, past.lastT() / 10);
    try {
      for (long t = firstT; t <= past.lastT(); t++) {
        Tx tx = past.transaction(t);
        if (t > 1) {
          tx.data().add(List.of("db/unchangedSince", List.of("db/txKey", past.key(t - 1)), t - 1));
        }
        inFlight.add(connection.transactAsync(EmbeddedTarget.request(tx), null, TIMEOUT));
        // Nothing can be read without the schema, and the people come in large transactions.
        int allowed =
            t == 1 || t == past.lastT() ? 0 : t <= past.setupT() ? IN_FLIGHT / 16 : IN_FLIGHT;
        while (inFlight.size() > allowed) {
          long expected = t - inFlight.size() + 1;
          long actual = inFlight.remove().join().t();
          if (actual != expected) {
            throw VarveException.invalid(
                "something else is writing: transaction " + expected + " became " + actual);
          }
        }
        if (t % tenth == 0) {
          LOG.info("sent {} of {} transactions", t, past.lastT());
        }
      }
    } finally {
      inFlight.forEach(reply -> reply.handle((_, _) -> true).join());
    }
  }
}
