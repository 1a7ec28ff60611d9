package dev.varve.index.run;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs computations side by side. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Returns the tasks' results, in order. After a failure no more are started, and it is thrown
   * only once those under way have ended.
   */
  public static <T> List<T> run(Host host, int workers, List<Supplier<T>> tasks) {
    Map<Integer, T> results = new ConcurrentSkipListMap<>();
    AtomicInteger next = new AtomicInteger();
    Callable<Unit> worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < tasks.size(); i = next.getAndIncrement()) {
              results.put(i, tasks.get(i).get());
            }
            return Unit.UNIT;
          } finally {
            next.set(tasks.size());
          }
        };
    CompletableFuture<?>[] running = new CompletableFuture<?>[Math.min(workers, tasks.size())];
    Arrays.setAll(running, unused -> host.spawnHeavy("run-worker", worker));
    host.await(CompletableFuture.allOf(running).thenApply(unused -> Unit.UNIT));
    return List.copyOf(results.values());
  }
}
