package dev.varve.transactor;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * What the log members' clocks have shown within a reply's life, whether this transactor wrote or
 * stood by. It tells a step forward from time that has passed. Thread-safe.
 */
final class ClockReadings {
  private record Reading(long askedNs, long micros) {}

  private static final long EVERY_NS = Duration.ofSeconds(20).toNanos();

  private final Host host;
  private final Supplier<CompletableFuture<Long>> members;
  private final Queue<Reading> readings = new ConcurrentLinkedQueue<>();
  private volatile long dueNs;

  ClockReadings(Host host, Supplier<CompletableFuture<Long>> members) {
    this.host = host;
    this.members = members;
    this.dueNs = host.nowNs();
  }

  /** Takes a reading if one is due. It does not block. */
  void step() {
    long nowNs = host.nowNs();
    if (nowNs - dueNs >= 0) {
      dueNs = nowNs + EVERY_NS;
      readings.removeIf(one -> nowNs - one.askedNs > ReplyCipher.LIFE.toNanos() + EVERY_NS);
      members.get().thenAccept(micros -> readings.add(new Reading(nowNs, micros)));
    }
  }

  /** Returns the earliest that it is now by any reading, or else the greatest long. */
  long earliestMicros() {
    long nowNs = host.nowNs();
    return readings.stream()
        .mapToLong(one -> one.micros + (nowNs - one.askedNs) / 1000)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
