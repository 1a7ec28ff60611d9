package dev.varve.sql.engine;

import java.util.concurrent.atomic.AtomicLong;
import org.h2.value.Value;

/** The heap that statements may hold together. Thread-safe. */
final class Memory {
  /** An array of values, and its place in a list, a tree or a hash table. */
  static final int ROW_BYTES = 64;

  private static final int STEP_BYTES = 1 << 16;

  private final long limit;
  private final AtomicLong taken = new AtomicLong();

  Memory(long limit) {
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

  /** What one statement holds, which is half of the whole at most. For one thread. */
  final class Account implements AutoCloseable {
    private long used;
    private long reserved;

    /** Takes more, or gives some back. */
    void add(long bytes) {
      used += bytes;
      if (used > limit / 2) {
        throw new SqlException(
            "53200",
            "the statement needs over %d MiB of memory: sort, group, join or return fewer rows"
                .formatted(limit >> 21));
      }
      if (used > reserved) {
        long more = used - reserved + STEP_BYTES;
        reserved += more;
        if (taken.addAndGet(more) > limit) {
          throw new SqlException("53200", "other statements have taken SQL's memory: try again");
        }
      }
    }

    /** Tells whether it can afford what would only make it faster. */
    boolean hasRoom() {
      return used < limit / 4 && taken.get() < limit / 2;
    }

    /** Gives back all but what the answer takes. */
    void keepOnly(long bytes) {
      used = Math.min(bytes, reserved);
      taken.addAndGet(used - reserved);
      reserved = used;
    }

    @Override
    public void close() {
      keepOnly(0);
    }
  }
}
