package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.model.Ids;
import java.util.concurrent.Executor;

/**
 * Guesses which entity holds a unique value. A guess may be missing, stale or wrong, and its user
 * checks it against the entity's facts, so readers take no lock. One thread at a time writes.
 *
 * <p>A cell is an entity id under a fingerprint. In a full bucket the oldest family's hint gives
 * way, and a later member's before a first member's: a component is mostly found through its owner.
 * That choice reads nothing but the bucket, since the serial stage waits for it.
 */
final class HolderHints {
  private static final long ID_MASK = Ids.FIRST_TRANSACTION - 1;
  private static final int BUCKET = 8;

  private final Tables tables;

  HolderHints(long bytes, Executor background) {
    this.tables = new Tables(bytes, background);
  }

  /** Returns about how many it can hold. */
  long capacity() {
    return tables.mostCells();
  }

  /** Returns {@link Ids#NONE} if there is no guess. */
  long guess(long hash) {
    for (Table table : tables.newestFirst()) {
      int bucket = bucket(table, hash);
      for (int i = bucket; i < bucket + BUCKET && table.get(i) != 0; i++) {
        if (matches(table.get(i), hash)) {
          return table.get(i) & ID_MASK;
        }
      }
    }
    return Ids.NONE;
  }

  void put(long hash, long e) {
    Table table = tables.newestFirst()[0];
    int cell = cellFor(table, hash);
    int added = table.get(cell) == 0 ? 1 : 0;
    table.set(cell, (hash & ~ID_MASK) | e);
    tables.count(added, table.cells() / 2);
  }

  private static int cellFor(Table table, long hash) {
    int bucket = bucket(table, hash);
    int least = bucket;
    for (int i = bucket; i < bucket + BUCKET; i++) {
      if (table.get(i) == 0 || matches(table.get(i), hash)) {
        return i;
      }
      least = worth(table.get(i)) < worth(table.get(least)) ? i : least;
    }
    return least;
  }

  private static long worth(long cell) {
    long e = cell & ID_MASK;
    return Ids.member(e) == 0 ? ID_MASK + e : e;
  }

  private static boolean matches(long cell, long hash) {
    return ((cell ^ hash) & ~ID_MASK) == 0;
  }

  private static int bucket(Table table, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash << 12, table.cells() / BUCKET) * BUCKET;
  }

  /** Reads the cells of some hashes, and returns their sum. */
  long touch(LongArrayList hashes) {
    long sum = 0;
    for (Table table : tables.newestFirst()) {
      sum += touch(table, hashes);
    }
    return sum;
  }

  /** As {@link #touch(LongArrayList)}, for hashes that are about to be added. */
  long touchNewest(LongArrayList hashes) {
    return touch(tables.newestFirst()[0], hashes);
  }

  private static long touch(Table table, LongArrayList hashes) {
    long sum = 0;
    for (int i = 0; i < hashes.size(); i++) {
      sum += table.get(bucket(table, hashes.get(i)));
    }
    return sum;
  }

  long bytes() {
    return tables.bytes();
  }
}
