package dev.varve.sql.engine;

import java.util.BitSet;
import java.util.Iterator;
import org.h2.value.Value;

/** Where a table's rows come from. Any column but those that are used may read as NULL. */
interface Source {
  /** The cost of finding rows by a column that has no index, where 1 is that of one row. */
  int UNINDEXED = 1000;

  Iterator<Value[]> scan(BitSet used);

  /** Guesses how many rows share a value of a column, if it has an index. */
  default int cost(int column) {
    return UNINDEXED;
  }

  /** Returns at least the rows with a value, which is not NULL, in a column that has an index. */
  default Iterator<Value[]> find(int column, Value value, BitSet used) {
    return scan(used);
  }
}
