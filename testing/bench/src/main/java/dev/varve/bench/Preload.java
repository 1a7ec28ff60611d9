package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports the past, or what is left of it. */
final class Preload {
  private static final Logger LOG = LoggerFactory.getLogger(Preload.class);
  private static final Basis SYNCED = Basis.NEWEST.synced().within(Duration.ofMinutes(5));

  private Preload() {}

  static void run(Connection connection, StoreSize size) {
    Past past = StandardLoad.of(size.scale()).past();
    LongFunction<Tx> made = size.constraints ? past::constrainedTransaction : past::transaction;
    Database before = connection.db(SYNCED);
    requireSameStore(before, past);
    if (before.t() >= past.lastT()) {
      return;
    }
    Iterable<ImportItem> items =
        () ->
            LongStream.rangeClosed(before.t() + 1, past.lastT())
                .<ImportItem>mapToObj(t -> () -> EmbeddedTarget.request(made.apply(t)))
                .iterator();
    // What is saved is known to end just before these items, so they need no check of their order.
    Import job =
        before.t() == 0 ? Import.of("preload", items) : Import.of("preload", items).inAnyOrder();
    long startNs = System.nanoTime();
    long[] last = {startNs, 0};
    Import.Progress done =
        connection.importAll(
            job.withListener(progress -> {
              long nowNs = System.nanoTime();
              if (nowNs - last[0] > 10 * Plan.SECOND_NS) {
                LOG.info(
                    "saved {} of {} transactions, at {} facts/s",
                    progress.t(),
                    past.lastT(),
                    rate(progress.facts() - last[1], nowNs - last[0]));
                last[0] = nowNs;
                last[1] = progress.facts();
              }
            }));
    if (done.t() != past.lastT()) {
      throw VarveException.invalid(
          "something else is writing: transaction " + past.lastT() + " became " + done.t());
    }
    long savedNs = System.nanoTime() - startNs;
    while (connection.status().indexedT() < past.lastT()) {
      LockSupport.parkNanos(Plan.SECOND_NS / 20);
    }
    long indexedNs = System.nanoTime() - startNs;
    System.out.printf(
        "Imported %d facts: saved in %.1f s (%d facts/s), indexed in %.1f s (%d facts/s)%n",
        done.facts(),
        savedNs / 1e9,
        rate(done.facts(), savedNs),
        indexedNs / 1e9,
        rate(done.facts(), indexedNs));
  }

  private static long rate(long facts, long nanos) {
    return Math.round(facts * 1e9 / nanos);
  }

  /** Returns the store that a finished import left, which is smaller if it was cut short. */
  static Scale imported(Database db, Scale planned) {
    Past past = StandardLoad.of(planned).past();
    boolean written =
        db.t() > 0 && EmbeddedTarget.microsOf(db, db.t()) > Instants.toMicros(Past.END);
    long lastT =
        Math.min(past.lastT(), written ? Patience.get(() -> db.asOf(Past.END).t()) : db.t());
    requireSameStore(db.asOf(lastT), past);
    return planned.cutAt(past.ticksAt(lastT));
  }

  /** Refuses a database whose transactions so far are not those of this past. */
  private static void requireSameStore(Database db, Past past) {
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
}
