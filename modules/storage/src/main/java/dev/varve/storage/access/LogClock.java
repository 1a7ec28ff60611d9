package dev.varve.storage.access;

import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.LogTail;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * The later of this machine's time and the log's, so that a slow clock keeps no expired token
 * alive. Thread-safe.
 */
public final class LogClock implements InstantSource {
  private static final Duration PACE = Duration.ofSeconds(10);

  private record Reading(long micros, long heardNs) {}

  private final Host host;
  private final LogTail log;
  private volatile @Nullable Reading last;

  private LogClock(Host host, LogTail log) {
    this.host = host;
    this.log = log;
  }

  /** Follows the log for as long as the host runs. */
  public static LogClock start(Host host, Cluster cluster) {
    return start(host, new TailClient(host, cluster));
  }

  public static LogClock start(Host host, LogTail log) {
    LogClock clock = new LogClock(host, log);
    clock.ask();
    return clock;
  }

  @Override
  public Instant instant() {
    Reading known = last;
    long logMicros = known == null ? 0 : known.micros + (host.nowNs() - known.heardNs) / 1000;
    return Instants.ofMicros(Math.max(host.wallMicros(), logMicros));
  }

  /** A read from past the end gives only the position. An import's dates follow no clock. */
  private void ask() {
    log.read(Ids.LIMIT, 0)
        .whenComplete((batch, failure) -> {
          if (failure == null && batch.end().live()) {
            last = new Reading(batch.end().settledMicros(), host.nowNs());
          }
          host.scheduleSurely(failure == null ? PACE : AccessWatch.PACE, this::ask);
        });
  }
}
