package dev.varve.rivals;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;

/** Times writes, from one sending thread. */
final class Writes {
  private static final int IN_FLIGHT = 1000;
  private static final int PACED_RATE = 3000;
  private static final int PACED_SECONDS = 5;
  private static final int PIPELINED_SECONDS = 3;

  private final Store store;
  private final Workload workload;

  Writes(Store store, Workload workload) {
    this.store = store;
    this.workload = workload;
  }

  /** Writes as {@link #pipelined} does, untimed. */
  void warmUp(List<Workload.Tx> txs) throws Exception {
    send(txs, IN_FLIGHT, 0, new SynchronizedHistogram(3));
  }

  /** Writes as fast as the store allows, and returns the transactions a second. */
  double pipelined(List<Workload.Tx> txs) throws Exception {
    return send(txs, IN_FLIGHT, 0, new SynchronizedHistogram(3));
  }

  /** Times commits at a steady pace, if the store can keep it, and then at saturation. */
  void time(double expectedRate) throws Exception {
    if (expectedRate > PACED_RATE) {
      paced();
    }
    Figure rate = new Figure();
    for (int i = 0; i < Comparison.WINDOWS; i++) {
      rate.add(pipelined(workload.grow((int) (expectedRate * PIPELINED_SECONDS))));
    }
    System.out.println("writes: " + rate + " tx/s");
  }

  private void paced() throws Exception {
    Figure median = new Figure();
    Figure p99 = new Figure();
    Figure following = new Figure();
    for (int window = 0; window <= Comparison.WINDOWS; window++) {
      List<Workload.Tx> txs = workload.grow(PACED_RATE * PACED_SECONDS);
      Histogram waitsNs = new SynchronizedHistogram(3);
      double startCpu = Commands.cpuSeconds(store.followers());
      double seconds = txs.size() / send(txs, txs.size(), 1_000_000_000 / PACED_RATE, waitsNs);
      if (window > 0) {
        median.add(waitsNs.getValueAtPercentile(50) / 1e6);
        p99.add(waitsNs.getValueAtPercentile(99) / 1e6);
        following.add(100 * (Commands.cpuSeconds(store.followers()) - startCpu) / seconds);
      }
    }
    System.out.printf("commit at %d tx/s: p50 %s p99 %s ms%n", PACED_RATE, median, p99);
    if (!store.followers().isEmpty()) {
      System.out.println("a peer that follows them: " + following + "% of a core");
    }
  }

  /** A wait counts from when the transaction was due, so that a stall hides nothing. */
  private double send(List<Workload.Tx> txs, int inFlight, long gapNs, Histogram waitsNs)
      throws Exception {
    Semaphore slots = new Semaphore(inFlight);
    AtomicReference<@Nullable Throwable> failed = new AtomicReference<>();
    long startNs = System.nanoTime();
    for (int i = 0; i < txs.size() && failed.get() == null; i++) {
      slots.acquire();
      long dueNs = startNs + i * gapNs;
      while (System.nanoTime() < dueNs) {
        LockSupport.parkNanos(dueNs - System.nanoTime());
      }
      store
          .submit(txs.get(i))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              failed.compareAndSet(null, failure);
            }
            waitsNs.recordValue(System.nanoTime() - dueNs);
            slots.release();
          });
    }
    slots.acquire(inFlight);
    if (failed.get() != null) {
      throw new ExecutionException(failed.get());
    }
    store.catchUp();
    return txs.size() * 1e9 / (System.nanoTime() - startNs);
  }
}
