package dev.varve.feed;

import dev.varve.model.Position;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A position that moves forward, and those who wait for it to get somewhere. Thread-safe. */
final class Progress {
  private record Waiter(Predicate<Position> goal, CompletableFuture<Position> reached) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private volatile Position position;
  private CompletableFuture<Unit> wanted = new CompletableFuture<>();

  Progress(Position start) {
    position = start;
  }

  Position position() {
    return position;
  }

  /** Completes once the position meets a goal. Completing the future from outside ends the wait. */
  CompletableFuture<Position> when(Predicate<Position> goal) {
    Waiter waiter = new Waiter(goal, new CompletableFuture<>());
    CompletableFuture<Unit> signal;
    synchronized (this) {
      if (goal.test(position)) {
        return CompletableFuture.completedFuture(position);
      }
      waiters.add(waiter);
      signal = wanted;
    }
    signal.complete(Unit.UNIT);
    return waiter.reached();
  }

  /** Returns a future that completes as soon as anyone is waiting. */
  synchronized CompletableFuture<Unit> wanted() {
    waiters.removeIf(waiter -> waiter.reached().isDone());
    wanted = waiters.isEmpty() ? new CompletableFuture<>() : Unit.done();
    return wanted;
  }

  void advance(Position next) {
    List<Waiter> met = new ArrayList<>();
    Position now;
    synchronized (this) {
      now = position.max(next);
      position = now;
      waiters.removeIf(
          waiter -> waiter.reached().isDone() || (waiter.goal().test(now) && met.add(waiter)));
    }
    met.forEach(waiter -> waiter.reached().complete(now));
  }
}
