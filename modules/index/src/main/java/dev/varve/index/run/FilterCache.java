package dev.varve.index.run;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The filters that a reader keeps. No read waits for one: without it, the read asks storage. A
 * filter is loaded once such reads have fetched a fair share of what the filter would cost, so a
 * stray look-up never pulls in megabytes. Thread-safe, and a probe takes no lock.
 */
final class FilterCache {
  private static final Logger LOG = LoggerFactory.getLogger(FilterCache.class);

  /** A read without a filter is taken to waste this much: a block, a message and a wait. */
  private static final long BYTES_PER_MISS = 32 << 10;

  private static final long IDLE_NS = Duration.ofMinutes(1).toNanos();
  private static final long STAMP_NS = Duration.ofSeconds(1).toNanos();

  /** The place of one attribute's filter in one run. */
  static final class Slot {
    private final OpenRun run;
    private final AttributeStats stats;
    private final AtomicLong misses = new AtomicLong();
    private volatile @Nullable ValueFilter filter;
    private volatile long usedNs;

    Slot(OpenRun run, AttributeStats stats) {
      this.run = run;
      this.stats = stats;
    }

    /** Tells whether the filter is loaded and lacks a hash. */
    boolean rulesOut(long hash, long nowNs) {
      ValueFilter loaded = filter;
      if (loaded != null && nowNs - usedNs > STAMP_NS) {
        usedNs = nowNs;
      }
      return loaded != null && !loaded.mayHold(hash);
    }

    private long bytes() {
      return (long) stats.filterWords() * Long.BYTES;
    }
  }

  private final Host host;
  private final long limitBytes;

  /** The slots that are loaded or loading. */
  private final Set<Slot> resident = new LinkedHashSet<>();

  private long bytes;

  FilterCache(Host host, long limitBytes) {
    this.host = host;
    this.limitBytes = limitBytes;
  }

  synchronized long bytes() {
    return bytes;
  }

  long nowNs() {
    return host.nowNs();
  }

  boolean mayHold(Slot slot, long hash, long nowNs) {
    if (slot.filter != null) {
      return !slot.rulesOut(hash, nowNs);
    }
    if (slot.misses.incrementAndGet() * BYTES_PER_MISS >= slot.bytes()) {
      slot.misses.set(0);
      load(slot);
    }
    return true;
  }

  /** Loads as many of a run's filters as there is room for. Never fails. */
  CompletableFuture<Unit> preload(OpenRun run) {
    CompletableFuture<Unit> all = Unit.done();
    for (AttributeStats stats : run.attributes()) {
      Slot slot = run.filter(stats.a());
      all = slot == null ? all : all.thenCombine(load(slot), (_, done) -> done);
    }
    return all;
  }

  /** Frees the filters of a run that has been replaced. */
  synchronized void release(OpenRun run) {
    resident.stream().filter(slot -> slot.run.equals(run)).toList().forEach(this::drop);
  }

  private CompletableFuture<Unit> load(Slot slot) {
    if (!admit(slot)) {
      return Unit.done();
    }
    return host.spawn(() -> ValueFilter.read(slot.run, slot.stats))
        .handle((filter, failure) -> {
          if (failure != null) {
            LOG.info(
                "Reading on without a filter of {}: {}",
                slot.run,
                VarveException.from(failure).getMessage());
          }
          loaded(slot, filter);
          return Unit.UNIT;
        });
  }

  private synchronized void loaded(Slot slot, @Nullable ValueFilter filter) {
    if (filter == null) {
      drop(slot);
    } else if (resident.contains(slot)) {
      slot.filter = filter;
    }
  }

  /** Idle filters make room, and then larger ones, since any filter saves one fetch a look-up. */
  private synchronized boolean admit(Slot slot) {
    if (resident.contains(slot)) {
      return false;
    }
    long nowNs = host.nowNs();
    List<Slot> victims = new ArrayList<>();
    long needed = bytes + slot.bytes() - limitBytes;
    if (needed > 0) {
      Predicate<Slot> idle = other -> nowNs - other.usedNs > IDLE_NS;
      for (Slot other :
          Stream.concat(
                  resident.stream().filter(idle),
                  resident.stream()
                      .filter(idle.negate().and(busy -> busy.bytes() > 2 * slot.bytes())))
              .toList()) {
        if (needed > 0) {
          victims.add(other);
          needed -= other.bytes();
        }
      }
    }
    if (needed > 0) {
      return false;
    }
    victims.forEach(this::drop);
    resident.add(slot);
    bytes += slot.bytes();
    slot.usedNs = nowNs;
    return true;
  }

  private void drop(Slot slot) {
    if (resident.remove(slot)) {
      slot.filter = null;
      bytes -= slot.bytes();
    }
  }
}
