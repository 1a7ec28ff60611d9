package dev.varve.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the calls that a node makes a second time: hedges, retries and resent writes. However much
 * goes wrong, those that are wasted add about a tenth to the calls that are answered. Thread-safe.
 */
public final class RetryBudget {
  private static final double MOST = 100;
  private static final double EARNED_PER_ANSWER = 0.1;

  /** A node that gets no answers at all still finds out when that is over. */
  private static final double EARNED_PER_SECOND = 10;

  private static final long SHORTAGE_BORNE_NS = Duration.ofSeconds(3).toNanos();

  /** A shortage is over once nothing has been denied for so long. */
  private static final long RELIEF_NS = Duration.ofMillis(500).toNanos();

  private final Host host;
  private final LongAdder spent;
  private final LongAdder denied;
  private volatile double left = MOST;
  private long refilledNs;
  private long deniedNs;
  private long shortSinceNs;

  private RetryBudget(Host host) {
    this.host = host;
    refilledNs = host.nowNs();
    deniedNs = refilledNs - RELIEF_NS;
    spent = host.metrics().counter("retries", "Hedges, retries and resent writes");
    denied = host.metrics().counter("retries_put_off", "Times that one had to wait for budget");
  }

  /** Returns a node's one budget. */
  public static RetryBudget of(Host host) {
    return host.shared(RetryBudget.class, () -> new RetryBudget(host));
  }

  /** Pays for one extra call, or returns false if that has to wait. */
  public synchronized boolean trySpend() {
    long nowNs = host.nowNs();
    add(EARNED_PER_SECOND * (nowNs - refilledNs) / 1e9);
    refilledNs = nowNs;
    if (left < 1) {
      denied.increment();
      shortSinceNs = nowNs - deniedNs < RELIEF_NS ? shortSinceNs : nowNs;
      deniedNs = nowNs;
      return false;
    }
    add(-1);
    spent.increment();
    return true;
  }

  /** Tells whether it has been short for seconds, so that to wait for it only holds a thread. */
  public synchronized boolean isExhausted() {
    return host.nowNs() - deniedNs < RELIEF_NS && deniedNs - shortSinceNs > SHORTAGE_BORNE_NS;
  }

  /** Gives back the price of a retry that was answered, and so was no waste. */
  public void refund() {
    add(1);
  }

  /** Notes any call that was answered. */
  public void earn() {
    if (left < MOST) {
      add(EARNED_PER_ANSWER);
    }
  }

  private synchronized void add(double calls) {
    left = Math.clamp(left + calls, 0, MOST);
  }
}
