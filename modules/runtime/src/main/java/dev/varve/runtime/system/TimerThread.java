package dev.varve.runtime.system;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * One thread that runs tasks when they are due, and drops them once it is shut down.
 *
 * <p>Callers queue at a monitor, and not at the executor's lock. On Java 21 a virtual thread that
 * waits for that lock gives up its carrier, unless it holds a monitor. If all the carriers are then
 * taken by those that do, it cannot run when its turn comes, and they all wait for ever.
 */
final class TimerThread extends ScheduledThreadPoolExecutor {
  TimerThread(ThreadFactory factory) {
    super(1, factory, (task, executor) -> {});
    setRemoveOnCancelPolicy(true);
    setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public synchronized ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return super.schedule(task, delay, unit);
  }

  @Override
  public synchronized ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long firstDelay, long delay, TimeUnit unit) {
    return super.scheduleWithFixedDelay(task, firstDelay, delay, unit);
  }

  /** Cancelling a task calls this. */
  @Override
  public synchronized boolean remove(Runnable task) {
    return super.remove(task);
  }
}
