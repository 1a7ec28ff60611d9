package dev.varve.index.run;

/**
 * The sizes of runs as they are written, and the memory of their readers.
 *
 * @param blockBytes the size of a block before compression
 * @param segmentBytes the size at which a segment is closed
 * @param blockCacheBytes the most that a reader keeps of fetched blocks
 * @param filterCacheBytes the most that a reader keeps of filters of unique values
 */
public record RunConfig(
    int blockBytes, int segmentBytes, long blockCacheBytes, long filterCacheBytes) {
  /** Returns the limits of a peer. */
  public static RunConfig defaults() {
    return new RunConfig(8 << 10, 4 << 20, 32L << 20, 40L << 20);
  }

  /** Returns limits that let a transactor keep the filters of a billion unique values. */
  public static RunConfig forTransactor() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return defaults()
        .withCaches(Math.min(256L << 20, heapBytes / 16), Math.min(3L << 30, heapBytes / 3));
  }

  public RunConfig withSizes(int newBlockBytes, int newSegmentBytes) {
    return new RunConfig(newBlockBytes, newSegmentBytes, blockCacheBytes, filterCacheBytes);
  }

  public RunConfig withCaches(long newBlockCacheBytes, long newFilterCacheBytes) {
    return new RunConfig(blockBytes, segmentBytes, newBlockCacheBytes, newFilterCacheBytes);
  }
}
