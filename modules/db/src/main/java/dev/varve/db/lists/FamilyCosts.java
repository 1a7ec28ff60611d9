package dev.varve.db.lists;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Counts what families have cost, up to {@link #MOST}, in a table of fixed size. Thread-safe, but a
 * race may lose a count.
 *
 * <p>A family may take either of two counters. Two that had to share one, and were read in turn,
 * would wipe out each other's costs for ever.
 */
public final class FamilyCosts {
  private static final int COUNT_BITS = 7;

  static final int MOST = (1 << COUNT_BITS) - 1;

  /** Each has part of a family's number, and what it has cost since it took the place. */
  private final AtomicIntegerArray counters;

  public FamilyCosts(long counters) {
    this.counters = new AtomicIntegerArray(2 * Math.clamp(counters / 2, 1, 1 << 21));
  }

  public int of(long family) {
    return costIn(counters.getPlain(placeOf(family)), family);
  }

  public void charge(long family, int cost) {
    int place = placeOf(family);
    int total = Math.min(costIn(counters.getPlain(place), family) + cost, MOST);
    counters.setPlain(place, (int) family << COUNT_BITS | total);
  }

  /** Frees the counter of a family that has one. */
  public void forget(long family) {
    counters.setPlain(placeOf(family), 0);
  }

  /** Returns the family's own counter, or else the lower of the two. */
  private int placeOf(long family) {
    int first = (int) (family % counters.length());
    int second = first ^ 1;
    int one = counters.getPlain(first);
    int other = counters.getPlain(second);
    return costIn(one, family) > 0 || (costIn(other, family) == 0 && (one & MOST) <= (other & MOST))
        ? first
        : second;
  }

  private static int costIn(int counter, long family) {
    return (counter & ~MOST) == (int) family << COUNT_BITS ? counter & MOST : 0;
  }
}
