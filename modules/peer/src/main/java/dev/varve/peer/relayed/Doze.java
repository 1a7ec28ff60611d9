package dev.varve.peer.relayed;

import dev.varve.api.Basis;
import dev.varve.feed.Progress;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a peer that has neither a relay nor readers go from root to root, so that a fleet of them
 * does not fetch every transaction. Its next readers wait for it to catch up. Thread-safe.
 */
final class Doze {
  private static final Logger LOG = LoggerFactory.getLogger(Doze.class);
  private static final Duration LONGEST_WAIT = Basis.DEFAULT_TIMEOUT.dividedBy(2);

  private final Host host;
  private final StoredDatabase stored;
  private final Direct direct;
  private final Progress progress;
  private volatile boolean wasRead;
  private volatile boolean trails;
  private CompletableFuture<?> catchingUp = Unit.done();

  // This belongs to the follower's loop.
  private long readNs;

  Doze(Host host, StoredDatabase stored, Direct direct, Progress progress) {
    this.host = host;
    this.stored = stored;
    this.direct = direct;
    this.progress = progress;
    readNs = host.nowNs() - Direct.IDLE.toNanos();
  }

  /** Is called at each step of the follower. */
  synchronized void step(boolean hasRelay) {
    if (wasRead) {
      wasRead = false;
      readNs = host.nowNs();
    }
    if (!hasRelay) {
      direct.use(readNs);
      trails = trails || direct.isIdle();
    }
  }

  /** Notes that a relay has sent the news. */
  void end() {
    trails = false;
  }

  /** See {@link dev.varve.feed.Following#wake}. */
  void wake(Duration limit) {
    // Writing this for every read would pass its cache line from core to core.
    if (!wasRead) {
      wasRead = true;
    }
    if (!trails) {
      return;
    }
    CompletableFuture<?> caughtUp = catchUp();
    long waitNs = Math.min(TimeUnit.NANOSECONDS.convert(limit), host.timeLeftNs()) / 2;
    if (waitNs > 0) {
      try {
        host.awaitAtMost(Duration.ofNanos(waitNs), caughtUp);
      } catch (VarveException e) {
        LOG.debug("A read goes on at an older basis: {}", e.getMessage());
      }
    }
  }

  private synchronized CompletableFuture<?> catchUp() {
    if (trails && catchingUp.isDone()) {
      direct.use(host.nowNs());
      CompletableFuture<?> reached =
          stored.logEnd().thenCompose(end -> progress.when(now -> now.t() >= end.t()));
      catchingUp =
          CompletableFuture.anyOf(reached, host.delay(LONGEST_WAIT))
              .handle((unused, unused2) -> Unit.UNIT)
              .thenRun(this::end);
    }
    return catchingUp;
  }
}
