package dev.varve.index.run.cache;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps every filter, for a writer: as {@link FilterFiles} or {@link PreloadedFilters}. */
final class WriterFilters implements FilterCache {
  private final Host host;
  private final PreloadedFilters preloaded;
  private final @Nullable FilterFiles files;

  WriterFilters(Host host, RunConfig config) {
    this.host = host;
    files = config.filterFileBytes() == 0 ? null : new FilterFiles(host, config.filterFileBytes());
    preloaded = new PreloadedFilters(host, config.filterCacheBytes());
  }

  @Override
  public long bytes() {
    return preloaded.bytes();
  }

  @Override
  public long fileBytes() {
    return files == null ? 0 : files.bytes();
  }

  @Override
  public long nowNs() {
    return host.nowNs();
  }

  @Override
  public boolean mayHold(FilterSlot slot, long hash, long nowNs) {
    return !slot.rulesOut(hash, nowNs);
  }

  @Override
  public CompletableFuture<Unit> follow(List<? extends FilteredRun> runs) {
    List<FilterSlot> inFiles = new ArrayList<>();
    List<FilterSlot> inHeap = new ArrayList<>();
    for (FilteredRun run : runs) {
      for (AttributeStats stats : run.attributes()) {
        FilterSlot slot = run.filter(stats.a());
        if (slot != null) {
          (files != null && files.takes(slot) ? inFiles : inHeap).add(slot);
        }
      }
    }
    return Unit.all(
        List.of(preloaded.follow(inHeap), files == null ? Unit.done() : files.follow(inFiles)));
  }

  @Override
  public void release(FilteredRun run) {
    preloaded.release(run);
    if (files != null) {
      files.release(run);
    }
  }
}
