package dev.varve.index.run;

import java.util.function.IntPredicate;

/** Binary search over anything with numbered places. */
final class Search {
  private Search() {}

  /** Returns how many places pass a test which, once it fails, fails for all later ones. */
  static int count(int places, IntPredicate leading) {
    int low = 0;
    int high = places;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (leading.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
