package dev.varve.audit.backup;

import dev.varve.audit.PassingFaults;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.store.ObjectStore;
import dev.varve.index.log.StretchWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.LogClock;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backup within seconds of its database. One task ships the log. Another moves the backup
 * to the newest catalog now and then, so that a restore has little to index. That can take an hour
 * after a large merge, and does not hold up the first.
 */
public final class ContinuousBackup {
  private static final Duration SHIP_EVERY = Duration.ofSeconds(1);
  static final Duration UPDATE_EVERY = Duration.ofMinutes(2);
  private static final Duration FIRST_RETRY = Duration.ofMillis(500);
  private static final Duration MOST_LAG = Duration.ofSeconds(30);

  private final DatabaseSource source;
  private final Host host;
  private final LogClock clock;
  private final @Nullable X509Certificate authority;
  private final Consumer<String> report;
  private final LongAdder failures;
  private final CompletableFuture<VarveException> ended = new CompletableFuture<>();
  private final CompletableFuture<Unit> caughtUp = new CompletableFuture<>();

  // Guarded by this.
  private long t;
  private long coveredMicros;

  /** When the last step that caught up began. The log's dates stand still after clocks go back. */
  private long caughtUpNs;

  ContinuousBackup(DatabaseSource source, Consumer<String> report) {
    this(source, null, report);
  }

  /** Exports its metrics through the source's host, and gives {@code report} its news. */
  public ContinuousBackup(
      DatabaseSource source, @Nullable X509Certificate authority, Consumer<String> report) {
    this.authority = authority;
    this.source = source;
    this.host = source.host;
    this.clock = LogClock.start(host, source.tail);
    this.report = report;
    this.caughtUpNs = host.nowNs();
    failures = host.metrics().counter("backup_failures", "Steps that failed and were tried again");
    host.metrics().gauge("backup_t", "The last transaction in the backup", this::lastT);
    host.metrics()
        .gauge("backup_lag_seconds", "How much a restore would lose just now", this::lagSeconds);
    host.metrics().watch(this::trouble);
  }

  /** Blocks until it meets what no retry can mend, such as a newer writer, and returns that. */
  public VarveException follow(ObjectStore target) {
    Backup backup = begin(target);
    VarveException recovered = new VarveException(ErrorCode.FENCED, "the log has been recovered");
    host.network().era().next().thenRun(() -> ended.complete(recovered));
    repeat("Shipping the log", SHIP_EVERY, () -> ship(backup));
    // A backlog has the link and the cores to itself.
    host.await(caughtUp);
    repeat(
        "Copying the indexes",
        UPDATE_EVERY,
        () -> {
          long startMicros = nowMicros();
          long startNs = host.nowNs();
          Backup.Result result = backup.update(_ -> {});
          noteCaughtUp(startNs);
          reached(result.end(), startMicros);
          result.replaced().forEach(damage -> report.accept("Copied again, because " + damage));
          report.accept("The backup " + result.summary());
          return UPDATE_EVERY;
        });
    return host.await(ended);
  }

  private Backup begin(ObjectStore target) {
    while (true) {
      try {
        return new Backup(source, target, StretchWriter.Sizes.defaults(), authority);
      } catch (VarveException e) {
        if (!PassingFaults.isPassing(e)) {
          throw e;
        }
        noteFailure("Starting", e);
        host.await(host.delay(SHIP_EVERY));
      }
    }
  }

  private void noteFailure(String what, VarveException failure) {
    failures.increment();
    report.accept(what + " failed, and will be tried again: " + failure.getMessage());
  }

  /** Ships all that is waiting, and returns how long to rest. */
  private Duration ship(Backup backup) {
    try {
      while (true) {
        long startMicros = nowMicros();
        long startNs = host.nowNs();
        Optional<Backup.Shipment> shipment = backup.shipLog();
        shipment.filter(shipped -> !shipped.full()).ifPresent(_ -> noteCaughtUp(startNs));
        shipment.ifPresent(shipped -> reached(shipped.end(), startMicros));
        if (shipment.filter(Backup.Shipment::full).isEmpty()) {
          return SHIP_EVERY.minusNanos(1000 * Math.max(0, nowMicros() - startMicros));
        }
      }
    } finally {
      // After a failure too, since an update may mend its cause.
      caughtUp.complete(Unit.UNIT);
    }
  }

  /** Repeats a step, which says how long to rest. After failures it rests up to {@code most}. */
  private void repeat(String what, Duration most, Supplier<Duration> step) {
    host.spawnHeavy(
            "backup",
            () -> {
              Duration retry = FIRST_RETRY;
              while (!ended.isDone()) {
                Duration rest = retry;
                try {
                  rest = step.get();
                  retry = FIRST_RETRY;
                } catch (VarveException e) {
                  if (e.code() == ErrorCode.FENCED) {
                    throw e;
                  }
                  noteFailure(what, e);
                  retry = Collections.min(List.of(retry.multipliedBy(2), most));
                }
                if (rest.isPositive()) {
                  host.await(host.delay(rest));
                }
              }
              return Unit.UNIT;
            })
        .exceptionally(failure -> {
          ended.complete(VarveException.from(failure));
          return Unit.UNIT;
        });
  }

  /** An import's dates lie in the past, so there only having caught up shows anything. */
  private void reached(Position end, long startMicros) {
    long micros = end.live() ? end.settledMicros() : source.lastT() <= end.t() ? startMicros : 0;
    synchronized (this) {
      t = Math.max(t, end.t());
      coveredMicros = Math.max(coveredMicros, micros);
    }
  }

  private synchronized void noteCaughtUp(long startNs) {
    caughtUpNs = startNs - caughtUpNs > 0 ? startNs : caughtUpNs;
  }

  private long nowMicros() {
    return Instants.toMicros(clock.instant());
  }

  private synchronized double lastT() {
    return (double) t;
  }

  private synchronized double lagSeconds() {
    return Math.max((host.nowNs() - caughtUpNs) / 1000, nowMicros() - coveredMicros) / 1e6;
  }

  private @Nullable String trouble() {
    return lagSeconds() > MOST_LAG.toSeconds()
        ? "the backup is not within %d s of the database".formatted(MOST_LAG.toSeconds())
        : null;
  }
}
