package dev.varve.db;

/**
 * The tunables of a {@link TieredDb}. None changes an answer.
 *
 * @param cacheBytes the heap given to cached families and lookups, while the process's {@link
 *     dev.varve.runtime.HeapBudget} has room
 * @param viewBytes the heap given to sorted views of novelty
 * @param maxFamilyDatoms a family with a longer history is read by slice, such a slice by entity,
 *     and such an entity by attribute
 * @param maxLookupDatoms a value with a longer history is streamed, not cached
 * @param chunkLinks how many hash links the smallest chunk of novelty holds
 * @param readBytes the most heap that one read may hold. All reads together hold a third more
 * @param sieveBytes the heap given to the holders of common values
 */
public record DbConfig(
    long cacheBytes,
    long viewBytes,
    int maxFamilyDatoms,
    int maxLookupDatoms,
    int chunkLinks,
    long readBytes,
    long sieveBytes) {

  /** Gives sieves an eighth as much as the cache. */
  public DbConfig(
      long cacheBytes,
      long viewBytes,
      int maxFamilyDatoms,
      int maxLookupDatoms,
      int chunkLinks,
      long readBytes) {
    this(
        cacheBytes,
        viewBytes,
        maxFamilyDatoms,
        maxLookupDatoms,
        chunkLinks,
        readBytes,
        cacheBytes / 8);
  }

  /** Returns the settings for a peer with a heap of about 450 MiB. */
  public static DbConfig defaults() {
    return new DbConfig(96L << 20, 24L << 20, 1 << 18, 1 << 15, 1 << 14, 80L << 20);
  }

  public DbConfig withCacheBytes(long bytes) {
    return new DbConfig(bytes, viewBytes, maxFamilyDatoms, maxLookupDatoms, chunkLinks, readBytes);
  }
}
