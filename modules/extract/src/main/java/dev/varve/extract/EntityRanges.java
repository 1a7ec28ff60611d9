package dev.varve.extract;

import dev.varve.db.Db;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Cuts EAVT into ranges of about equal work. Whatever the estimates say, they tile it. */
final class EntityRanges {
  /** Estimates take all families for equal, and a claim is a hundred times the size of a party. */
  private static final int RANGES_PER_THREAD = 16;

  /** Each range makes a file of each table, so small ones would make many. */
  private static final long MIN_DATOMS = 250_000;

  private static final long MAX_DATOMS = 16_000_000;
  private static final long DATOMS_PER_TRANSACTION = 4;

  private EntityRanges() {}

  /** The transactions after {@code since} are in ranges of their own. */
  static List<Scan> of(Db db, long since, int threads) {
    long total = datomsBelow(db, Ids.FIRST_TRANSACTION);
    long step = Math.clamp(total / threads / RANGES_PER_THREAD, MIN_DATOMS, MAX_DATOMS);
    NavigableSet<Long> starts = new TreeSet<>(List.of(0L, Ids.FIRST_TRANSACTION));
    for (long datoms = step; datoms < total - step / 2; datoms += step) {
      starts.add(entityAfter(db, datoms));
    }
    for (long t = since + 1; t <= db.t(); t += step / DATOMS_PER_TRANSACTION) {
      starts.add(Ids.transaction(t));
    }
    return starts.stream()
        .map(first -> range(first, Objects.requireNonNullElse(starts.higher(first), Ids.LIMIT)))
        .toList();
  }

  /** Finds the first family that has so many datoms before it. */
  private static long entityAfter(Db db, long datoms) {
    long low = 1;
    long high = Ids.family(Ids.FIRST_TRANSACTION);
    while (low < high) {
      long middle = (low + high) / 2;
      if (datomsBelow(db, Ids.of(middle, 0)) < datoms) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Ids.of(low, 0);
  }

  /** Any range's estimate includes all that is not indexed, so that of a tiny one is taken off. */
  private static long datomsBelow(Db db, long end) {
    return db.estimate(range(0, end)) - db.estimate(range(0, Ids.of(2, 0)));
  }

  private static Scan range(long first, long end) {
    return Scan.all(Index.EAVT).entities(first, end - 1);
  }
}
