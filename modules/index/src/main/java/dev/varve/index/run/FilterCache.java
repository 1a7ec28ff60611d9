package dev.varve.index.run;

import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/** The filters that a reader keeps, as {@link Residents}. Thread-safe. */
final class FilterCache {
  /** A read without a filter is taken to waste this much: a block, a message and a wait. */
  private static final long BYTES_PER_MISS = 32 << 10;

  /** The place of one attribute's filter in one run. */
  static final class Slot extends Residents.Slot<ValueFilter> {
    private final AttributeStats stats;

    Slot(OpenRun run, AttributeStats stats) {
      super(run, (long) stats.filterWords() * Long.BYTES);
      this.stats = stats;
    }

    /** Tells whether the filter is loaded and lacks a hash. */
    boolean rulesOut(long hash, long nowNs) {
      ValueFilter loaded = use(nowNs);
      return loaded != null && !loaded.mayHold(hash);
    }

    @Override
    ValueFilter read() {
      return ValueFilter.read(run, stats);
    }

    @Override
    long bytes(ValueFilter filter) {
      return (long) filter.words().length * Long.BYTES;
    }

    @Override
    public String toString() {
      return "a filter of " + run;
    }
  }

  private final Host host;
  private final Residents residents;

  FilterCache(Host host, long limitBytes) {
    this.host = host;
    this.residents = new Residents(host, limitBytes, BYTES_PER_MISS, _ -> {});
    HeapBudget.of(host).cache("filters", limitBytes, residents::resize);
  }

  long bytes() {
    return residents.bytes();
  }

  long nowNs() {
    return host.nowNs();
  }

  boolean mayHold(Slot slot, long hash, long nowNs) {
    ValueFilter loaded = slot.use(nowNs);
    if (loaded == null) {
      residents.missed(slot);
    }
    return loaded == null || loaded.mayHold(hash);
  }

  /** Loads as many of a run's filters as there is room for. Never fails. */
  CompletableFuture<Unit> preload(OpenRun run) {
    CompletableFuture<Unit> all = Unit.done();
    for (AttributeStats stats : run.attributes()) {
      Slot slot = run.filter(stats.a());
      all = slot == null ? all : all.thenCombine(residents.load(slot), (_, done) -> done);
    }
    return all;
  }

  void release(OpenRun run) {
    residents.release(run);
  }
}
