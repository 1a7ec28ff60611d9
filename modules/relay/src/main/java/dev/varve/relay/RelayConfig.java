package dev.varve.relay;

import dev.varve.db.DbConfig;
import dev.varve.index.run.RunConfig;

/**
 * A relay's memory. None of it changes an answer.
 *
 * @param cacheBytes the memory outside the heap for recently written families
 * @param indexBytes the heap for finding them
 * @param noveltyBytes the most heap for unindexed transactions
 * @param db the heap for other histories, single values and the holders of common values
 * @param runs the heap for blocks and filters
 * @param saveAfter the fewest transactions between two saves of the cache, or 0 with no disk
 * @param recentTransactions a start with nothing loads the families that so many have written
 */
public record RelayConfig(
    long cacheBytes,
    long indexBytes,
    long noveltyBytes,
    DbConfig db,
    RunConfig runs,
    long saveAfter,
    long recentTransactions) {
  /** Nearly every open claim of the standard load is written within so many transactions. */
  private static final long RECENT = 3_000_000;

  /** A restart replays so many in a few seconds. */
  private static final long SAVE_AFTER = 300_000;

  public RelayConfig(
      long cacheBytes, long indexBytes, long noveltyBytes, DbConfig db, RunConfig runs) {
    this(cacheBytes, indexBytes, noveltyBytes, db, runs, 0, RECENT);
  }

  /**
   * Divides up a heap, of which about a third is left for garbage, and takes twice as much outside
   * it.
   */
  public static RelayConfig forHeap(long heapBytes) {
    DbConfig peer = DbConfig.defaults();
    DbConfig db =
        new DbConfig(
            heapBytes / 8,
            peer.viewBytes(),
            peer.maxFamilyDatoms(),
            peer.maxLookupDatoms(),
            peer.chunkLinks(),
            peer.readBytes(),
            heapBytes / 16);
    return new RelayConfig(
        2 * heapBytes, heapBytes / 12, heapBytes / 8, db, RunConfig.forRelay(heapBytes));
  }

  public RelayConfig withCacheBytes(long bytes) {
    return new RelayConfig(
        bytes, indexBytes, noveltyBytes, db, runs, saveAfter, recentTransactions);
  }

  /** Returns the same for a relay that has a data directory. */
  public RelayConfig withDisk() {
    return new RelayConfig(
            cacheBytes, indexBytes, noveltyBytes, db, runs, SAVE_AFTER, recentTransactions)
        .withDiskCacheBytes(Long.MAX_VALUE);
  }

  /** Limits the copies of segments, which in any case take no more disk than they leave free. */
  public RelayConfig withDiskCacheBytes(long bytes) {
    RunConfig copying = runs.withLocalCopies(bytes, runs.columnBytes());
    return new RelayConfig(
        cacheBytes, indexBytes, noveltyBytes, db, copying, saveAfter, recentTransactions);
  }
}
