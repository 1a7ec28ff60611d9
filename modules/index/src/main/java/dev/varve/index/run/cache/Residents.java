package dev.varve.index.run.cache;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parts of runs that a reader keeps whole, within a limit. No read waits for one: without it, the
 * read asks storage. A part is loaded once such reads have cost a fair share of what it would, so a
 * stray look-up never pulls in megabytes. Thread-safe, and using a part takes no lock.
 */
public final class Residents {
  private static final Logger LOG = LoggerFactory.getLogger(Residents.class);
  private static final long IDLE_NS = Duration.ofMinutes(1).toNanos();
  private static final long STAMP_NS = Duration.ofSeconds(1).toNanos();

  /** The place of one part, loaded or not. */
  public abstract static class Slot<T> {
    public final FilteredRun run;
    private final AtomicLong misses = new AtomicLong();
    private volatile @Nullable T loaded;
    private volatile long usedNs;
    private volatile long bytes;

    /** Takes a guess at the part's size, which counts until it has been loaded. */
    public Slot(FilteredRun run, long likelyBytes) {
      this.run = run;
      this.bytes = likelyBytes;
    }

    /** Blocks. */
    protected abstract T read();

    protected abstract long bytes(T part);

    public final @Nullable T use(long nowNs) {
      T part = loaded;
      if (part != null && nowNs - usedNs > STAMP_NS) {
        usedNs = nowNs;
      }
      return part;
    }
  }

  private final Host host;
  private final long bytesPerMiss;

  /** The slots that are loaded or loading. */
  private final Set<Slot<?>> resident = new LinkedHashSet<>();

  private long limitBytes;
  private long bytes;

  /**
   * @param bytesPerMiss what a read without its part is taken to waste, in a message and a wait
   */
  public Residents(Host host, long limitBytes, long bytesPerMiss) {
    this.host = host;
    this.limitBytes = limitBytes;
    this.bytesPerMiss = bytesPerMiss;
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** Drops the largest parts until the rest fit. */
  public synchronized void resize(long newLimitBytes) {
    limitBytes = newLimitBytes;
    while (bytes > limitBytes) {
      drop(Collections.max(resident, Comparator.comparingLong(slot -> slot.bytes)));
    }
  }

  /** Notes that a read went to storage for want of a part. */
  public void missed(Slot<?> slot) {
    if (slot.misses.incrementAndGet() * bytesPerMiss >= slot.bytes) {
      slot.misses.set(0);
      load(slot);
    }
  }

  /** Loads a part if there is room. */
  private <T> void load(Slot<T> slot) {
    if (!admit(slot)) {
      return;
    }
    host.spawn(slot::read)
        .whenComplete((part, failure) -> {
          if (failure != null) {
            LOG.info("Reading on without {}: {}", slot, VarveException.from(failure).getMessage());
          }
          loaded(slot, part);
        });
  }

  /** Frees the parts of a run that has been replaced. */
  public synchronized void release(FilteredRun run) {
    resident.stream().filter(slot -> slot.run.equals(run)).toList().forEach(this::drop);
  }

  private synchronized <T> void loaded(Slot<T> slot, @Nullable T part) {
    if (part != null && resident.contains(slot)) {
      drop(slot);
      slot.bytes = slot.bytes(part);
      if (admit(slot)) {
        slot.loaded = part;
      }
    } else {
      drop(slot);
    }
  }

  /** Idle parts make room, and then larger ones, since any part saves one fetch a look-up. */
  private synchronized boolean admit(Slot<?> slot) {
    if (resident.contains(slot)) {
      return false;
    }
    long nowNs = host.nowNs();
    List<Slot<?>> victims = new ArrayList<>();
    long needed = bytes + slot.bytes - limitBytes;
    if (needed > 0) {
      Predicate<Slot<?>> idle = other -> nowNs - other.usedNs > IDLE_NS;
      for (Slot<?> other :
          Stream.concat(
                  resident.stream().filter(idle),
                  resident.stream().filter(idle.negate().and(busy -> busy.bytes > 2 * slot.bytes)))
              .toList()) {
        if (needed > 0) {
          victims.add(other);
          needed -= other.bytes;
        }
      }
    }
    if (needed > 0) {
      return false;
    }
    victims.forEach(this::drop);
    resident.add(slot);
    bytes += slot.bytes;
    slot.usedNs = nowNs;
    return true;
  }

  private void drop(Slot<?> slot) {
    if (resident.remove(slot)) {
      slot.loaded = null;
      bytes -= slot.bytes;
    }
  }
}
