package dev.varve.sql.engine;

import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.HeapPool;
import org.h2.value.Value;

/** The heap that statements may hold together, out of the process's budget. Thread-safe. */
final class Memory {
  /** An array of values, and its place in a list, a tree or a hash table. */
  static final int ROW_BYTES = 64;

  private static final int STEP_BYTES = 1 << 16;

  private final long limit;
  private final HeapPool pool;

  Memory(HeapBudget budget, long limit) {
    this.pool = new HeapPool(budget, limit);
    this.limit = limit;
  }

  /** Estimates from above what it takes to keep a value, with the reference to it. */
  static long bytes(Value value) {
    return switch (value.getValueType()) {
      case Value.NULL, Value.BOOLEAN -> 8;
      case Value.BIGINT, Value.DOUBLE -> 32;
      case Value.VARCHAR -> 72 + 2L * value.getString().length();
      default -> 8 + value.getMemory();
    };
  }

  static long bytes(Value[] row) {
    long bytes = ROW_BYTES;
    for (Value value : row) {
      bytes += bytes(value);
    }
    return bytes;
  }

  /**
   * What one statement holds, which is half of the whole at most. For one thread, but for scans.
   */
  final class Account implements AutoCloseable {
    private long used;
    private long reserved;

    // Written under this object's lock.
    private volatile long ofScans;
    private boolean hasEnded;

    /** Takes more, or gives some back. */
    void add(long bytes) {
      used += bytes;
      requireWithinLimit(used + ofScans);
      if (used > reserved) {
        long more = used - reserved + STEP_BYTES;
        take(more);
        reserved += more;
      }
    }

    /** Takes more for a scan, until the answer is made. Any thread may call it. */
    synchronized void addForScan(long bytes) {
      if (!hasEnded) {
        requireWithinLimit(used + ofScans + bytes);
        take(bytes);
        ofScans += bytes;
      }
    }

    private void requireWithinLimit(long bytes) {
      if (bytes > limit / 2) {
        throw new SqlException(
            "53200",
            "the statement needs over %d MiB of memory: read, sort, group, join or return less"
                .formatted(limit >> 21));
      }
    }

    private void take(long bytes) {
      if (!pool.tryAcquire(bytes)) {
        throw new SqlException(
            "53200", "other statements and calls have taken this peer's memory: try again");
      }
    }

    /** Tells whether it can afford what would only make it faster. */
    boolean hasRoom() {
      return used + ofScans < limit / 4 && pool.taken() < limit / 2;
    }

    /** Gives back all but what the answer takes. */
    synchronized void keepOnly(long bytes) {
      used = Math.min(bytes, reserved);
      pool.release(reserved + ofScans - used);
      reserved = used;
      ofScans = 0;
      hasEnded = true;
    }

    @Override
    public void close() {
      keepOnly(0);
    }
  }
}
