package dev.varve.oracle.load;

/**
 * Deals ticks to ranks so that the deal can be counted without replaying it.
 *
 * <p>Tick n goes to the rank that owns the point (n × STRIDE) mod POINTS. The stride is the golden
 * section of the circle, so each rank gets its Zipf share, nearly evenly spaced. How many of the
 * first n points fall in a range is a difference of two sums of floors, and Euclid's algorithm
 * gives those in logarithmic time.
 */
final class Turns {
  private static final long STRIDE = 1_134_903_170;

  private final Zipf zipf;

  Turns(int ranks, double exponent) {
    zipf = new Zipf(ranks, exponent);
  }

  int rankAt(long tick) {
    return zipf.rankAt((int) (tick % Zipf.POINTS * STRIDE % Zipf.POINTS));
  }

  double share(int rank) {
    return zipf.share(rank);
  }

  /** Counts a rank's turns among the first ticks. */
  long count(int rank, long ticks) {
    return sumOfFloors(ticks, Zipf.POINTS - zipf.firstPoint(rank))
        - sumOfFloors(ticks, Zipf.POINTS - zipf.firstPoint(rank + 1));
  }

  /** Returns the tick of a rank's turn, counted from 0. */
  long tickOf(int rank, long turn) {
    // A count strays from its expectation by less than one for each step of Euclid's algorithm.
    long low = (long) (Math.max(0, turn - 48) / share(rank));
    long high = (long) ((turn + 48) / share(rank));
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (count(rank, middle + 1) > turn) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Sums floor((i × STRIDE + offset) / POINTS) for i below a count, modulo 2^64. */
  private static long sumOfFloors(long count, long offset) {
    long n = count;
    long m = Zipf.POINTS;
    long a = STRIDE;
    long b = offset;
    long sum = 0;
    while (true) {
      sum += ((n * (n - 1)) >>> 1) * (a / m) + n * (b / m);
      a %= m;
      long top = Math.multiplyExact(a, n) + b % m;
      if (top < m) {
        return sum;
      }
      n = top / m;
      b = top % m;
      long swapped = m;
      m = a;
      a = swapped;
    }
  }
}
