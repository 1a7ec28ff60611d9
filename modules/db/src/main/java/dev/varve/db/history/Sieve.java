package dev.varve.db.history;

import dev.varve.model.Ids;
import java.util.function.Supplier;

/**
 * Rules out entities from memory. It may let through some that do not belong, and never stops one
 * that does. Asked twice about one that does not belong, it may answer differently. For one thread.
 */
public interface Sieve {
  Sieve OPEN = unused -> true;

  boolean admits(long e);

  /**
   * Names the entities that it is about to be asked about, in any order. A sieve that a relay keeps
   * fetches its verdicts on them here, so this may block.
   */
  default void prepare(Supplier<long[]> entities) {}

  /** Tells whether an entity certainly belongs, so that it need not be read. */
  default boolean vouchesFor(long e) {
    return false;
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
      public void prepare(Supplier<long[]> entities) {
        first.prepare(entities);
        other.prepare(entities);
      }

      @Override
      public boolean admits(long e) {
        return first.admits(e) && other.admits(e);
      }

      @Override
      public boolean vouchesFor(long e) {
        return first.vouchesFor(e);
      }
    };
  }
}
