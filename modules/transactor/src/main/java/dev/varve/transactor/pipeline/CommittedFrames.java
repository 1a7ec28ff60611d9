package dev.varve.transactor.pipeline;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Reads single transactions from the log, for retries. Thread-safe.
 *
 * <p>After a failover thousands of neighbouring transactions are asked for at once, and again when
 * replies are late. So there is one read in flight, which sweeps upwards through what is wanted. It
 * serves everyone whom its batch covers, and the batch is kept for those who come later.
 */
final class CommittedFrames {
  private static final int READ_BYTES = 256 << 10;
  private static final long KEPT_BYTES = 16 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 128;
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  private final Host host;
  private final StoredDatabase stored;
  private final LongAdder reads;

  // Guarded by this. Futures are completed outside the lock.
  private final TreeMap<Long, CompletableFuture<Frame>> wanted = new TreeMap<>();
  private final LinkedHashMap<Long, Frame> kept = new LinkedHashMap<>();
  private long keptBytes;
  private boolean sweeping;

  CommittedFrames(Host host, StoredDatabase stored) {
    this.host = host;
    this.stored = stored;
    this.reads = host.metrics().counter("transactor_retry_reads", "Reads of the log for retries");
  }

  /** Returns a transaction that is known to have committed. */
  synchronized CompletableFuture<Frame> get(long t) {
    Frame frame = kept.get(t);
    if (frame != null) {
      return CompletableFuture.completedFuture(frame);
    }
    CompletableFuture<Frame> found = wanted.computeIfAbsent(t, _ -> new CompletableFuture<>());
    if (!sweeping) {
      sweeping = true;
      host.spawn(this::sweep);
    }
    return found;
  }

  private Unit sweep() {
    for (Long t = next(0); t != null; t = next(t + 1)) {
      long first = t;
      try {
        // In a task of its own, so that not even an Error ends the sweep.
        for (Frame frame : host.await(host.spawn(() -> readFrom(first)))) {
          CompletableFuture<Frame> waiting = keep(frame);
          if (waiting != null) {
            waiting.complete(frame);
          }
        }
      } catch (RuntimeException e) {
        // Each of the others would probably wait as long to fail. Their senders ask again.
        takeAll().forEach(waiting -> waiting.completeExceptionally(e));
      }
    }
    return Unit.UNIT;
  }

  private synchronized @Nullable Long next(long from) {
    sweeping = !wanted.isEmpty();
    Long above = wanted.ceilingKey(from);
    return above != null ? above : wanted.ceilingKey(0L);
  }

  private synchronized @Nullable CompletableFuture<Frame> keep(Frame frame) {
    if (kept.put(frame.t(), frame) == null) {
      keptBytes += weight(frame);
    }
    while (keptBytes > KEPT_BYTES) {
      keptBytes -= weight(kept.pollFirstEntry().getValue());
    }
    return wanted.remove(frame.t());
  }

  private synchronized List<CompletableFuture<Frame>> takeAll() {
    List<CompletableFuture<Frame>> all = new ArrayList<>(wanted.values());
    wanted.clear();
    return all;
  }

  private static long weight(Frame frame) {
    return (long) frame.bytes().length + FRAME_OVERHEAD_BYTES;
  }

  /** The copy of the log that answers may lag. */
  private List<Frame> readFrom(long t) {
    for (Duration pause = Duration.ofMillis(5);
        pause.compareTo(LONGEST_PAUSE) < 0;
        pause = pause.multipliedBy(2)) {
      reads.increment();
      List<Frame> frames = host.await(stored.log(t - 1, READ_BYTES)).frames();
      if (!frames.isEmpty()) {
        return frames;
      }
      host.await(host.delay(pause));
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE, "no copy of the log that answered has t = " + t);
  }
}
