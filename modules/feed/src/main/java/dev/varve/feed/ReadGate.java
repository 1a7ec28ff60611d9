package dev.varve.feed;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Bounds how many reads of one kind a relay makes at once, and times them. Thread-safe. */
final class ReadGate {
  private static final int MOST_IN_FLIGHT = 1024;

  private final Host host;
  private final Semaphore room = new Semaphore(MOST_IN_FLIGHT);
  private final LongConsumer serviceTimes;

  ReadGate(Host host, String timerName, String timerHelp) {
    this.host = host;
    this.serviceTimes = host.metrics().timer(timerName, timerHelp);
  }

  /**
   * Starts a read, which must report any failure through its future.
   *
   * @throws VarveException overloaded, if there is no room for it
   */
  <T> CompletableFuture<T> pass(Supplier<CompletableFuture<T>> read) {
    if (!room.tryAcquire()) {
      throw new VarveException(ErrorCode.OVERLOADED, "too many reads are waiting");
    }
    long startNs = host.nowNs();
    return read.get()
        .whenComplete((_, _) -> {
          room.release();
          serviceTimes.accept(host.nowNs() - startNs);
        });
  }
}
