package dev.varve.index.run.cache;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.index.run.read.OpenRun;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The filters that a reader keeps: those in demand, as {@link Residents}, or for a writer all, as
 * {@link PreloadedFilters} and {@link FilterFiles}. Thread-safe.
 */
public final class FilterCache {
  /** A read without a filter is taken to waste this much: a block, a message and a wait. */
  private static final long BYTES_PER_MISS = 32 << 10;

  /** The place of one attribute's filter in one run. */
  public static final class Slot extends Residents.Slot<ValueFilter> {
    final AttributeStats stats;
    volatile @Nullable ValueFilter preloaded;
    volatile @Nullable FilterFile file;

    /** Whether its file could not be written, so that it has to be kept in the heap. */
    volatile boolean diskFailed;

    public Slot(OpenRun run, AttributeStats stats) {
      super(run, (long) stats.filterWords() * Long.BYTES);
      this.stats = stats;
    }

    /** Tells whether the filter is loaded and lacks a hash. */
    public boolean rulesOut(long hash, long nowNs) {
      FilterFile filed = file;
      if (filed != null) {
        return !filed.mayHold(hash);
      }
      ValueFilter loaded = held(nowNs);
      return loaded != null && !loaded.mayHold(hash);
    }

    long wholeBytes() {
      return FilterWidths.bytes(stats, ValueFilter.GROUP_WORDS);
    }

    private @Nullable ValueFilter held(long nowNs) {
      ValueFilter filter = preloaded;
      return filter != null ? filter : use(nowNs);
    }

    @Override
    ValueFilter read() {
      return ValueFilter.read(run, stats);
    }

    @Override
    long bytes(ValueFilter filter) {
      return filter.bytes();
    }

    @Override
    public String toString() {
      return "a filter of " + run;
    }
  }

  private final Host host;
  private final Residents residents;
  private final @Nullable PreloadedFilters preloaded;
  private final @Nullable FilterFiles files;

  public FilterCache(Host host, RunConfig config) {
    long limitBytes = config.filterCacheBytes();
    boolean preloads = config.preloadFilters();
    this.host = host;
    this.files =
        config.filterFileBytes() == 0 ? null : new FilterFiles(host, config.filterFileBytes());
    this.residents = new Residents(host, limitBytes, BYTES_PER_MISS, _ -> {});
    this.preloaded = preloads ? new PreloadedFilters(host, limitBytes) : null;
    if (!preloads) {
      HeapBudget.of(host).cache("filters", limitBytes, residents::resize);
    }
  }

  public long bytes() {
    return preloaded == null ? residents.bytes() : preloaded.bytes();
  }

  public long fileBytes() {
    return files == null ? 0 : files.bytes();
  }

  public long nowNs() {
    return host.nowNs();
  }

  public boolean mayHold(Slot slot, long hash, long nowNs) {
    if (preloaded == null && slot.held(nowNs) == null) {
      residents.missed(slot);
    }
    return !slot.rulesOut(hash, nowNs);
  }

  /** As {@link PreloadedFilters#follow}, if filters are preloaded. */
  public CompletableFuture<Unit> follow(List<OpenRun> runs) {
    if (preloaded == null) {
      return Unit.done();
    }
    List<Slot> inFiles = new ArrayList<>();
    List<Slot> inHeap = new ArrayList<>();
    for (OpenRun run : runs) {
      for (AttributeStats stats : run.attributes()) {
        Slot slot = run.filter(stats.a());
        if (slot != null) {
          (files != null && files.takes(slot) ? inFiles : inHeap).add(slot);
        }
      }
    }
    return Unit.all(
        List.of(preloaded.follow(inHeap), files == null ? Unit.done() : files.follow(inFiles)));
  }

  public void release(OpenRun run) {
    residents.release(run);
    if (preloaded != null) {
      preloaded.release(run);
    }
    if (files != null) {
      files.release(run);
    }
  }
}
