package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.util.Arrays;

/** Divides the numbers below {@link #POINTS} among ranks, in Zipf's proportions. */
final class Zipf {
  /** The 46th Fibonacci number, which {@link Turns} relies on. */
  static final int POINTS = 1_836_311_903;

  private final int[] firstPoints;

  Zipf(int ranks, double exponent) {
    double[] sums = new double[ranks + 1];
    for (int rank = 1; rank <= ranks; rank++) {
      sums[rank] = sums[rank - 1] + StrictMath.pow(rank, -exponent);
    }
    firstPoints = new int[ranks + 1];
    Arrays.setAll(firstPoints, rank -> (int) Math.round(sums[rank] / sums[ranks] * POINTS));
  }

  int firstPoint(int rank) {
    return firstPoints[rank];
  }

  double share(int rank) {
    return (firstPoints[rank + 1] - firstPoints[rank]) / (double) POINTS;
  }

  boolean owns(int rank, int point) {
    return firstPoints[rank] <= point && point < firstPoints[rank + 1];
  }

  int rankAt(int point) {
    return floor(firstPoints, point);
  }

  Slice slice(int part, int parts) {
    return new Slice(part, parts);
  }

  /** The ranks that leave one remainder, in tables small enough to stay in a processor's cache. */
  final class Slice {
    private final int part;
    private final int parts;
    private final int[] starts;

    /** How many points the earlier ranks of the slice own. */
    private final int[] sums;

    private Slice(int part, int parts) {
      this.part = part;
      this.parts = parts;
      starts = new int[Math.ceilDiv(firstPoints.length - 1 - part, parts)];
      sums = new int[starts.length + 1];
      for (int i = 0; i < starts.length; i++) {
        starts[i] = firstPoints[part + i * parts];
        sums[i + 1] = sums[i] + firstPoints[part + i * parts + 1] - starts[i];
      }
    }

    double share() {
      return sums[starts.length] / (double) POINTS;
    }

    boolean owns(int point) {
      int i = floor(starts, point);
      return i >= 0 && point - starts[i] < sums[i + 1] - sums[i];
    }

    int draw(Dice dice) {
      return part + parts * floor(sums, dice.index(sums[starts.length]));
    }
  }

  private static int floor(int[] sorted, int value) {
    int found = Arrays.binarySearch(sorted, value);
    return found >= 0 ? found : -found - 2;
  }
}
