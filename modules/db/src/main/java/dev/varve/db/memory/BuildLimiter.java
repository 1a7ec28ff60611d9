package dev.varve.db.memory;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few threads at a time build something large, whose size is counted only once it exists. A
 * crowd that is preempted half-way could otherwise fill the heap. Thread-safe.
 */
public final class BuildLimiter {
  /** Less than this is not worth a turn. */
  public static final int LEAST_BYTES = 128 << 10;

  private final Semaphore turns = new Semaphore(2);

  /** Does work that only computes, and so never waits for another node or task. */
  public <T extends @Nullable Object> T pass(Supplier<T> work) {
    turns.acquireUninterruptibly();
    try {
      return work.get();
    } finally {
      turns.release();
    }
  }
}
