package dev.varve.runtime.system;

import dev.varve.runtime.Loop;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * A loop for short tasks that never block. When it is idle, a task runs at once on the thread that
 * gives it, since waking another thread costs more than most tasks do. So nobody may give it a task
 * with a lock held.
 */
public final class Strand implements Loop {
  /** After so many tasks in a row, a borrowed thread goes back to its own work. */
  private static final int MOST_IN_A_ROW = 16;

  private record Blocking(Runnable task) implements Runnable {
    @Override
    public void run() {
      task.run();
    }
  }

  private final Loop own;
  private final BooleanSupplier mayBorrow;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Whoever raises this from zero runs tasks, or has them run, until it is zero again. */
  private final AtomicInteger unfinished = new AtomicInteger();

  private volatile boolean closed;

  /** Takes over a loop, for timers and for tasks that no borrowed thread runs. */
  public Strand(Loop own, BooleanSupplier mayBorrow) {
    this.own = own;
    this.mayBorrow = mayBorrow;
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      return;
    }
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      if (mayBorrow.getAsBoolean()) {
        drain(true);
      } else {
        handOver();
      }
    }
  }

  @Override
  public void executeBlocking(Runnable task) {
    execute(new Blocking(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return own.schedule(delay, () -> execute(task));
  }

  @Override
  public void close() {
    closed = true;
    own.close();
  }

  private void handOver() {
    own.execute(() -> drain(false));
  }

  /** A task that may block has to be the first, so that timers have a turn between two of them. */
  private void drain(boolean borrowed) {
    for (int done = 0; done < MOST_IN_A_ROW && !closed; done++) {
      if ((borrowed || done > 0) && tasks.peek() instanceof Blocking) {
        break;
      }
      try {
        tasks.remove().run();
      } catch (RuntimeException | Error e) {
        // The failure is the loop's to report, and none of the borrowed thread's business.
        own.execute(() -> {
          throw e;
        });
      }
      if (unfinished.decrementAndGet() == 0) {
        return;
      }
    }
    handOver();
  }
}
