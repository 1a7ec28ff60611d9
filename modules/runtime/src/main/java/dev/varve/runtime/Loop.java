package dev.varve.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread that owns some mutable state. A task that throws is logged, and the loop goes on.
 * Tasks given to a closed loop are dropped.
 */
public interface Loop extends Executor, AutoCloseable {
  /** Runs a task on this loop after a delay. */
  Timer schedule(Duration delay, Runnable task);

  /** Runs a task that may block, which a strand never gives to a borrowed thread. */
  default void executeBlocking(Runnable task) {
    execute(task);
  }

  @Override
  void close();

  /** Runs a task on this loop again and again, with a pause before each run, until it closes. */
  default void every(Duration pause, Runnable task) {
    schedule(
        pause,
        () -> {
          try {
            task.run();
          } finally {
            every(pause, task);
          }
        });
  }

  /** As {@link #every}, with no pause, for a task that does its own waiting. */
  default void repeat(Runnable task) {
    execute(() -> {
      try {
        task.run();
      } finally {
        repeat(task);
      }
    });
  }
}
