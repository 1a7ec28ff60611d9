package dev.varve.feed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Answers a relay's probes, and refuses them while storage is out of its reach. Others would take
 * such a relay to be busy, and wait for it on every read. Each probe sets off a small read of
 * storage, by which later ones are judged. Thread-safe.
 */
final class StorageWatch {
  private final Host host;
  private final StoredDatabase stored;
  private final long longestNs;
  private CompletableFuture<?> check = Unit.done();
  private long checkStartNs;
  private boolean lost;

  StorageWatch(Host host, StoredDatabase stored, Duration longest) {
    this.host = host;
    this.stored = stored;
    this.longestNs = longest.toNanos();
  }

  synchronized CompletableFuture<Unit> probe() {
    if (check.isDone()) {
      lost = check.isCompletedExceptionally();
      checkStartNs = host.nowNs();
      check = stored.indexed();
    }
    if (lost || host.nowNs() - checkStartNs > longestNs) {
      throw new VarveException(ErrorCode.UNAVAILABLE, host.name() + " cannot reach storage");
    }
    return Unit.done();
  }
}
