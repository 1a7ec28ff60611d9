package dev.varve.db;

/** A view that only leaves facts out, so that its reader may fetch for the value beneath it. */
public interface Filtering extends Db {
  /** Returns what is filtered. Whoever shows a fact of it must apply the filter itself. */
  Db whole();

  /** Returns the same view of another copy of that value. */
  Db over(Db copy);
}
