package dev.varve.index.run.cache;

import dev.varve.index.run.RunConfig;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The filters of unique values that a reader keeps. Thread-safe. */
public sealed interface FilterCache permits DemandedFilters, WriterFilters {
  static FilterCache of(Host host, RunConfig config) {
    return config.preloadFilters()
        ? new WriterFilters(host, config)
        : new DemandedFilters(host, config.filterCacheBytes());
  }

  /** Returns the heap that they take. */
  long bytes();

  long fileBytes();

  long nowNs();

  /** Tells whether a run has to be read for a hash, as it has if its filter is not at hand. */
  boolean mayHold(FilterSlot slot, long hash, long nowNs);

  /** Moves to the runs of a root. The future is done once reads may go on in them. */
  CompletableFuture<Unit> follow(List<? extends FilteredRun> runs);

  /** Frees the filters of a run that has been replaced. */
  void release(FilteredRun run);
}
