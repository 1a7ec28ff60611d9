package dev.varve.tx;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.Ids;
import dev.varve.model.Values;
import java.util.UUID;

/**
 * Guesses which entity holds a unique value, so that a lookup ref to an entity that must be read
 * anyway needs no fetch from AVET. A guess may be missing, stale or wrong, and its user checks it
 * against the entity's facts. So threads share the table without a lock.
 *
 * <p>A cell is an entity id under a fingerprint. Cells cannot be rehashed, so the table grows by
 * adding a larger one in front. The largest overwrites cells when it is full.
 */
final class HolderHints {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long ID_MASK = Ids.LIMIT - 1;
  private static final int BUCKET = 8;
  private static final int GROWTH = 8;
  private static final int FIRST_CELLS = 1 << 12;

  /** One in so many insertions is counted, which keeps threads off the counter. */
  private static final int SAMPLE = 64;

  private final int mostCells;

  /** Newest first. */
  private volatile long[][] tables = {new long[FIRST_CELLS]};

  private long filled;

  HolderHints(long bytes) {
    mostCells = Integer.highestOneBit(Math.clamp(bytes / Long.BYTES, FIRST_CELLS, 1 << 30));
  }

  /** Returns {@link Ids#NONE} if there is no guess. */
  long guess(int a, Object v) {
    long hash = hash(a, v);
    for (long[] table : tables) {
      int bucket = bucket(table, hash);
      for (int i = bucket; i < bucket + BUCKET && table[i] != 0; i++) {
        if (matches(table[i], hash)) {
          return table[i] & ID_MASK;
        }
      }
    }
    return Ids.NONE;
  }

  void put(int a, Object v, long e) {
    long hash = hash(a, v);
    long[] table = tables[0];
    int bucket = bucket(table, hash);
    int cell = bucket + ((int) (hash >>> 40) & (BUCKET - 1));
    for (int i = bucket; i < bucket + BUCKET; i++) {
      if (table[i] == 0 || matches(table[i], hash)) {
        cell = i;
        break;
      }
    }
    boolean isNew = table[cell] == 0;
    table[cell] = (hash & ~ID_MASK) | e;
    if (isNew && table.length < mostCells && (hash >>> 32) % SAMPLE == 0) {
      count();
    }
  }

  private synchronized void count() {
    long[][] now = tables;
    filled += SAMPLE;
    if (filled > now[0].length / 2 && now[0].length < mostCells) {
      long[][] more = new long[now.length + 1][];
      more[0] = new long[(int) Math.min(mostCells, (long) GROWTH * now[0].length)];
      System.arraycopy(now, 0, more, 1, now.length);
      tables = more;
      filled = 0;
    }
  }

  private static boolean matches(long cell, long hash) {
    return ((cell ^ hash) & ~ID_MASK) == 0;
  }

  private static int bucket(long[] table, long hash) {
    return (int) hash & (table.length - BUCKET);
  }

  private static long hash(int a, Object v) {
    long value =
        switch (v) {
          case String text -> HASHER.hashCharsToLong(text);
          case UUID id -> id.getMostSignificantBits() * 31 + id.getLeastSignificantBits();
          case Long number -> number;
          default -> Values.key(v).hashCode();
        };
    return HASHER.hashLongLongToLong(a, value);
  }
}
