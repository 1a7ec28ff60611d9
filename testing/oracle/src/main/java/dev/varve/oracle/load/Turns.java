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

  /** A count strays from its expectation by less than one for each step of Euclid's algorithm. */
  static final int MOST_STRAY = 48;

  /** The Fibonacci numbers. So many ticks move the point less than any fewer do. */
  private static final long[] LEAPS = new long[44];

  /** How far each leap moves the point, forwards or backwards. */
  private static final long[] SHIFTS = new long[LEAPS.length];

  static {
    for (int i = 0; i < LEAPS.length; i++) {
      LEAPS[i] = i < 2 ? i + 1 : LEAPS[i - 1] + LEAPS[i - 2];
      SHIFTS[i] = shortest(pointAt(LEAPS[i]));
    }
  }

  private final Zipf zipf;

  Turns(int ranks, double exponent) {
    zipf = new Zipf(ranks, exponent);
  }

  int rankAt(long tick) {
    return zipf.rankAt(pointAt(tick));
  }

  Zipf.Slice slice(int part, int parts) {
    return zipf.slice(part, parts);
  }

  static int pointAt(long tick) {
    return (int) (tick % Zipf.POINTS * STRIDE % Zipf.POINTS);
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
    long tick = turnNear(rank, (long) (turn / share(rank)));
    for (long ahead = turn - count(rank, tick); ahead != 0; ahead -= Long.signum(ahead)) {
      tick = adjacentTurn(rank, tick, Long.signum(ahead));
    }
    return tick;
  }

  /** Returns one of a rank's first few turns from a tick on, by ever finer leaps towards it. */
  private long turnNear(int rank, long from) {
    long middle = ((long) zipf.firstPoint(rank) + zipf.firstPoint(rank + 1)) / 2;
    long tick = from;
    for (int i = 0; !zipf.owns(rank, pointAt(tick)); ) {
      long way = shortest(middle - pointAt(tick));
      if (Math.abs(way - SHIFTS[i]) < Math.abs(way)) {
        tick += LEAPS[i];
      } else {
        i = (i + 1) % LEAPS.length;
      }
    }
    return tick;
  }

  /** By the three-gap theorem, a rank's turns are a Fibonacci number of ticks apart. */
  private long adjacentTurn(int rank, long tick, int direction) {
    int point = pointAt(tick);
    int i = 0;
    while (!zipf.owns(rank, Math.floorMod(point + direction * SHIFTS[i], Zipf.POINTS))) {
      i++;
    }
    return tick + direction * LEAPS[i];
  }

  /** Returns a way round the circle as the shorter of its two directions. */
  private static long shortest(long way) {
    return Math.floorMod(way + Zipf.POINTS / 2, (long) Zipf.POINTS) - Zipf.POINTS / 2;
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
