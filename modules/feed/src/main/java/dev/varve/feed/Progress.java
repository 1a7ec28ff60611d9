package dev.varve.feed;

import dev.varve.model.Position;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A position that moves forward, and those who wait for it to get somewhere. Thread-safe. */
public final class Progress {
  private record Waiter(
      Predicate<Position> goal, boolean urgent, CompletableFuture<Position> reached) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private volatile Position position;
  private CompletableFuture<Unit> wanted = new CompletableFuture<>();

  public Progress(Position start) {
    position = start;
  }

  Position position() {
    return position;
  }

  /** Completes once the position meets a goal. Completing the future from outside ends the wait. */
  public CompletableFuture<Position> when(Predicate<Position> goal) {
    return when(goal, true);
  }

  /** Blocks until the position has reached a goal, or until time is up. */
  public void await(Host host, Position goal, Duration limit) {
    if (goal.isAfter(position)) {
      CompletableFuture<Position> reached = when(now -> !goal.isAfter(now));
      try {
        host.awaitAtMost(limit, reached);
      } finally {
        reached.cancel(false);
      }
    }
  }

  /** As {@link #when(Predicate)}. Only an urgent wait counts for {@link #wanted}. */
  CompletableFuture<Position> when(Predicate<Position> goal, boolean urgent) {
    Waiter waiter = new Waiter(goal, urgent, new CompletableFuture<>());
    CompletableFuture<Unit> signal;
    synchronized (this) {
      if (goal.test(position)) {
        return CompletableFuture.completedFuture(position);
      }
      waiters.add(waiter);
      signal = wanted;
    }
    if (urgent) {
      signal.complete(Unit.UNIT);
    }
    return waiter.reached();
  }

  /** Returns a future that completes as soon as anyone is waiting. */
  public synchronized CompletableFuture<Unit> wanted() {
    waiters.removeIf(waiter -> waiter.reached().isDone());
    wanted = waiters.stream().noneMatch(Waiter::urgent) ? new CompletableFuture<>() : Unit.done();
    return wanted;
  }

  public void advance(Position next) {
    List<Waiter> met = new ArrayList<>();
    Position now;
    synchronized (this) {
      now = position.max(next);
      position = now;
      if (waiters.isEmpty()) {
        return;
      }
      waiters.removeIf(
          waiter -> waiter.reached().isDone() || (waiter.goal().test(now) && met.add(waiter)));
    }
    met.forEach(waiter -> waiter.reached().complete(now));
  }
}
