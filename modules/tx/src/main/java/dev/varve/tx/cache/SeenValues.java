package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongArrayList;
import java.util.concurrent.Executor;

/**
 * A Bloom filter of hashes, with each one's bits in a single word. One thread adds to it.
 *
 * <p>It grows by adding a larger table in front. The largest takes all the rest, and lets more
 * through as it fills.
 */
final class SeenValues {
  private static final int BITS_SET = 5;

  /** At this load a table lets through about one absent hash in a thousand. */
  private static final int HASHES_PER_WORD = 2;

  private final Tables tables;

  SeenValues(long bytes, Executor background) {
    tables = new Tables(bytes, background);
  }

  void add(long hash) {
    Table table = tables.newestFirst()[0];
    int word = word(table, hash);
    table.set(word, table.get(word) | bits(hash));
    tables.count(1, (long) HASHES_PER_WORD * table.cells());
  }

  /** Has no early exit, so that the cache misses overlap. */
  boolean mayHold(long hash) {
    long bits = bits(hash);
    boolean may = false;
    for (Table table : tables.newestFirst()) {
      may |= (table.get(word(table, hash)) & bits) == bits;
    }
    return may;
  }

  private static int word(Table table, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, table.cells());
  }

  private static long bits(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_SET; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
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
      sum += table.get(word(table, hashes.get(i)));
    }
    return sum;
  }

  long bytes() {
    return tables.bytes();
  }
}
