package dev.varve.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets work in by its size, in order of arrival, and keeps the rest waiting. Thread-safe. */
public final class WeightedSemaphore {
  private record Waiter(long size, CompletableFuture<Unit> turn) {}

  private final long capacity;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<Waiter> urgent = new ArrayDeque<>();
  private long taken;

  public WeightedSemaphore(long capacity) {
    this.capacity = capacity;
  }

  /**
   * Completes once there is room, or nobody else is inside. To give up, cancel the future. Whoever
   * gets in must {@link #leave}.
   */
  public CompletableFuture<Unit> enter(long size) {
    return enter(size, false);
  }

  /** As {@link #enter(long)}, and ahead of the others for work that holds memory while it waits. */
  public CompletableFuture<Unit> enter(long size, boolean ahead) {
    Waiter waiter = new Waiter(size, new CompletableFuture<>());
    synchronized (this) {
      if (ahead) {
        urgent.addLast(waiter);
      } else {
        waiters.addLast(waiter);
      }
    }
    leave(0);
    return waiter.turn();
  }

  /**
   * Raises what some work has taken, if there is room now. Work that has nothing yet does not pass
   * those that wait.
   */
  public synchronized boolean tryGrow(long held, long wanted) {
    boolean passes = held == 0 && !(waiters.isEmpty() && urgent.isEmpty());
    if (passes || (taken > held && taken - held + wanted > capacity)) {
      return false;
    }
    taken += wanted - held;
    return true;
  }

  public void leave(long size) {
    for (Waiter next = admit(size); next != null; ) {
      next = admit(next.turn().complete(Unit.UNIT) ? 0 : next.size());
    }
  }

  private synchronized @Nullable Waiter admit(long freed) {
    taken -= freed;
    Deque<Waiter> line = urgent.isEmpty() ? waiters : urgent;
    Waiter first = line.peek();
    if (first == null || (taken > 0 && taken + first.size() > capacity)) {
      return null;
    }
    taken += first.size();
    return line.remove();
  }
}
