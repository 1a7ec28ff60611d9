package dev.varve.db;

/**
 * Rules out entities from memory. It may let through some that do not belong, and never stops one
 * that does. For one thread.
 */
public interface Sieve {
  Sieve OPEN = e -> e;

  /** Returns the entity itself if it may belong, or else a higher one below which none does. */
  long skipFrom(long e);

  default Sieve and(Sieve other) {
    return e -> other.skipFrom(skipFrom(e));
  }
}
