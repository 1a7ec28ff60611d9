package dev.varve.runtime.system;

import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs tasks when they are due, and drops them once it is shut down. A task must
 * not throw.
 *
 * <p>Nobody takes a lock to set or cancel one, as with the JDK's executor. Virtual threads that
 * queue for a lock leave it at one for each round of their scheduler, which on full cores takes
 * minutes. On Java 21 they can wait for ever.
 */
final class TimerThread {
  private static final long FOREVER_NS = Long.MAX_VALUE / 4;

  /** Tasks that were cancelled are dropped at least this often. */
  private static final long SWEEP_NS = Duration.ofSeconds(1).toNanos();

  private static final class Task implements Timer, Comparable<Task> {
    final long pauseNs;
    volatile @Nullable Runnable action;
    long dueNs;
    long number;

    Task(Runnable action, long dueNs, long pauseNs) {
      this.action = action;
      this.dueNs = dueNs;
      this.pauseNs = pauseNs;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Task other) {
      return Long.signum(dueNs != other.dueNs ? dueNs - other.dueNs : number - other.number);
    }
  }

  private final Queue<Task> arrived = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean shutDown;

  /** While the thread sleeps, a task that is due before this has to wake it. */
  private volatile long wakeAtNs = System.nanoTime();

  // These belong to the thread.
  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long taken;
  private long sweptNs = System.nanoTime();

  TimerThread(ThreadFactory factory) {
    thread = factory.newThread(this::run);
    thread.start();
  }

  Timer schedule(Duration delay, Runnable action) {
    return add(new Task(action, System.nanoTime() + nanos(delay), 0));
  }

  /** Runs a task after each pause. That allocates nothing, so a full heap does not end it. */
  void every(Duration pause, Runnable action) {
    add(new Task(action, System.nanoTime() + nanos(pause), Math.max(1, nanos(pause))));
  }

  void shutdown() {
    shutDown = true;
    LockSupport.unpark(thread);
  }

  boolean isTerminated() {
    return !thread.isAlive();
  }

  void awaitTermination(long mostNs) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedJoin(thread, mostNs);
  }

  private static long nanos(Duration delay) {
    return Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, FOREVER_NS);
  }

  private Task add(Task task) {
    long dueNs = task.dueNs;
    if (!shutDown) {
      arrived.add(task);
      if (dueNs - wakeAtNs < 0) {
        LockSupport.unpark(thread);
      }
    }
    return task;
  }

  private void run() {
    while (!shutDown) {
      try {
        takeArrivals();
      } catch (OutOfMemoryError ignored) {
        // They stay where they are, and each try waits for a collection.
      }
      step();
    }
    tasks.clear();
    arrived.clear();
  }

  private void takeArrivals() {
    for (Task task; (task = arrived.peek()) != null; arrived.remove()) {
      task.number = taken++;
      if (task.action != null) {
        tasks.add(task);
      }
    }
    if (System.nanoTime() - sweptNs >= SWEEP_NS) {
      sweptNs = System.nanoTime();
      tasks.removeIf(task -> task.action == null);
    }
  }

  private void step() {
    // A task may have left this set, and then no sleep would last.
    Thread.interrupted();
    long nowNs = System.nanoTime();
    Task first = tasks.peek();
    if (first == null || (first.dueNs - nowNs > 0 && first.action != null)) {
      long sleepNs = first == null ? FOREVER_NS : Math.min(first.dueNs - nowNs, SWEEP_NS);
      wakeAtNs = nowNs + sleepNs + 1;
      if (arrived.isEmpty() && !shutDown) {
        LockSupport.parkNanos(this, sleepNs);
      }
      wakeAtNs = nowNs;
      return;
    }
    Runnable action = tasks.remove().action;
    if (action != null) {
      action.run();
      if (first.pauseNs > 0) {
        first.dueNs = System.nanoTime() + first.pauseNs;
        tasks.add(first);
      }
    }
  }
}
