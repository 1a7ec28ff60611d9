package dev.varve.db;

import dev.varve.index.run.Runs;
import dev.varve.model.Frame;

/**
 * A database that grows: the runs of some root, the novelty after them, and the caches over both.
 *
 * <p>One thread at a time calls {@link #append} and {@link #adopt}. Any thread may read.
 */
public interface LiveDb {
  /** Returns the newest value. */
  Db latest();

  /** Adds the next transaction. */
  void append(Frame frame);

  /**
   * Moves to the runs of a newer root and drops the novelty that they cover, without changing any
   * answer. If they reach past the newest value, jumps to their end. Does not block.
   */
  void adopt(Runs runs);

  /** Returns where the adopted runs end. */
  long indexedT();

  /** Returns how many datoms novelty holds. */
  long noveltyDatoms();

  /** Returns how much memory novelty takes. */
  long noveltyBytes();
}
