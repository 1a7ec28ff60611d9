package dev.varve.transactor;

import dev.varve.runtime.Host;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tells when stored replies have had their time. The {@link LogClock} is read once for each date,
 * and a timer counts from there, so a clock that jumps later neither cuts that short nor prolongs
 * it. Thread-safe.
 */
final class ReplyExpiry {
  private final Host host;
  private final LogClock clock;
  private final Map<Long, Long> dueNs = new ConcurrentHashMap<>();

  ReplyExpiry(Host host, LogClock clock) {
    this.clock = clock;
    this.host = host;
  }

  boolean hasPassed(long untilMicros) {
    Long due = dueNs.get(untilMicros);
    if (due == null) {
      due = dueNs.merge(untilMicros, dueNs(untilMicros), (first, _) -> first);
    }
    return host.nowNs() - due >= 0;
  }

  void forgetAllBut(Set<Long> dates) {
    dueNs.keySet().retainAll(dates);
  }

  private long dueNs(long untilMicros) {
    long leftNs = TimeUnit.MICROSECONDS.toNanos(untilMicros - clock.earliestMicros());
    return host.nowNs() + Math.clamp(leftNs, 0, ReplyCipher.LIFE.toNanos());
  }
}
