package dev.varve.bench;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Shares numbered jobs, which may block, among threads. */
final class Parallel {
  private static final int THREADS = 32;

  private Parallel() {}

  static void each(int jobs, IntConsumer job) {
    each(jobs, THREADS, job);
  }

  /** Starts the jobs in order. After a failure it starts no more, and throws that. */
  static void each(int jobs, int threads, IntConsumer job) {
    AtomicInteger next = new AtomicInteger();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService pool = Executors.newCachedThreadPool(DriverThreads::unstarted)) {
      for (int thread = 0; thread < Math.min(jobs, threads); thread++) {
        pool.execute(() -> {
          try {
            for (int i = next.getAndIncrement();
                i < jobs && failure.get() == null;
                i = next.getAndIncrement()) {
              job.accept(i);
            }
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          }
        });
      }
    }
    Throwable first = failure.get();
    if (first != null) {
      throw first instanceof RuntimeException known ? known : new IllegalStateException(first);
    }
  }
}
