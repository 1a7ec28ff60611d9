package dev.varve.bench.wide;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The cases that take several callers at once. */
final class Crowds {
  private static final int SWAPPERS = 8;
  private static final int SWAPS_EACH = 25;
  private static final int HOT_CLAIMS = 500;
  private static final int READS = 4000;
  private static final long READ_GAP_NS = 1_000_000;

  private Crowds() {}

  /** Has several callers count up one value by swaps, and returns the ms that a success took. */
  static double swaps(Way way, Connection connection)
      throws InterruptedException, ExecutionException {
    List<String> counter = List.of("claim/number", UUID.randomUUID().toString());
    connection.transact(List.of(Map.of("claim/number", counter.getLast(), "claim/version", 0L)));
    AtomicLong known = new AtomicLong();
    Callable<Long> swapper =
        () -> {
          for (int done = 0; done < SWAPS_EACH; ) {
            long old = known.get();
            try {
              way.call(
                  "transact",
                  Map.of(
                      "data", List.of(List.of("db/cas", counter, "claim/version", old, old + 1))));
              known.accumulateAndGet(old + 1, Math::max);
              done++;
            } catch (VarveException e) {
              if (e.code() != ErrorCode.CONFLICT) {
                throw e;
              }
            }
          }
          return known.get();
        };
    long startNs = System.nanoTime();
    try (ExecutorService threads = Executors.newFixedThreadPool(SWAPPERS)) {
      for (Future<Long> one : threads.invokeAll(Collections.nCopies(SWAPPERS, swapper))) {
        one.get();
      }
    }
    double ms = (System.nanoTime() - startNs) / 1e6 / (SWAPPERS * SWAPS_EACH);
    Object saved = connection.db(Basis.NEWEST.synced()).pull("[:claim/version]", counter);
    WideBench.check(
        "swaps", Map.of(new Keyword("claim/version"), (long) SWAPPERS * SWAPS_EACH), saved);
    return ms;
  }

  /**
   * Reads popular claims 1,000 times a second, and returns the p99 in ms. Meanwhile so many
   * auditors read one claim's timeline after another.
   */
  static double readsBeside(int auditors, Way way, Book book)
      throws IOException, InterruptedException, ExecutionException {
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger swept = new AtomicInteger();
    Callable<Integer> auditor =
        () -> {
          while (!done.get()) {
            int i = swept.getAndIncrement() % book.claims();
            ask(way, Cases.timeline(Book.claim(i), Book.marksOf(i)));
          }
          return swept.get();
        };
    Histogram waitsNs = new Histogram(3);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Integer>> sweeps =
          Stream.generate(() -> threads.submit(auditor)).limit(auditors).toList();
      try {
        for (int i = 0; i < READS; i++) {
          readHot(way, book, i);
        }
        long startNs = System.nanoTime();
        for (int i = 0; i < READS; i++) {
          long dueNs = startNs + i * READ_GAP_NS;
          LockSupport.parkNanos(dueNs - System.nanoTime());
          readHot(way, book, i);
          waitsNs.recordValue(Math.max(0, System.nanoTime() - dueNs));
        }
      } finally {
        done.set(true);
      }
      for (Future<Integer> sweep : sweeps) {
        sweep.get();
      }
    }
    return waitsNs.getValueAtPercentile(99) / 1e6;
  }

  private static void readHot(Way way, Book book, int turn) throws IOException {
    int i = turn % HOT_CLAIMS * (book.claims() / HOT_CLAIMS);
    ask(way, Cases.pull(Book.claim(i), "[*]", Book.marksOf(i)));
  }

  private static void ask(Way way, Cases.Call call) throws IOException {
    WideBench.check(call.name(), call.marks(), Marks.in(way.call(call.name(), call.fields())));
  }
}
