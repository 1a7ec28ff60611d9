package dev.varve.index.run;

import dev.varve.model.Ids;
import dev.varve.model.VarveException;

/**
 * The sizes of runs as they are written, and the memory of their readers. A reader need not know
 * the sizes with which a run was written.
 *
 * @param blockBytes about the size of a block before it is encoded, which shrinks it 2 to 3 times.
 *     Blocks for point reads are a quarter of it
 * @param segmentBytes the size at which a segment is closed
 * @param familiesPerShard how many neighbouring families keep their EAVT on the same nodes
 * @param sortBytes how much a read sorts at a time, of an attribute that AVET lacks. A merge sorts
 *     four times as much
 * @param blockCacheBytes the most that a reader keeps of fetched blocks
 * @param filterCacheBytes the most that a reader keeps of filters of unique values
 * @param preloadFilters whether filters are loaded with their run, and not once they are in demand
 * @param filterFileBytes the size from which a preloaded filter is kept on disk, or 0 with no disk
 * @param diskCacheBytes the most that copies of segments take in the data directory
 * @param columnBytes the most that a reader keeps of the values that lists ask for
 */
public record RunConfig(
    int blockBytes,
    int segmentBytes,
    int familiesPerShard,
    int sortBytes,
    long blockCacheBytes,
    long filterCacheBytes,
    boolean preloadFilters,
    long filterFileBytes,
    long diskCacheBytes,
    long columnBytes) {
  /** The shard of an extent that may lie anywhere. */
  public static final long ANYWHERE = -1;

  private static final int MOST_BLOCK_BYTES = 128 << 10;

  public RunConfig {
    if (blockBytes < 1
        || blockBytes > MOST_BLOCK_BYTES
        || segmentBytes < 1
        || familiesPerShard < 1) {
      throw VarveException.invalid(
          "a run's sizes must be positive, and its blocks at most " + MOST_BLOCK_BYTES + " bytes");
    }
  }

  /** Makes one with no {@link #withLocalCopies local copies}. */
  public RunConfig(
      int blockBytes,
      int segmentBytes,
      int familiesPerShard,
      int sortBytes,
      long blockCacheBytes,
      long filterCacheBytes,
      boolean preloadFilters,
      long filterFileBytes) {
    this(
        blockBytes,
        segmentBytes,
        familiesPerShard,
        sortBytes,
        blockCacheBytes,
        filterCacheBytes,
        preloadFilters,
        filterFileBytes,
        0,
        0);
  }

  /** Returns the limits of a peer. */
  public static RunConfig defaults() {
    return new RunConfig(8 << 10, 4 << 20, 4096, 16 << 20, 96L << 20, 40L << 20, false, 0);
  }

  /** Returns the limits of a transactor. Filters take only what they need of theirs. */
  public static RunConfig forTransactor() {
    return forTransactor(Runtime.getRuntime().maxMemory());
  }

  public static RunConfig forTransactor(long heapBytes) {
    return defaults()
        .withCaches(Math.min(256L << 20, heapBytes / 16), heapBytes / 2)
        .withPreloadedFilters();
  }

  /** Returns the limits of a relay, which keeps blocks for all its peers. */
  public static RunConfig forRelay(long heapBytes) {
    return defaults()
        .withCaches(heapBytes / 16, heapBytes / 16)
        .withLocalCopies(0, heapBytes / 16 * 3);
  }

  /**
   * Returns smaller caches, for a peer that reads for itself only in long scans, or while no relay
   * answers.
   */
  public RunConfig besideRelay() {
    return withCaches(blockCacheBytes / 6, filterCacheBytes / 2);
  }

  public RunConfig withSizes(int newBlockBytes, int newSegmentBytes) {
    return new RunConfig(
        newBlockBytes,
        newSegmentBytes,
        familiesPerShard,
        sortBytes,
        blockCacheBytes,
        filterCacheBytes,
        preloadFilters,
        filterFileBytes,
        diskCacheBytes,
        columnBytes);
  }

  public RunConfig withCaches(long newBlockCacheBytes, long newFilterCacheBytes) {
    return new RunConfig(
        blockBytes,
        segmentBytes,
        familiesPerShard,
        sortBytes,
        newBlockCacheBytes,
        newFilterCacheBytes,
        preloadFilters,
        filterFileBytes,
        diskCacheBytes,
        columnBytes);
  }

  /**
   * Loads each run's filters as it is opened, so that a new unique value is asked of few runs from
   * the start. That gain was not measured alone. It is off because 500 cold peers would fetch 12 GB
   * before their first answers. Turn it on in a process that checks every new value, as {@link
   * #forTransactor} does. See journal/run-format.md.
   */
  public RunConfig withPreloadedFilters() {
    return new RunConfig(
        blockBytes,
        segmentBytes,
        familiesPerShard,
        sortBytes,
        blockCacheBytes,
        filterCacheBytes,
        true,
        filterFileBytes,
        diskCacheBytes,
        columnBytes);
  }

  /**
   * Keeps preloaded filters of at least so many bytes in the data directory. At 50 billion facts
   * and a heap of 16 GiB, a transaction then made 0.12 requests to storage, and not 1.60. It is off
   * because it needs a directory of the process's own, and on for every transactor that has one.
   * See journal/growth.md.
   */
  public RunConfig withFilterFiles(long leastBytes) {
    return new RunConfig(
        blockBytes,
        segmentBytes,
        familiesPerShard,
        sortBytes,
        blockCacheBytes,
        filterCacheBytes,
        preloadFilters,
        leastBytes,
        diskCacheBytes,
        columnBytes);
  }

  /**
   * Copies the segments in most demand to the data directory, and keeps the values that lists ask
   * for in columns. Each spares a read its round trips to storage. They are off because they need a
   * directory and a large heap, and on for relays. See journal/cold-claims.md.
   */
  public RunConfig withLocalCopies(long newDiskCacheBytes, long newColumnBytes) {
    return new RunConfig(
        blockBytes,
        segmentBytes,
        familiesPerShard,
        sortBytes,
        blockCacheBytes,
        filterCacheBytes,
        preloadFilters,
        filterFileBytes,
        newDiskCacheBytes,
        newColumnBytes);
  }

  /** Returns the size below which an extent is not worth a file of its own. */
  public int smallSegmentBytes() {
    return segmentBytes / 16;
  }

  /** Returns the shard on which an entity's EAVT belongs. */
  public long shard(long e) {
    return Ids.isTransaction(e) ? ANYWHERE : Ids.family(e) / familiesPerShard;
  }
}
