package dev.varve.db.history;

import dev.varve.model.Ids;

/**
 * Rules out entities from memory. It may let through some that do not belong, and never stops one
 * that does. Asked twice about one that does not belong, it may answer differently. For one thread.
 */
public interface Sieve {
  Sieve OPEN = unused -> true;

  boolean admits(long e);

  /** Tells whether an entity certainly belongs, so that it need not be read. */
  default boolean vouchesFor(long e) {
    return false;
  }

  /**
   * Returns some of a sorted list, with all that belong. It may keep notes on an array it knows.
   */
  default long[] shortlist(long[] entities) {
    return entities;
  }

  /** The schema's family and the transactions are in no table of holders. */
  static boolean alwaysPasses(long e) {
    return !Ids.isOrdinary(e);
  }

  /** Lets through what both do, and vouches as this one does. */
  default Sieve and(Sieve other) {
    Sieve first = this;
    return new Sieve() {
      @Override
      public boolean admits(long e) {
        return first.admits(e) && other.admits(e);
      }

      @Override
      public boolean vouchesFor(long e) {
        return first.vouchesFor(e);
      }

      @Override
      public long[] shortlist(long[] entities) {
        long[] one = first.shortlist(entities);
        long[] another = other.shortlist(entities);
        return one.length < another.length ? one : another;
      }
    };
  }
}
