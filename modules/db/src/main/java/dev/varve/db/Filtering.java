package dev.varve.db;

/** A view that only leaves facts out, so that its reader may fetch for the value beneath it. */
public interface Filtering extends DbSubset {
  /** Returns the same view of another copy of that value. */
  Db over(Db copy);
}
