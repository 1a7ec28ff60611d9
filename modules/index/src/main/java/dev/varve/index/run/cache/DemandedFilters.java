package dev.varve.index.run.cache;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps the filters that are in most demand, as {@link Residents}. */
final class DemandedFilters implements FilterCache {
  /** A read without a filter is taken to waste this much: a block, a message and a wait. */
  private static final long BYTES_PER_MISS = 32 << 10;

  private final Host host;
  private final Residents residents;

  DemandedFilters(Host host, long limitBytes) {
    this.host = host;
    residents = new Residents(host, limitBytes, BYTES_PER_MISS);
    host.heap().cache("filters", limitBytes, residents::resize);
  }

  @Override
  public long bytes() {
    return residents.bytes();
  }

  @Override
  public long fileBytes() {
    return 0;
  }

  @Override
  public long nowNs() {
    return host.nowNs();
  }

  @Override
  public boolean mayHold(FilterSlot slot, long hash, long nowNs) {
    if (slot.held(nowNs) == null) {
      residents.missed(slot);
    }
    return !slot.rulesOut(hash, nowNs);
  }

  @Override
  public CompletableFuture<Unit> follow(List<? extends FilteredRun> runs) {
    return Unit.done();
  }

  @Override
  public void release(FilteredRun run) {
    residents.release(run);
  }
}
