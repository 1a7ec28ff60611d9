package dev.varve.model.merkle;

import dev.varve.model.VarveException;

/** The leaves under one node of a tree: from one index, included, to another, excluded. */
public record Subtree(long from, long to) {
  public Subtree {
    if (from < 0 || to <= from || (from > 0 && to - from > Long.lowestOneBit(from))) {
      throw VarveException.invalid("no node of a tree covers leaves " + from + " to " + to);
    }
  }

  /** Returns the first leaf of the right child. There must be at least two leaves. */
  long split() {
    return from + Long.highestOneBit(to - from - 1);
  }
}
