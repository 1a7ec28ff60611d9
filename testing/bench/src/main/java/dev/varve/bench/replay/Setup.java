package dev.varve.bench.replay;

import dev.varve.db.DbConfig;
import dev.varve.index.run.RunConfig;
import java.util.function.IntUnaryOperator;

/**
 * How the peers of one replay are made.
 *
 * @param adopted gives the flush whose root a peer moves to, from the newest that it has heard of
 * @param forgetsAfter from this flush on, a peer keeps only its blocks when it moves to a new root
 * @param datalog whether the peers make the load's Datalog reads too
 */
public record Setup(
    DbConfig db, RunConfig runs, IntUnaryOperator adopted, int forgetsAfter, boolean datalog) {
  /** Returns a peer's defaults, with its caches scaled. */
  public static Setup defaults(Shape shape, boolean datalog) {
    DbConfig db = DbConfig.defaults();
    RunConfig runs = RunConfig.defaults();
    return new Setup(db, runs, flush -> flush, Integer.MAX_VALUE, datalog)
        .withCaches(shape.share(db.cacheBytes()), shape.share(runs.blockCacheBytes()));
  }

  public Setup withCaches(long familyBytes, long blockBytes) {
    return new Setup(
        db.withCacheBytes(familyBytes),
        runs.withCaches(blockBytes, runs.filterCacheBytes()),
        adopted,
        forgetsAfter,
        datalog);
  }

  public Setup preloadingFilters() {
    return new Setup(db, runs.withPreloadedFilters(), adopted, forgetsAfter, datalog);
  }

  public Setup adopting(IntUnaryOperator newAdopted) {
    return new Setup(db, runs, newAdopted, forgetsAfter, datalog);
  }

  public Setup forgettingAfter(int flush) {
    return new Setup(db, runs, adopted, flush, datalog);
  }
}
