package dev.varve.query.rows;

import dev.varve.model.Keyword;
import dev.varve.query.value.Entity;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Drops most repeated tuples before they are sorted, when many rows give few of them. It remembers
 * one small tuple for each hash, and gives up once that proves to save little.
 */
public final class RecentTuples {
  /** Fewer rows than this are sorted quickly anyway. */
  public static final int WORTH_IT = 1024;

  private static final int LARGEST_BYTES = 256;
  private static final int ROWS_A_SLOT_IN_A_TRIAL = 2;
  private static final int LEAST_SHARE = 4;

  private final @Nullable Object[] @Nullable [] slots;
  private int rows;
  private int repeats;
  private boolean gaveUp;

  public RecentTuples(long maxBytes) {
    slots = new Object[(int) Math.max(1, maxBytes / LARGEST_BYTES)][];
  }

  /** Returns true only if the very same tuple, spelled in the same way, has come before. */
  public boolean repeats(@Nullable Object[] tuple) {
    if (gaveUp) {
      return false;
    }
    if (++rows > ROWS_A_SLOT_IN_A_TRIAL * slots.length) {
      gaveUp = repeats < rows / LEAST_SHARE;
      rows = 0;
      repeats = 0;
    }
    if (!isPlain(tuple) || Rows.rowBytes(tuple) > LARGEST_BYTES) {
      return false;
    }
    long hash = Integer.toUnsignedLong(Arrays.hashCode(tuple) * 0x9E3779B9);
    int slot = (int) ((hash * slots.length) >>> Integer.SIZE);
    if (Arrays.equals(slots[slot], tuple)) {
      repeats++;
      return true;
    }
    slots[slot] = tuple;
    return false;
  }

  /** Two collections can be equal though their decimals are spelled differently. */
  private static boolean isPlain(@Nullable Object[] tuple) {
    for (Object value : tuple) {
      if (!(value instanceof Entity
          || value instanceof Long
          || value instanceof String
          || value instanceof Keyword
          || value instanceof Instant
          || value instanceof BigDecimal
          || value instanceof Boolean)) {
        return false;
      }
    }
    return true;
  }
}
