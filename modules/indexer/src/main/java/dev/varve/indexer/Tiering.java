package dev.varve.indexer;

import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses which neighbours in time to merge, from their sizes alone.
 *
 * <p>Tier 0 holds everything below {@code smallSize}, and each tier above it is {@code fanIn} times
 * larger. A piece counts in the highest tier of itself and all newer pieces, so one that a burst
 * has left behind is swept up with its larger successors. The oldest pieces of a tier are merged
 * once there are {@code fanIn} of them, or enough to make a large piece.
 *
 * <p>Large runs go through {@link #LARGE_TIERS} more tiers, at a pace of their own, so the number
 * of runs follows the logarithm of the store.
 *
 * @param largeSize {@link #due} leaves a piece this large alone, so it makes none of twice the size
 * @param widest the most pieces that an import or a rebuild merges at once, if above the fan-in
 */
public record Tiering(int fanIn, long smallSize, long largeSize, long widest) {
  /** Pieces from one index, included, to another, excluded. */
  record Merge(int from, int to, int tier) {}

  /** Stands for the size of a piece that is already being merged. */
  static final long BUSY = -1;

  private static final int IMPORT_FAN_IN = 64;

  /** By default this ends at 12.8 billion facts. One more, and a manifest could pass its limit. */
  private static final int LARGE_TIERS = 3;

  public Tiering {
    if (fanIn < 2 || smallSize < 1) {
      throw VarveException.invalid("tiers need a fan-in of 2 or more and a positive size");
    }
  }

  public Tiering(int fanIn, long smallSize, long largeSize) {
    this(fanIn, smallSize, largeSize, Long.MAX_VALUE);
  }

  /** Returns the fan-in for a merge that would skip tiers. */
  int widened(int wanted) {
    return Math.clamp(widest, Math.min(fanIn, wanted), wanted);
  }

  /** Returns the policy for a bulk import, which takes large flushes to large size in one merge. */
  Tiering forImport() {
    return new Tiering(
        widened(Math.min(IMPORT_FAN_IN, fanIn * fanIn * fanIn)), smallSize, largeSize);
  }

  /** As {@link #due}, for imported pieces. Once the import has ended, the last ones become one. */
  List<Merge> dueInImport(long[] sizes, boolean ended) {
    long[] walled = Arrays.copyOf(sizes, sizes.length + 1);
    walled[sizes.length] = largeSize;
    return forImport().due(ended ? walled : sizes);
  }

  /** Returns the merges that are due, oldest first, given sizes oldest first. None overlap. */
  List<Merge> due(long[] sizes) {
    int[] tiers = new int[sizes.length];
    int highest = 0;
    for (int i = sizes.length - 1; i >= 0; i--) {
      highest = sizes[i] == BUSY ? 0 : Math.max(highest, tier(sizes[i]));
      tiers[i] = highest;
    }
    List<Merge> merges = new ArrayList<>();
    int from = 0;
    while (from < sizes.length) {
      int to = from;
      long total = 0;
      while (to < sizes.length
          && isOpen(sizes[to])
          && tiers[to] == tiers[from]
          && to - from < fanIn
          && total < largeSize) {
        total += sizes[to++];
      }
      boolean walledIn = to < sizes.length && sizes[to] >= largeSize;
      if (to - from > 1 && (to - from == fanIn || total >= largeSize || walledIn)) {
        merges.add(new Merge(from, to, tier(total)));
      }
      from = Math.max(to, from + 1);
    }
    return merges;
  }

  /** Returns the merges that are due among the large pieces, and any left between them. */
  List<Merge> dueAmongLarge(long[] sizes) {
    int end = sizes.length;
    while (end > 0 && sizes[end - 1] < largeSize) {
      end--;
    }
    Tiering large =
        new Tiering(fanIn, largeSize * fanIn, largeSize * Math.powExact(fanIn, LARGE_TIERS));
    return large.due(Arrays.copyOf(sizes, end));
  }

  /** Tells whether more pieces wait than there would be if every merge kept up. */
  boolean isBehind(long[] sizes) {
    return Arrays.stream(sizes).filter(size -> size < largeSize).count()
        > 2L * fanIn * tier(largeSize);
  }

  private boolean isOpen(long size) {
    return size != BUSY && size < largeSize;
  }

  private int tier(long size) {
    int tier = size >= largeSize ? 1 : 0;
    for (long limit = smallSize; limit <= Math.min(size, largeSize); limit *= fanIn) {
      tier++;
    }
    return tier;
  }
}
