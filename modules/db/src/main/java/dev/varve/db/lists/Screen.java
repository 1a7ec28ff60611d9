package dev.varve.db.lists;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The union of two bitmaps, behind a small table of bits that rules out most other families in a
 * few nanoseconds. A list of mostly closed claims asks about thousands, and a compressed bitmap has
 * to search for each. The table is built at first use. Thread-safe.
 */
final class Screen {

  private final RoaringBitmap first;
  private final RoaringBitmap second;
  private final int words;

  /** Whether the table has a bit for every family up to the last, so that none shares one. */
  private final boolean exact;

  private final long heapBytes;
  private volatile long @Nullable [] folded;

  Screen(RoaringBitmap first, RoaringBitmap second, int bitsPerFamily) {
    this.first = first;
    this.second = second;
    long bits = bitsPerFamily * (first.getLongCardinality() + second.getLongCardinality());
    long everyFamily = Math.max(end(first), end(second));
    words = Integer.highestOneBit((int) (Math.min(bits, everyFamily) / Long.SIZE) * 2 + 1);
    exact = everyFamily < (long) words * Long.SIZE;
    heapBytes =
        (long) words * Long.BYTES + first.getLongSizeInBytes() + second.getLongSizeInBytes();
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean contains(int family) {
    long[] bits = folded;
    if (bits == null) {
      bits = fold();
    }
    return (bits[(family >>> 6) & (bits.length - 1)] & (1L << family)) != 0
        && (exact ? family >>> 6 < words : first.contains(family) || second.contains(family));
  }

  private long[] fold() {
    long[] bits = new long[words];
    for (RoaringBitmap bitmap : List.of(first, second)) {
      bitmap.forEach((int family) -> bits[(family >>> 6) & (words - 1)] |= 1L << family);
    }
    folded = bits;
    return bits;
  }

  private static long end(RoaringBitmap bitmap) {
    return bitmap.isEmpty() ? 0 : Integer.toUnsignedLong(bitmap.last());
  }
}
