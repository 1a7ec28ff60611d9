package dev.varve.index.run.read;

import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;

/** Decides whether a short read of one run fetches more than its own blocks. */
record Lookup(OpenRun run, Scan scan) {
  private static final int SMALL_FAMILY_DATOMS = 8;

  /** Neighbours spare a cold reader most of its messages, and waste at most one cacheful. */
  boolean readsAround(Extent extent) {
    return run.fetcher.wantsMoreOf(extent.segment(run.ref.job()))
        && isAmongMany(extent)
        && extent.section() == Order.of(scan.index()).live();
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

  private boolean hasSmallFamilies(Extent extent) {
    long first = Ids.family(Key.firstNumber(Key.withoutSection(extent.firstKey())));
    long last = Ids.family(Key.firstNumber(Key.withoutSection(extent.lastKey())));
    return extent.rows() <= SMALL_FAMILY_DATOMS * run.families.rangeCardinality(first, last + 1);
  }
}
