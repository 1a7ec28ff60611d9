package dev.varve.db.changes;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** The transactions after which something was so, as the ones at which that changed. Immutable. */
final class Periods {
  static final Periods NEVER = new Periods(new long[0]);
  static final Periods ALWAYS = new Periods(new long[] {-1});

  /** Rising. It became so at the first, ceased at the second, and so on. */
  private final long[] flips;

  private Periods(long[] flips) {
    this.flips = flips;
  }

  /** Takes the rising transactions at which something became so and ceased, in turn. */
  static Periods of(long... flips) {
    return new Periods(flips);
  }

  static Periods of(List<Long> flips) {
    return new Periods(flips.stream().mapToLong(Long::longValue).toArray());
  }

  int flips() {
    return flips.length;
  }

  long flip(int place) {
    return flips[place];
  }

  boolean isSameAs(Periods other) {
    return Arrays.equals(flips, other.flips);
  }

  Periods and(Periods other) {
    boolean isThroughout =
        other.flips.length == 1 && flips.length > 0 && other.flips[0] <= flips[0];
    return isThroughout ? this : whileAtLeast(2, other);
  }

  Periods or(Periods other) {
    return flips.length == 0 ? other : whileAtLeast(1, other);
  }

  /** Returns the periods in which at least so many of the two are so. */
  private Periods whileAtLeast(int wanted, Periods other) {
    LongArrayList result = new LongArrayList(flips.length + other.flips.length);
    for (int i = 0, j = 0; i < flips.length || j < other.flips.length; ) {
      long mine = i < flips.length ? flips[i] : Long.MAX_VALUE;
      long theirs = j < other.flips.length ? other.flips[j] : Long.MAX_VALUE;
      i += mine <= theirs ? 1 : 0;
      j += theirs <= mine ? 1 : 0;
      if ((i % 2 + j % 2 >= wanted) != (result.size() % 2 == 1)) {
        result.add(Math.min(mine, theirs));
      }
    }
    return new Periods(result.toArray());
  }
}
