package dev.varve.peer;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Frame;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.runtime.WeightedSemaphore;
import dev.varve.tx.Limits;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Makes a peer's fetches of the log. Thread-safe.
 *
 * <p>A fetch brings a whole transaction, and nothing says beforehand how large that is. So there
 * are only as many places as a quarter of the heap has room for at the largest size.
 *
 * <p>Readers of a part of the log that nobody serves must not fill those places. So once a fetch
 * has been slow, each reader first waits, without a place, for its source to answer a probe.
 */
final class LogFetcher {
  /** A transaction is held as it came, decompressed, and as a frame. */
  private static final long FETCH_BYTES = 3L * Limits.TRANSACTION_BYTES;

  private static final int MOST_PLACES = 8;
  private static final int SHARED_BYTES = 1 << 20;
  private static final Duration SLOW = Duration.ofSeconds(1);
  private static final long DOUBT_NS = Duration.ofMinutes(1).toNanos();
  private static final String HELD = "a slow fetch of the log";

  private final Host host;
  private final StoredDatabase stored;
  private final WeightedSemaphore places;
  private final Semaphore aside = new Semaphore(1);

  /** The large frames that some reader may still hold, by t. A crowd holds one copy of each. */
  private final Map<Long, WeakReference<Frame>> shared = new ConcurrentHashMap<>();

  private volatile long troubleNs;

  LogFetcher(Host host, StoredDatabase stored) {
    this.host = host;
    this.stored = stored;
    troubleNs = host.nowNs() - DOUBT_NS;
    places = new WeightedSemaphore(Math.clamp(host.heapBytes() / 4 / FETCH_BYTES, 1, MOST_PLACES));
  }

  /**
   * Blocks until there is a place, and starts to fetch some of the transactions after t.
   *
   * @param ahead whether the caller holds memory while it waits, and so goes first
   */
  CompletableFuture<List<Frame>> start(long afterT, int maxBytes, boolean ahead) {
    enter(ahead);
    Frame held = held(afterT + 1);
    if (held == null && host.nowNs() - troubleNs < DOUBT_NS) {
      places.leave(1);
      CompletableFuture<Unit> probe = stored.probeLog(afterT);
      CompletableFuture<Unit> over = probe.handle((unused, unused2) -> Unit.UNIT);
      over.thenRun(host.schedule(SLOW, () -> troubleNs = host.nowNs())::cancel);
      host.await(over);
      if (probe.isCompletedExceptionally()) {
        return CompletableFuture.failedFuture(probe.exceptionNow());
      }
      enter(ahead);
      held = held(afterT + 1);
    }
    try {
      return inPlace(
          held != null
              ? CompletableFuture.completedFuture(List.of(held))
              : stored.log(afterT, maxBytes).thenApply(batch -> share(batch.frames())));
    } catch (RuntimeException | Error e) {
      places.leave(1);
      throw e;
    }
  }

  private void enter(boolean ahead) {
    CompletableFuture<Unit> turn = places.enter(1, ahead);
    try {
      host.await(turn);
    } catch (RuntimeException | Error e) {
      if (!turn.cancel(false)) {
        places.leave(1);
      }
      throw e;
    }
  }

  /**
   * Keeps a place until a fetch ends. One slow fetch is counted in the heap's budget instead, so
   * that the one which meets a fault does not stop the other readers.
   */
  private CompletableFuture<List<Frame>> inPlace(CompletableFuture<List<Frame>> fetch) {
    AtomicBoolean hasPlace = new AtomicBoolean(true);
    Runnable leave = () -> places.leave(hasPlace.getAndSet(false) ? 1 : 0);
    CompletableFuture<Unit> over = fetch.handle((unused, unused2) -> Unit.UNIT);
    Timer timer = host.schedule(SLOW, () -> stepAside(over, leave));
    return fetch.whenComplete((unused, unused2) -> {
      timer.cancel();
      leave.run();
    });
  }

  private void stepAside(CompletableFuture<Unit> over, Runnable leave) {
    troubleNs = host.nowNs();
    if (!aside.tryAcquire()) {
      return;
    }
    if (host.heap().tryHold(HELD, FETCH_BYTES)) {
      leave.run();
    }
    over.thenRun(() -> {
      host.heap().hold(HELD, 0);
      aside.release();
    });
  }

  private @Nullable Frame held(long t) {
    WeakReference<Frame> known = shared.get(t);
    return known == null ? null : known.get();
  }

  private List<Frame> share(List<Frame> frames) {
    return frames.stream()
        .map(frame -> frame.bytes().length < SHARED_BYTES ? frame : share(frame))
        .toList();
  }

  private synchronized Frame share(Frame frame) {
    Frame held = held(frame.t());
    if (held != null) {
      return held;
    }
    shared.values().removeIf(known -> known.refersTo(null));
    shared.put(frame.t(), new WeakReference<>(frame));
    return frame;
  }
}
