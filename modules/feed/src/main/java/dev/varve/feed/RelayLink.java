package dev.varve.feed;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls one relay for work that the caller could also do itself. Thread-safe. */
final class RelayLink {
  private static final Logger LOG = LoggerFactory.getLogger(RelayLink.class);

  /** How many times longer than a silent relay a busy one is waited for. */
  private static final int BUSY_PATIENCES = 20;

  private final Host host;
  private final Address address;
  private final Duration patience;
  private final LongAdder relayed;
  private final LongAdder failures;

  /** While the relay is shunned, it is probed beside the reads, so that none waits to find out. */
  private volatile boolean shunned;

  private final AtomicLong nextProbeNs;

  RelayLink(Host host, Address address, Duration patience) {
    this.host = host;
    this.address = address;
    this.patience = patience;
    this.relayed = host.metrics().counter("relayed_reads", "Batches of reads sent to a relay");
    this.failures =
        host.metrics().counter("relayed_read_failures", "Of those, the ones made again on storage");
    this.nextProbeNs = new AtomicLong(host.nowNs());
  }

  /** Makes a call, or has it done directly if the relay fails it or is shunned. */
  <Q, R> CompletableFuture<R> ask(Rpc<Q, R> rpc, Q request, Supplier<CompletableFuture<R>> direct) {
    if (shunned) {
      probe();
      return direct.get();
    }
    relayed.increment();
    return call(rpc, request, patience)
        .exceptionallyCompose(failure ->
            isOnlyBusy(VarveException.from(failure))
                .thenCompose(busy ->
                    busy
                        ? untilShunned(
                            call(rpc, request, patience.multipliedBy(BUSY_PATIENCES)).copy())
                        : CompletableFuture.failedFuture(failure)))
        .exceptionallyCompose(failure -> {
          LOG.debug(
              "Reading past the relay at {}: {}",
              address,
              VarveException.from(failure).getMessage());
          failures.increment();
          return host.spawn(direct::get).thenCompose(read -> read);
        });
  }

  boolean isShunned() {
    return shunned;
  }

  private <Q, R> CompletableFuture<R> call(Rpc<Q, R> rpc, Q request, Duration timeout) {
    return host.network().call(address, rpc, request, timeout);
  }

  /**
   * Tells whether a relay that has failed a call is worth waiting for, and shuns one that is gone.
   * A relay is mostly slow because storage or the machine is, and each of its peers reading for
   * itself would make both slower still.
   */
  private CompletableFuture<Boolean> isOnlyBusy(VarveException failure) {
    boolean slow =
        failure.code() == ErrorCode.UNKNOWN_OUTCOME || failure.code() == ErrorCode.OVERLOADED;
    if (!slow && failure.code() != ErrorCode.UNAVAILABLE) {
      return CompletableFuture.completedFuture(false);
    }
    return call(RunsProtocol.PROBE, Unit.UNIT, patience.dividedBy(2))
        .handle((_, silence) -> {
          shunned = silence != null;
          return slow && silence == null;
        });
  }

  /** Goes on probing during a long wait, and ends it if the relay proves to be more than busy. */
  private <R> CompletableFuture<R> untilShunned(CompletableFuture<R> reply) {
    Timer timer =
        host.schedule(
            patience.dividedBy(2),
            () -> {
              if (shunned) {
                reply.completeExceptionally(
                    new VarveException(ErrorCode.UNAVAILABLE, "it has failed a probe"));
              } else {
                probe();
                untilShunned(reply);
              }
            });
    reply.whenComplete((_, _) -> timer.cancel());
    return reply;
  }

  private void probe() {
    long dueNs = nextProbeNs.get();
    long nowNs = host.nowNs();
    if (nowNs - dueNs >= 0 && nextProbeNs.compareAndSet(dueNs, nowNs + patience.toNanos())) {
      call(RunsProtocol.PROBE, Unit.UNIT, patience)
          .whenComplete((_, failure) -> shunned = failure != null);
    }
  }
}
