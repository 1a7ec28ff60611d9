package dev.varve.index.run.read;

import dev.varve.index.run.cache.BlockCache;
import dev.varve.index.run.cache.Slab;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import org.jspecify.annotations.Nullable;

/** Decides what a short read of one run brings into memory besides its own blocks. */
record Lookup(OpenRun run, BlockCache cache, Scan scan) {
  private static final int SMALL_FAMILY_DATOMS = 8;

  /** Up to about this size, a run's families share segments away from their own shards. */
  private static final long SMALL_RUN_DATOMS = 10_000_000;

  /** Returns the blocks that are kept whole for such reads, if there are any. */
  @Nullable Slab whole(Extent extent) {
    return cache.isLarge() ? run.wholes.held(extent, leadingAttribute()) : null;
  }

  /** Notes that the read goes to storage, and tells whether to fetch the next few blocks too. */
  boolean missed(Extent extent) {
    boolean amongMany = isAmongMany(extent);
    if (cache.isLarge()
        && (amongMany
            || isForAList()
            || isAboutTransactions()
            || run.ref.datoms() <= SMALL_RUN_DATOMS)) {
      run.wholes.missed(extent, leadingAttribute());
    }
    // Neighbours spare a cold peer most of its messages, and waste at most one cacheful.
    return cache.hasRoom() && amongMany && extent.section() == Order.of(scan.index()).live();
  }

  /** Tells whether it is for a unique value or a small family, which readers want at random. */
  private boolean isAmongMany(Extent extent) {
    return scan.index() == Index.EAVT
        ? scan.firstE() < scan.lastE()
            && Ids.family(scan.firstE()) == Ids.family(scan.lastE())
            && !Ids.isTransaction(scan.lastE())
            && hasSmallFamilies(extent)
        : scan.index() == Index.AVET && scan.soleValue() != null && run.filter(scan.a()) != null;
  }

  /**
   * Tells whether it is for an entity's referrers, or for the name of one. A list asks every run
   * for those, and all of them together are a small part of the store.
   */
  private boolean isForAList() {
    return scan.index() == Index.VAET
        ? scan.soleValue() != null
        : scan.index() == Index.AEVT
            && scan.firstE() == scan.lastE()
            && run.filter(scan.a()) != null;
  }

  private boolean hasSmallFamilies(Extent extent) {
    long first = Ids.family(Key.firstNumber(Key.withoutSection(extent.firstKey())));
    long last = Ids.family(Key.firstNumber(Key.withoutSection(extent.lastKey())));
    return extent.rows() <= SMALL_FAMILY_DATOMS * run.families.rangeCardinality(first, last + 1);
  }

  /** Tells whether it is for a date or an author, which any claim's past may need. */
  private boolean isAboutTransactions() {
    return scan.index() == Index.AVET
        ? scan.a() == BuiltIns.TX_INSTANT
        : Ids.isTransaction(scan.firstE());
  }

  private int leadingAttribute() {
    return scan.index() == Index.AVET || scan.index() == Index.AEVT ? scan.a() : Scan.ANY;
  }
}
