package dev.varve.index.run.cache;

import dev.varve.index.run.format.ValueFilter;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the heap every filter of a writer that is not in a file, as wide as {@link FilterWidths}
 * allows. Thread-safe.
 *
 * <p>Small filters are loaded at once, and a new root waits for them. A large one can take a
 * minute, so nothing waits for it, and meanwhile its run is asked. Large ones are changed one at a
 * time, those that give up memory first.
 */
final class PreloadedFilters {
  private static final Logger LOG = LoggerFactory.getLogger(PreloadedFilters.class);
  private static final long ALWAYS_SMALL_BYTES = 1 << 20;
  private static final int SMALL_SHARE = 32;

  /** A filter that could be only one word wider is not read again, or it could be at every root. */
  private static final int LEAST_WIDENING = 2;

  private static final class Kept {
    final FilterSlot slot;
    int wanted;
    boolean changing;

    /** Whether it has failed to load since the last root. */
    boolean failed;

    CompletableFuture<Unit> awaited = Unit.done();

    Kept(FilterSlot slot) {
      this.slot = slot;
    }

    int width() {
      ValueFilter filter = slot.preloaded;
      return filter == null ? 0 : filter.width();
    }

    long bytes(int width) {
      return FilterWidths.bytes(slot.stats, width);
    }

    boolean isDue() {
      int width = width();
      return !changing
          && !failed
          && (wanted < width || wanted >= (width == 0 ? 1 : width + LEAST_WIDENING));
    }
  }

  private final Host host;
  private final long smallBytes;
  private final Map<FilterSlot, Kept> kept = new LinkedHashMap<>();
  private List<Kept> listed = List.of();
  private final long limitBytes;

  /** What the process's budget leaves of the limit. A change takes effect with the next root. */
  private volatile long roomBytes;

  private boolean changingLarge;
  private boolean serving;

  PreloadedFilters(Host host, long limitBytes) {
    this.host = host;
    this.limitBytes = limitBytes;
    this.roomBytes = limitBytes;
    this.smallBytes = Math.max(ALWAYS_SMALL_BYTES, limitBytes / SMALL_SHARE);
  }

  synchronized long bytes() {
    return kept.values().stream().mapToLong(one -> one.bytes(one.width())).sum();
  }

  /**
   * Moves to the filters of a root. The future is done once the small ones are loaded, but for
   * those of the first root. It never fails.
   */
  CompletableFuture<Unit> follow(List<FilterSlot> slots) {
    long wholeBytes = slots.stream().mapToLong(FilterSlot::wholeBytes).sum();
    host.heap().cache("filters", Math.min(limitBytes, wholeBytes), bytes -> roomBytes = bytes);
    List<Kept> small = new ArrayList<>();
    List<CompletableFuture<Unit>> awaited;
    synchronized (this) {
      plan(slots);
      for (Kept one : listed) {
        if (!isLarge(one) && one.isDue()) {
          one.changing = true;
          one.awaited = serving && one.width() == 0 ? new CompletableFuture<>() : Unit.done();
          small.add(one);
        }
      }
      awaited = listed.stream().map(one -> one.awaited).filter(load -> !load.isDone()).toList();
      serving = true;
    }
    for (Kept one : small) {
      CompletableFuture<Unit> done = one.awaited;
      change(one).thenRun(() -> done.complete(Unit.UNIT));
    }
    changeNextLarge();
    return Unit.all(awaited);
  }

  /** Frees the filters of a run that has been replaced. */
  synchronized void release(FilteredRun run) {
    kept.values().stream().filter(one -> one.slot.run.equals(run)).toList().forEach(this::drop);
  }

  private void plan(List<FilterSlot> slots) {
    listed.forEach(one -> one.wanted = 0);
    listed = slots.stream().map(slot -> kept.computeIfAbsent(slot, Kept::new)).toList();
    int[] widths =
        FilterWidths.within(roomBytes, listed.stream().map(one -> one.slot.stats).toList());
    for (int i = 0; i < widths.length; i++) {
      listed.get(i).wanted = widths[i];
      listed.get(i).failed = false;
    }
    // There is no room for large filters beside those that replace them.
    kept.values().stream()
        .filter(one -> one.wanted == 0 && isLarge(one))
        .forEach(one -> one.slot.preloaded = null);
  }

  private void changeNextLarge() {
    Kept next;
    synchronized (this) {
      next =
          listed.stream()
              .filter(one -> !changingLarge && isLarge(one) && one.isDue())
              .min(
                  Comparator.<Kept, Boolean>comparing(one -> one.wanted > one.width())
                      .thenComparingInt(Kept::width)
                      .thenComparingLong(one -> one.bytes(1)))
              .orElse(null);
      if (next == null) {
        return;
      }
      changingLarge = true;
      next.changing = true;
    }
    change(next)
        .thenRun(() -> {
          synchronized (this) {
            changingLarge = false;
          }
          changeNextLarge();
        });
  }

  private CompletableFuture<Unit> change(Kept one) {
    int width;
    synchronized (this) {
      width = one.wanted;
    }
    ValueFilter old = one.slot.preloaded;
    if (width == 0) {
      changed(one, null);
      return Unit.done();
    }
    return (old != null && old.width() > width
            ? host.spawnHeavy("filter", () -> old.narrowedTo(width))
            : host.spawn(() -> ValueFilter.read(one.slot.run, one.slot.stats, width)))
        .handle((filter, failure) -> {
          if (failure != null) {
            LOG.info(
                "Reading on without {}: {}", one.slot, VarveException.from(failure).getMessage());
          }
          synchronized (this) {
            one.failed = failure != null;
            changed(one, failure == null ? filter : one.slot.preloaded);
          }
          return Unit.UNIT;
        });
  }

  private synchronized void changed(Kept one, @Nullable ValueFilter filter) {
    one.changing = false;
    one.slot.preloaded = one.equals(kept.get(one.slot)) && one.wanted > 0 ? filter : null;
  }

  private void drop(Kept one) {
    kept.remove(one.slot);
    one.wanted = 0;
    one.slot.preloaded = null;
  }

  private boolean isLarge(Kept one) {
    return one.bytes(ValueFilter.GROUP_WORDS) > smallBytes;
  }
}
