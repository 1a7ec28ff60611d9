package dev.varve.bench.replay;

import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs every task at once on its caller's thread, by a clock that the replay sets. Over storage in
 * memory nothing ever waits, so counts repeat and one thread's processor time is all of a peer's.
 */
final class InlineHost implements Host {
  private final Metrics metrics = new Metrics();
  private final Map<Class<?>, Object> shared = new ConcurrentHashMap<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final HeapBudget.Account heap = new HeapBudget(Long.MAX_VALUE).open();
  private long nowNs;
  private int heavyTasks;

  void setTime(long newNowNs) {
    nowNs = newNowNs;
  }

  /** Tells whether the running code is what a real peer does in the background. */
  boolean isInBackground() {
    return heavyTasks > 0;
  }

  @Override
  public String name() {
    return "replay";
  }

  @Override
  public HeapBudget.Account heap() {
    return heap;
  }

  @Override
  public long nowNs() {
    return nowNs;
  }

  @Override
  public long wallMicros() {
    return nowNs / 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public int cores() {
    return 1;
  }

  @Override
  public <T> CompletableFuture<T> spawn(Callable<T> task) {
    try {
      return CompletableFuture.completedFuture(task.call());
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public <T> CompletableFuture<T> spawnHeavy(String name, Callable<T> task) {
    heavyTasks++;
    CompletableFuture<T> done = spawn(task);
    heavyTasks--;
    return done;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (future.isCompletedExceptionally()) {
      throw VarveException.from(future.exceptionNow());
    }
    return future.resultNow();
  }

  @Override
  public Metrics metrics() {
    return metrics;
  }

  @Override
  public <T> T shared(Class<T> type, Supplier<T> maker) {
    return type.cast(shared.computeIfAbsent(type, _ -> maker.get()));
  }

  @Override
  public void giveWay() {}

  @Override
  public void close() {}

  @Override
  public Loop newLoop(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Network network() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Disk disk() {
    throw new UnsupportedOperationException();
  }
}
