package dev.varve.db.scan;

import dev.varve.index.run.Runs;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest runs that have been seen, which every read uses. They reach at least as far as the
 * adopted ones, and further if a read found those collected. Thread-safe.
 */
public final class NewestRuns {
  private static final Logger LOG = LoggerFactory.getLogger(NewestRuns.class);
  private static final int MAX_ATTEMPTS = 12;
  private static final Duration BACKOFF = Duration.ofMillis(20);

  private final Host host;
  private final Supplier<CompletableFuture<Runs>> supplier;
  private final AtomicReference<Runs> newest;
  private final LongAdder resumed;

  public NewestRuns(Host host, Runs first, Supplier<CompletableFuture<Runs>> supplier) {
    this.host = host;
    this.supplier = supplier;
    this.newest = new AtomicReference<>(first);
    this.resumed =
        host.metrics()
            .counter(
                "db_resumed_reads",
                "Reads that went on in newer runs because theirs were collected");
  }

  public Runs get() {
    return Objects.requireNonNull(newest.get());
  }

  public void offer(Runs runs) {
    newest.updateAndGet(known -> runs.indexedT() >= known.indexedT() ? runs : known);
  }

  /** Makes a read, again on newer runs while it finds them collected. */
  public <T> CompletableFuture<T> read(Function<Runs, CompletableFuture<T>> read) {
    return read(read, 0);
  }

  /** As {@link #read}, for a read that blocks its thread. */
  public <T> @Nullable T readBlocking(Function<Runs, @Nullable T> read) {
    for (int attempt = 0; ; attempt++) {
      Runs runs = get();
      try {
        return read.apply(runs);
      } catch (VarveException failure) {
        host.await(recover(runs, failure, attempt));
      }
    }
  }

  private <T> CompletableFuture<T> read(Function<Runs, CompletableFuture<T>> read, int attempt) {
    Runs runs = get();
    return CompletableFuture.completedFuture(runs)
        .thenCompose(read)
        .exceptionallyCompose(failure ->
            recover(runs, VarveException.from(failure), attempt)
                .thenCompose(unused -> read(read, attempt + 1)));
  }

  /**
   * Completes when a read that failed on these runs is worth making again, and fails otherwise.
   *
   * @param attempt how often the read has failed before with no progress
   */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<?> recover(Runs failed, VarveException failure, int attempt) {
    if (failure.code() != ErrorCode.GONE) {
      return CompletableFuture.failedFuture(failure);
    }
    if (attempt >= MAX_ATTEMPTS) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.UNAVAILABLE,
              "no root with readable runs was found: " + failure.getMessage(),
              failure));
    }
    LOG.debug("a read goes on in newer runs: {}", failure.getMessage());
    resumed.increment();
    CompletableFuture<Unit> now = CompletableFuture.completedFuture(Unit.UNIT);
    if (get() != failed) {
      return now;
    }
    return (attempt == 0 ? now : host.delay(BACKOFF.multipliedBy(attempt)))
        .thenCompose(unused -> supplier.get())
        .thenAccept(this::offer);
  }
}
