package dev.varve.transactor;

import dev.varve.runtime.Host;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tells when stored replies have had their time. The wall clock is read once for each date, and a
 * timer counts from there, so a clock that jumps later neither cuts that short nor prolongs it.
 * Thread-safe.
 */
final class ReplyExpiry {
  private final Host host;
  private final Map<Long, Long> dueNs = new ConcurrentHashMap<>();

  ReplyExpiry(Host host) {
    this.host = host;
  }

  boolean hasPassed(long untilMicros) {
    long due = dueNs.computeIfAbsent(untilMicros, this::dueNs);
    return host.nowNs() - due >= 0;
  }

  void forgetAllBut(Set<Long> dates) {
    dueNs.keySet().retainAll(dates);
  }

  private long dueNs(long untilMicros) {
    long leftNs = TimeUnit.MICROSECONDS.toNanos(untilMicros - host.wallMicros());
    return host.nowNs() + Math.clamp(leftNs, 0, ReplyCipher.LIFE.toNanos());
  }
}
