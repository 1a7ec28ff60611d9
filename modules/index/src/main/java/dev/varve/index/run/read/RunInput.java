package dev.varve.index.run.read;

import dev.varve.index.run.format.Order;
import java.util.List;

/** Sorted datoms that go into a run: another run, or rows in memory. Thread-safe. */
public interface RunInput {
  /** About so many rows start at a key. */
  record Sample(byte[] key, long rows) {}

  /** Returns keys by which the work on an order can be divided. */
  List<Sample> samples(Order order);

  /** Tells whether {@link #cursors} may be asked to start or end at a sample's key. */
  default boolean canCut(Order order, byte[] key) {
    return true;
  }

  /** Returns sorted cursors that between them have the rows with keys in [from, to). */
  List<Cursor> cursors(Order order, byte[] from, byte[] to);

  /** Takes a call that may block. Each cursor makes it before it holds a second large block. */
  default List<Cursor> cursors(Order order, byte[] from, byte[] to, Runnable beforeLarge) {
    return cursors(order, from, to);
  }
}
