package dev.varve.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Divides up three quarters of a process's heap, among all the nodes in it. The rest is for garbage
 * and for what is too small to count. Thread-safe.
 *
 * <p>What is <em>held</em> cannot be given up: unindexed facts, the schema, and calls in progress.
 * <em>Caches</em> have what that leaves, each in proportion to the size that it was configured
 * with, and never more than that. So they shrink as an indexer falls behind or a large read runs,
 * and grow back afterwards. A call that would not fit even beside the smallest caches is refused.
 */
public final class HeapBudget {
  /** The budget of the real process. */
  public static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory());

  /** Caches are resized in steps of one part in this many, and keep {@link #LEAST_STEPS}. */
  private static final int STEPS = 64;

  private static final int LEAST_STEPS = 2;
  private static final int SMALLEST_LARGE_ARRAY = 512 << 10;
  private static final long MOST_WORKROOM_BYTES = 96 << 20;

  private record Cache(long wantedBytes, LongConsumer resize) {}

  /** Found only once there is a large array, since that takes tens of milliseconds. */
  private static final class Regions {
    /** It is 0 under another collector than G1. */
    static final long BYTES =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("G1HeapRegionSize")
                .getValue());
  }

  private final long limitBytes;
  private final List<Account> accounts = new ArrayList<>();

  /** Keeps resizes in order. It is taken before this object's own lock. */
  private final Object resizing = new Object();

  private volatile long heldBytes;
  private long wantedBytes;
  private volatile int steps = STEPS;

  public HeapBudget(long heapBytes) {
    this.limitBytes = heapBytes / 4 * 3;
  }

  /** Returns what an array of so many bytes takes. G1 gives a large one whole regions. */
  public static long footprint(long bytes) {
    return bytes < SMALLEST_LARGE_ARRAY || Regions.BYTES == 0 || bytes < Regions.BYTES / 2
        ? bytes
        : Math.ceilDiv(bytes, Regions.BYTES) * Regions.BYTES;
  }

  /** Starts the account of one node. */
  public synchronized Account open() {
    Account account = new Account();
    accounts.add(account);
    return account;
  }

  /**
   * What one node has of the budget, by name. A part that is made again takes the place of the one
   * before it. No method may be called under a lock that a cache takes to resize.
   */
  public final class Account implements AutoCloseable {
    private final Map<String, Long> held = new HashMap<>();
    private final Map<String, Cache> caches = new HashMap<>();
    private final Workroom workroom =
        new Workroom(
            Math.min(MOST_WORKROOM_BYTES, limitBytes / 4), bytes -> hold("workroom", bytes));
    private boolean closed;

    private Account() {}

    public Workroom workroom() {
      return workroom;
    }

    /** Adds a cache, which is told its size now and whenever that changes. */
    public void cache(String name, long bytes, LongConsumer resize) {
      if (bytes == 0) {
        return;
      }
      Cache cache = new Cache(bytes, resize);
      synchronized (resizing) {
        synchronized (HeapBudget.this) {
          if (!closed) {
            Cache old = caches.put(name, cache);
            wantedBytes += bytes - (old == null ? 0 : old.wantedBytes);
          }
        }
        resize.accept(share(cache, steps));
      }
      balance();
    }

    /** Forgets a cache that is no longer used. */
    public void forget(String name) {
      synchronized (HeapBudget.this) {
        Cache old = closed ? null : caches.remove(name);
        wantedBytes -= old == null ? 0 : old.wantedBytes;
      }
      balance();
    }

    /** Says how much a part now holds. */
    public void hold(String name, long bytes) {
      set(name, bytes, Long.MAX_VALUE);
    }

    /** As {@link #hold}, but changes nothing and returns false if there is no room for more. */
    public boolean tryHold(String name, long bytes) {
      return set(name, bytes, limitBytes);
    }

    /** Tells whether so much more could be held. It takes no lock. */
    public boolean hasRoomFor(long moreBytes) {
      return heldBytes + moreBytes <= limitBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
    private boolean set(String name, long bytes, long mostBytes) {
      synchronized (HeapBudget.this) {
        long more = closed ? 0 : bytes - held.getOrDefault(name, 0L);
        if (more > 0 && heldBytes + more > mostBytes) {
          return false;
        }
        held.put(name, bytes);
        heldBytes += more;
      }
      balance();
      return true;
    }

    /** Exports the figures of the whole process. */
    public void export(Metrics metrics) {
      metrics.gauge(
          "heap_held_bytes", "Heap that caches must leave free", () -> (double) heldBytes);
      metrics.gauge(
          "heap_cache_share",
          "The share of their configured sizes that caches now have",
          () -> (double) steps / STEPS);
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only under the lock.
    public void close() {
      synchronized (HeapBudget.this) {
        if (!closed) {
          closed = true;
          accounts.remove(this);
          heldBytes -= held.values().stream().mapToLong(Long::longValue).sum();
          wantedBytes -= caches.values().stream().mapToLong(Cache::wantedBytes).sum();
        }
      }
      balance();
    }
  }

  private void balance() {
    if (fittingSteps() == steps) {
      return;
    }
    synchronized (resizing) {
      int fitting = fittingSteps();
      steps = fitting;
      caches().forEach(cache -> cache.resize.accept(share(cache, fitting)));
    }
  }

  private synchronized int fittingSteps() {
    double share = (double) (limitBytes - heldBytes) / Math.max(1, wantedBytes);
    return (int) Math.clamp(share * STEPS, LEAST_STEPS, STEPS);
  }

  private synchronized List<Cache> caches() {
    return accounts.stream().flatMap(account -> account.caches.values().stream()).toList();
  }

  private static long share(Cache cache, int steps) {
    return steps == STEPS ? cache.wantedBytes : cache.wantedBytes / STEPS * steps;
  }
}
