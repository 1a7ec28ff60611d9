package dev.varve.transactor.pipeline;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only so many preparations run at once, in order of arrival. Thread-safe.
 *
 * <p>A cold writer would otherwise share storage among every request that it holds, so that all of
 * them outlast their senders' patience, and none commits.
 *
 * <p>A queue is overload if it is three seconds long and still growing, or if for a second it has
 * grown so fast that senders will soon give up. It is then kept short until it empties, so that
 * what is let through is answered soon. Any other is only a backlog, as after a failover, and
 * refusing from it would just have the same requests sent again.
 */
final class PreparationLimiter {
  private static final long BACKLOG_NS = Duration.ofSeconds(3).toNanos();
  static final long OVERLOAD_NS = Duration.ofMillis(200).toNanos();

  /**
   * How long a queue is kept in an overload that will pass, as a cold writer's does. A request that
   * waits costs nothing, and one that is refused comes again. This leaves time to answer it.
   */
  private static final long PASSING_OVERLOAD_NS = Duration.ofSeconds(3).toNanos();

  /** By then a sender with the default timeout is about to give up. */
  static final long ABANDONED_NS = Duration.ofSeconds(4).toNanos();

  /** Growth is judged over stretches of this length. A burst or a stall spoils only one. */
  private static final long STRETCH_NS = Duration.ofMillis(500).toNanos();

  private static final int STEEP_STRETCHES = 2;
  private static final long FORESIGHT_NS = Duration.ofSeconds(2).toNanos();

  /** Senders that were refused rest for up to this long, so a backlog comes in waves. */
  private static final long LULL_NS = Duration.ofSeconds(1).toNanos();

  /** Work that does not block, and that holds its place until its future completes. */
  interface Work {
    /** Starts, and is told whether it has waited so long that it should be refused. */
    CompletableFuture<?> start(boolean late);
  }

  private record Waiter(Work work, long sinceNs) {}

  private final LongSupplier clockNs;
  private final BooleanSupplier isPaused;
  private final BooleanSupplier willPass;
  private final int places;
  private final int placesWhilePaused;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private int taken;

  /** The greatest length of this queue, and when it got so long. */
  private int longest;

  private long grewNs;
  private volatile boolean overloaded;

  /** When the present stretch began, the queue's length then, and how many have left it since. */
  private long stretchNs;

  private int lengthBefore;
  private int passed;
  private int steepStretches;

  /** When it was last seen to be paused. Waits count from then. */
  private long pausedNs;

  /** When work last found every place taken. */
  private long fullNs;

  /**
   * Makes one that nobody has entered.
   *
   * @param isPaused whether the work will soon be cheap. A long queue is no overload meanwhile
   * @param willPass whether the work gets cheaper as it is done
   */
  PreparationLimiter(
      int places,
      int placesWhilePaused,
      LongSupplier clockNs,
      BooleanSupplier isPaused,
      BooleanSupplier willPass) {
    this.placesWhilePaused = placesWhilePaused;
    this.places = places;
    this.clockNs = clockNs;
    this.isPaused = isPaused;
    this.willPass = willPass;
    this.pausedNs = clockNs.getAsLong();
    this.fullNs = pausedNs - LULL_NS;
  }

  /** Tells whether work waits for a place, or has done so lately. */
  synchronized boolean hasBacklog() {
    return (taken >= places && !waiting.isEmpty()) || clockNs.getAsLong() - fullNs < LULL_NS;
  }

  void enter(Work work) {
    Waiter waiter = new Waiter(work, clockNs.getAsLong());
    synchronized (this) {
      if (waiting.isEmpty()) {
        longest = 0;
        overloaded = false;
        steepStretches = 0;
        startStretch(waiter.sinceNs);
      }
      waiting.add(waiter);
      if (waiting.size() > longest) {
        longest = waiting.size();
        grewNs = waiter.sinceNs;
      }
      if (waiting.size() > 1) {
        // Work that finishes moves the queue. The caller may be a thread that renews the lease.
        return;
      }
    }
    pass();
  }

  /** Loops over work that is done at once, which would otherwise recurse. */
  private void pass() {
    for (Waiter waiter = next(); waiter != null; waiter = next()) {
      boolean late = clockNs.getAsLong() - waiter.sinceNs > longestWaitNs();
      CompletableFuture<?> done = waiter.work.start(late);
      if (done.isDone()) {
        leave();
      } else {
        done.whenComplete((_, _) -> {
          leave();
          pass();
        });
      }
    }
  }

  private long longestWaitNs() {
    if (!overloaded) {
      return ABANDONED_NS;
    }
    return willPass.getAsBoolean() ? PASSING_OVERLOAD_NS : OVERLOAD_NS;
  }

  private synchronized @Nullable Waiter next() {
    boolean paused = isPaused.getAsBoolean();
    long nowNs = clockNs.getAsLong();
    if (paused) {
      pausedNs = nowNs;
    }
    if (paused || nowNs - stretchNs >= STRETCH_NS) {
      steepStretches = !paused && isSteep(nowNs - stretchNs) ? steepStretches + 1 : 0;
      startStretch(nowNs);
    }
    overloaded = !paused && (overloaded || steepStretches >= STEEP_STRETCHES || isLongAndGrowing());
    if (waiting.isEmpty()) {
      return null;
    }
    if (taken >= (paused ? placesWhilePaused : places)) {
      fullNs = nowNs;
      return null;
    }
    taken++;
    passed++;
    return waiting.remove();
  }

  private void startStretch(long nowNs) {
    stretchNs = nowNs;
    lengthBefore = waiting.size();
    passed = 0;
  }

  /** Tells whether, at this stretch's rates, a request that comes soon would be abandoned. */
  private boolean isSteep(long lastedNs) {
    double growth = waiting.size() - lengthBefore;
    double soon = waiting.size() + growth * FORESIGHT_NS / lastedNs;
    return growth > 0 && soon * lastedNs > (double) passed * ABANDONED_NS;
  }

  private boolean isLongAndGrowing() {
    Waiter first = waiting.peek();
    return first != null && Math.min(grewNs - first.sinceNs, grewNs - pausedNs) > BACKLOG_NS;
  }

  private synchronized void leave() {
    taken--;
  }
}
