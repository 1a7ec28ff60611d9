package dev.varve.index.run.read;

import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.Order;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;

/** Guesses from a run's manifest how many datoms a read finds in it. */
final class Estimates {
  /** The share of an attribute that passes a bound of which the directory can tell nothing. */
  private static final double SHARE_PER_BOUND = 1 / 3.0;

  private static final double DATOMS_PER_ENTITY = 8;

  private Estimates() {}

  static double of(OpenRun run, Runs.Read read) {
    Scan scan = read.scan();
    if (!run.overlaps(read.afterT(), read.upToT())
        || !run.mayHoldEntities(scan.firstE(), scan.lastE())) {
      return 0;
    }
    RunRef ref = run.ref;
    double covered = Math.min(ref.lastT(), read.upToT()) - Math.max(ref.afterT(), read.afterT());
    boolean net = read.netOnly() && run.within(read.afterT(), read.upToT());
    double datoms = 0;
    if (scan.a() == Scan.ANY) {
      for (AttributeStats stats : run.attributes()) {
        datoms += stats.isIn(Order.of(scan.index())) ? of(run, stats, read, net) : 0;
      }
    } else {
      AttributeStats stats = run.stats(scan.a());
      datoms = stats == null ? 0 : of(run, stats, read, net);
    }
    if (scan.firstE() == scan.lastE()) {
      datoms =
          Math.min(datoms * entityShare(run, scan), scan.a() == Scan.ANY ? DATOMS_PER_ENTITY : 1);
    } else {
      datoms *= entityShare(run, scan);
    }
    return datoms * covered / (ref.lastT() - ref.afterT());
  }

  private static double of(OpenRun run, AttributeStats stats, Runs.Read read, boolean net) {
    Scan scan = read.scan();
    Order order = Order.of(scan.index());
    double live = net ? 1 - stats.retired()[order.code] / (double) stats.datoms() : 1;
    Object sole = scan.soleValue();
    if (sole == null) {
      return stats.datoms() * live * valueShare(run, stats, read);
    }
    long hash = Key.hash(sole);
    long asserted = stats.frequency(hash, true);
    long retracted = stats.frequency(hash, false);
    if (asserted + retracted == 0) {
      return stats.usualFrequency() * live;
    }
    // A retraction of what an earlier run asserted is not retired, and has to be walked through.
    long kept = asserted + retracted - (net ? stats.retired()[order.code] : 0);
    return Math.max(Math.max(1, kept), Math.abs(asserted - retracted));
  }

  /** A transaction counts as a family of its own. */
  private static double entityShare(OpenRun run, Scan scan) {
    RunRef ref = run.ref;
    if (scan.firstE() <= 0 && Ids.isTransaction(scan.lastE())) {
      return 1;
    }
    if (Ids.isTransaction(scan.firstE())) {
      long first = Math.max(Ids.t(scan.firstE()), ref.afterT() + 1);
      long last = Math.min(Ids.t(scan.lastE()), ref.lastT());
      return Math.max(0, last - first + 1) / (double) (ref.lastT() - ref.afterT());
    }
    long first = Ids.family(Math.max(0, scan.firstE()));
    long last = Ids.family(Math.min(scan.lastE(), Ids.FIRST_TRANSACTION - 1));
    long all = run.families.getLongCardinality();
    return all == 0 ? 1 : run.families.rangeCardinality(first, last + 1) / (double) all;
  }

  /** Counts the extents that a range covers, and half of each in which it ends. */
  private static double valueShare(OpenRun run, AttributeStats stats, Runs.Read read) {
    Scan scan = read.scan();
    int bounds = (scan.from() == null ? 0 : 1) + (scan.to() == null ? 0 : 1);
    if (bounds == 0 || scan.index() != Index.AVET || !stats.inAvet()) {
      return Math.pow(SHARE_PER_BOUND, bounds);
    }
    KeyRange keys = KeyRange.of(read);
    byte[] from = Key.stored(Order.AVET.live(), keys.from());
    byte[] to = Key.stored(Order.AVET.live(), keys.to());
    double live = Math.max(1, stats.datoms() - stats.retired()[Order.AVET.code]);
    double rows = 0;
    for (Extent extent : run.extents(from, to)) {
      int cuts =
          (scan.from() != null && Key.compare(from, extent.firstKey()) > 0 ? 1 : 0)
              + (scan.to() != null && Key.compare(to, extent.lastKey()) < 0 ? 1 : 0);
      rows += Math.min((double) extent.rows(), live) * Math.pow(SHARE_PER_BOUND, cuts);
    }
    return Math.min(1, rows / live);
  }
}
