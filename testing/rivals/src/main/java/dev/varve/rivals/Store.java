package dev.varve.rivals;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A database under comparison. A basis is the index of a transaction in the workload, or NOW. */
interface Store extends AutoCloseable {
  int NOW = -1;

  /** More transactions than any run writes. */
  int MAX_TXS = 1 << 22;

  /** One thread's way of reading. */
  interface Reader {
    /** Returns a claim and its children, fully built, in the store's own form. */
    Object claim(String number, int basis) throws Exception;

    /** Returns the values of each entity in such an answer. Not timed. */
    List<? extends List<?>> entities(Object claim);

    /** Returns the number and reserve of an adjuster's open claims. */
    Collection<? extends List<?>> worklist(long adjuster, int basis) throws Exception;
  }

  /** Sends a transaction, to follow the earlier ones of its claim. Completes when acknowledged. */
  CompletableFuture<?> submit(Workload.Tx tx) throws Exception;

  /** Returns a number that sorts transactions as they were committed. */
  default long position(int tx) {
    return tx;
  }

  /** Waits until all that was acknowledged can be read, which counts as part of writing. */
  default void catchUp() throws Exception {}

  /**
   * Does untimed housekeeping, such as vacuuming, and returns the bytes of one copy of the data.
   */
  long tidy() throws Exception;

  /** Names the ways of reading. Each is checked and timed. */
  List<String> ways();

  Reader reader(String way) throws Exception;

  /** Returns the other processes whose processor time counts against a way of reading. */
  default List<ProcessHandle> servers(String way) {
    return List.of();
  }

  /** Returns a process that only follows the writes, if the store has one. */
  default List<ProcessHandle> followers() {
    return List.of();
  }

  @Override
  void close() throws IOException;
}
