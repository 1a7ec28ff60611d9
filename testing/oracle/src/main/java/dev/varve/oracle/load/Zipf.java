package dev.varve.oracle.load;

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

  int rankAt(int point) {
    int found = Arrays.binarySearch(firstPoints, point);
    return found >= 0 ? found : -found - 2;
  }
}
