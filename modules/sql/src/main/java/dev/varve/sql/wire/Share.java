package dev.varve.sql.wire;

import dev.varve.runtime.HeapPool;
import dev.varve.sql.engine.SqlException;

/**
 * A connection's share of a budget of memory. A little is its own, so others cannot shut it out.
 */
final class Share {
  /** A word or sign may be one byte long, and the lexer takes no more of them than this. */
  private static final int MAX_WORDS = 100_000;

  private static final int HEAP_PER_WORD = 200;
  private static final int HEAP_PER_BYTE = 6;

  private final HeapPool budget;
  private final int ownBytes;
  private int bytes;

  Share(HeapPool budget, int ownBytes) {
    this.budget = budget;
    this.ownBytes = ownBytes;
  }

  int bytes() {
    return bytes;
  }

  /** Takes what a text of some length may need to be parsed, or throws. */
  void addToParse(int length) {
    add(HEAP_PER_BYTE * length + HEAP_PER_WORD * Math.min(length, MAX_WORDS));
  }

  /** Takes more, or throws. A negative number gives back. */
  void add(int more) {
    int borrowed = Math.max(ownBytes, bytes + more) - Math.max(ownBytes, bytes);
    if (borrowed != 0 && !budget.tryAcquire(borrowed)) {
      throw new SqlException("53200", "this peer holds too many large statements: try again");
    }
    bytes += more;
  }
}
