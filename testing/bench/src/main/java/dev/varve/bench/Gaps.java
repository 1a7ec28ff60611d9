package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Schedule;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the writes that a cut-off run left out below the last one that it saved. The next run
 * starts from the count of transactions, so it needs them there. Only the database is asked: the
 * last tick saved, less that count, says how many are missing, and the search goes back until it
 * has them all.
 */
final class Gaps {
  private static final int BATCH = 2048;
  private static final int NEAR = 128;
  private static final int ATTEMPTS = 3;
  private static final long CLOCKS_APART_NS = 2 * Plan.SECOND_NS;
  private static final Keyword VERSION = new Keyword(ClaimsSchema.VERSION);

  private final Schedule schedule;
  private final long pastTicks;
  private final long saved;
  private final Predicate<Write> isSaved;

  Gaps(StandardLoad load, Database db) {
    this(load, load.past().ticksAt(db.t()), savedIn(db));
  }

  /** Takes how many writes are saved, the imported ones included. */
  Gaps(StandardLoad load, long saved, Predicate<Write> isSaved) {
    schedule = load.schedule();
    pastTicks = load.scale().pastTicks();
    this.saved = saved;
    this.isSaved = isSaved;
  }

  /** Sends what the last run left out, once its drivers have ended. Returns how many writes. */
  static long fill(Connection connection, Plan plan) {
    StandardLoad load = StandardLoad.of(plan.scale());
    Target target = new EmbeddedTarget(connection);
    long sent = 0;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Database db = connection.db(Patience.SYNCED);
      // No write is sent before it is due.
      long lastNs = (EmbeddedTarget.microsOf(db, db.t()) - plan.startMicros()) * 1000;
      List<Write> missing =
          new Gaps(load, db).below(plan.tickBeyond(lastNs + CLOCKS_APART_NS), plan.owners());
      List<List<Write>> byClaim =
          List.copyOf(missing.stream().collect(Collectors.groupingBy(Write::claim)).values());
      Parallel.each(
          byClaim.size(),
          256,
          i ->
              byClaim
                  .get(i)
                  .forEach(write ->
                      Patience.get(() -> target.transact(load.stories().transaction(write)))));
      sent += missing.size();
      // A dead driver's last write may have been on its way.
      if (connection.db(Patience.SYNCED).t() == db.t() + missing.size()) {
        return sent;
      }
    }
    throw VarveException.invalid("something is still writing: end the drivers first");
  }

  /** Tells quickly whether there is a gap, unless all are far from the end. */
  boolean nearTheEnd() {
    long[] ticks = LongStream.range(Math.max(pastTicks, saved - NEAR), saved + NEAR).toArray();
    return saved > pastTicks
        && !Arrays.equals(unsaved(ticks), LongStream.range(saved, saved + NEAR).toArray());
  }

  /**
   * Returns the missing writes in order.
   *
   * @param beyond a tick from which on none is saved
   * @param owners how many drivers wrote
   */
  List<Write> below(long beyond, int owners) {
    long end = beyond;
    while (end > saved) {
      long[] batch = LongStream.range(Math.max(saved, end - BATCH), end).toArray();
      long[] unsaved = unsaved(batch);
      for (int i = unsaved.length - 1; i >= 0 && unsaved[i] == end - 1; i--) {
        end--;
      }
      if (unsaved.length < batch.length) {
        break;
      }
    }
    Set<Long> missing = new TreeSet<>();
    // A long row of gaps is mostly one dead driver's, so the drivers with a gap are followed first.
    search(end, owners, missing);
    search(end, 1, missing);
    if ((long) missing.size() < end - saved) {
      throw new WrongAnswer(
          "%d writes are saved below tick %d, but only %d are missing", saved, end, missing.size());
    }
    return missing.stream().map(schedule::at).toList();
  }

  private void search(long end, int owners, Set<Long> missing) {
    BitSet suspects = new BitSet();
    long window = Math.max(BATCH, 16L * owners);
    for (long to = end; to > pastTicks && (long) missing.size() < end - saved; to -= window) {
      boolean everyone = to == end || owners == 1;
      long[] ticks =
          LongStream.range(Math.max(pastTicks, to - window), to)
              .filter(tick -> everyone || suspects.get(schedule.rankAt(tick) % owners))
              .toArray();
      for (long tick : unsaved(ticks)) {
        missing.add(tick);
        suspects.set(schedule.rankAt(tick) % owners);
      }
    }
  }

  private long[] unsaved(long[] ticks) {
    boolean[] found = new boolean[ticks.length];
    Parallel.each(ticks.length, 64, i -> found[i] = isSaved.test(schedule.at(ticks[i])));
    return IntStream.range(0, ticks.length)
        .filter(i -> !found[i])
        .mapToLong(i -> ticks[i])
        .toArray();
  }

  private static Predicate<Write> savedIn(Database db) {
    Map<Claim, Long> versions = new ConcurrentHashMap<>();
    return write -> {
      Long version = versions.get(write.claim());
      if (version == null) {
        version =
            Patience.get(() -> {
              Map<Keyword, Object> claim =
                  db.pull(List.of(ClaimsSchema.VERSION), write.claim().lookupRef());
              return claim != null && claim.get(VERSION) instanceof Long shown ? shown : 0L;
            });
        versions.put(write.claim(), version);
      }
      return version >= write.version();
    };
  }
}
