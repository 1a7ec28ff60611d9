package dev.varve.simhost;

import dev.varve.runtime.Deadline;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Virtual time, the queue of events, and the one fiber that may be running. */
final class Scheduler {
  /** Something due to happen on a host, or in the world itself if it has no owner. */
  static final class Event implements Timer, Comparable<Event> {
    private final @Nullable SimHost owner;
    private @Nullable Runnable action;
    private long atNs;
    private long order;

    private Event(@Nullable SimHost owner, Runnable action) {
      this.owner = owner;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Event other) {
      return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
    }
  }

  private static final int MAX_WAKE_NS = 20_000;

  final SplittableRandom random;
  final List<Runnable> hooks = new ArrayList<>();
  private final long seed;
  private final PriorityQueue<Event> queue = new PriorityQueue<>();
  private long nowNs;
  private long scheduled;
  private long steps;
  private long trace;
  private boolean stepping;
  private @Nullable Fiber running;
  private @Nullable Deadline testDeadline;
  private @Nullable AssertionError failure;
  Duration patience = Duration.ofMinutes(10);
  double stallChance;
  long maxStallNs;

  Scheduler(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  long nowNs() {
    return nowNs;
  }

  long steps() {
    return steps;
  }

  long trace() {
    return trace;
  }

  void record(long value) {
    trace = Long.rotateLeft((trace ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  Event after(long delayNs, @Nullable SimHost owner, Runnable action) {
    Event event = new Event(owner, action);
    enqueue(event, delayNs);
    return event;
  }

  /** Schedules an action after the small random time that a thread takes to wake. */
  void soon(SimHost owner, Runnable action) {
    boolean stalls = stallChance > 0 && random.nextDouble() < stallChance;
    after(
        1 + (stalls ? random.nextLong(maxStallNs + 1) : random.nextInt(MAX_WAKE_NS)),
        owner,
        action);
  }

  void enqueue(Event event, long delayNs) {
    event.atNs = nowNs + Math.clamp(delayNs, 0, Long.MAX_VALUE / 2);
    event.order = scheduled++;
    queue.add(event);
  }

  /** Fails the test at the end of this step, even if the code that is running catches the error. */
  AssertionError fail(String what, @Nullable Throwable cause) {
    if (failure == null) {
      failure =
          new AssertionError(
              "seed "
                  + seed
                  + " at "
                  + Duration.ofNanos(nowNs)
                  + ": "
                  + what
                  + (cause == null ? "" : ": " + cause),
              cause);
    }
    return failure;
  }

  void resume(Fiber fiber) {
    running = fiber;
    try {
      fiber.resume();
    } catch (Throwable e) {
      fail("uncaught on " + fiber.host.name(), e);
    } finally {
      running = null;
    }
  }

  /** Blocks the running fiber until a future is done. On the test's thread, runs the world. */
  void block(CompletableFuture<?> future) {
    if (!stepping) {
      runUntil(future::isDone, patience);
      return;
    }
    Fiber fiber = requireFiber();
    if (!future.isDone()) {
      future.whenComplete((_, _) -> soon(fiber.host, () -> resume(fiber)));
      suspend();
    }
  }

  /** Fibers share one thread, so a thread-local value would pass from one to the next. */
  @Nullable Deadline deadline() {
    return running != null ? running.deadline : stepping ? null : testDeadline;
  }

  void setDeadline(@Nullable Deadline deadline) {
    if (running != null) {
      running.deadline = deadline;
    } else if (!stepping) {
      testDeadline = deadline;
    }
  }

  /** Blocks the running fiber for a while. The test's own thread is not kept waiting. */
  void sleep(long delayNs) {
    if (stepping) {
      Fiber fiber = requireFiber();
      // An attempt that was suspended would pass to the next fiber.
      NonBlockingAttempt.beforeSlowWork();
      after(delayNs, fiber.host, () -> resume(fiber));
      suspend();
    }
  }

  private Fiber requireFiber() {
    if (running == null) {
      throw fail("a handler, timer or callback blocked", null);
    }
    return running;
  }

  private void suspend() {
    try {
      Fiber.suspend();
    } catch (Throwable e) {
      throw fail("blocked with a lock held", e);
    }
  }

  void runUntil(BooleanSupplier done, Duration limit) {
    if (!advance(done, limit)) {
      throw fail("still waiting after " + limit, null);
    }
  }

  /** Runs events until a condition holds or time is up, and says whether it holds. */
  boolean advance(BooleanSupplier done, Duration limit) {
    if (stepping) {
      throw fail("only the test's own thread may run the world", null);
    }
    long endNs = nowNs + limit.toNanos();
    while (failure == null) {
      if (done.getAsBoolean()) {
        return true;
      }
      Event next = queue.peek();
      if (next == null || next.atNs > endNs) {
        nowNs = endNs;
        return false;
      }
      step(queue.remove());
    }
    throw failure;
  }

  private void step(Event event) {
    Runnable action = event.action;
    SimHost owner = event.owner;
    if (action == null || (owner != null && !owner.admit(event))) {
      return;
    }
    nowNs = event.atNs;
    steps++;
    record(nowNs + event.order);
    stepping = true;
    try {
      action.run();
      for (int i = 0; i < hooks.size(); i++) {
        hooks.get(i).run();
      }
    } catch (RuntimeException | Error e) {
      fail("uncaught in a step of " + (owner == null ? "the world" : owner.name()), e);
    } finally {
      stepping = false;
    }
  }
}
