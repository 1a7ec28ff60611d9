package dev.varve.tx;

import dev.varve.model.Index;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a list of short scans into what may be fetched at once. A fetch holds all its blocks until
 * the last has come, so each slice is to be used before the next is fetched.
 */
public final class Slices {
  private static final int MOST_LOOKUPS = 512;

  /** An entity brings its family, which may take megabytes. */
  private static final int LOOKUPS_PER_ENTITY = 16;

  private Slices() {}

  public static List<List<Scan>> of(List<Scan> scans) {
    List<List<Scan>> slices = new ArrayList<>(1);
    for (int from = 0, to = 0; from < scans.size(); from = to) {
      for (int lookups = 0; to < scans.size() && lookups < MOST_LOOKUPS; to++) {
        lookups += scans.get(to).index() == Index.EAVT ? LOOKUPS_PER_ENTITY : 1;
      }
      slices.add(scans.subList(from, to));
    }
    return slices;
  }
}
