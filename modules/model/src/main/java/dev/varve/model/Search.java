package dev.varve.model;

import java.util.function.IntPredicate;

/** Binary search by a test. */
public final class Search {
  private Search() {}

  /** Returns the first place that passes a test which all later ones pass too, or the size. */
  public static int first(int size, IntPredicate test) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
