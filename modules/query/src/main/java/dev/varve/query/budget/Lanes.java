package dev.varve.query.budget;

import dev.varve.runtime.Unit;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Lets only so many long queries run at once, so that short reads always find a core. The one that
 * has worked least goes first. Thread-safe.
 */
public final class Lanes {
  private record Waiter(long steps, CompletableFuture<Unit> turn) {}

  private final PriorityQueue<Waiter> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::steps));
  private int free;

  public Lanes(int lanes) {
    free = lanes;
  }

  /** Asks for a lane. A caller that gives up cancels the future, and has the lane if that fails. */
  public synchronized CompletableFuture<Unit> enter(long steps) {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(Unit.UNIT);
    }
    CompletableFuture<Unit> turn = new CompletableFuture<>();
    waiting.add(new Waiter(steps, turn));
    return turn;
  }

  public synchronized void leave() {
    for (Waiter next = waiting.poll(); next != null; next = waiting.poll()) {
      if (next.turn().complete(Unit.UNIT)) {
        return;
      }
    }
    free++;
  }

  synchronized boolean isWantedByLighter(long steps) {
    return !waiting.isEmpty() && waiting.element().steps() < steps;
  }

  synchronized boolean isFull() {
    return free == 0;
  }

  public synchronized int free() {
    return free;
  }

  public synchronized int waiting() {
    return waiting.size();
  }
}
