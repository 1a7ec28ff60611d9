package dev.varve.peer.relayed;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Looks after the calls that are under way, on the timers' thread, so that a call needs no timer of
 * its own. Each tick wakes a thread, so they are far apart unless something is late. Thread-safe.
 *
 * <p>It has a clock of its own, which runs slow while its ticks come late. A peer that is short of
 * processor time finds every relay late, and to call elsewhere only adds to its work.
 */
final class Watchdog {
  static final long TICK_NS = Duration.ofMillis(100).toNanos();
  private static final long QUICK_TICK_NS = Duration.ofMillis(5).toNanos();

  /** The clock goes at no less than this part of the true pace. */
  private static final int SLOWEST = 4;

  interface Watched {
    /** Takes how far the clock has moved, and tells whether it wants the next look soon. */
    boolean look(long nowNs, long passedNs);
  }

  private final Host host;
  private final List<Watched> watched = new ArrayList<>();
  private BooleanSupplier review = () -> false;
  private volatile long clockNs;
  private long tickedNs;
  private long ranLateNs;
  private long dueNs;
  private boolean closed;

  Watchdog(Host host) {
    this.host = host;
  }

  /** Takes what ends each tick, which tells whether it wants the next soon. */
  synchronized void start(BooleanSupplier eachTick) {
    review = eachTick;
    tickedNs = host.nowNs();
    ranLateNs = tickedNs;
    tickAfter(0);
  }

  /** Returns its clock as of the last tick. */
  long clockNs() {
    return clockNs;
  }

  /** Tells whether a tick has come late in the last half second. */
  synchronized boolean hasRunLate() {
    return tickedNs - ranLateNs < 5 * TICK_NS;
  }

  synchronized void add(Watched call) {
    watched.add(call);
  }

  synchronized void remove(Watched call) {
    watched.remove(call);
  }

  /** Has the next tick come soon. */
  synchronized void hurry() {
    if (dueNs - host.nowNs() > QUICK_TICK_NS) {
      tickAfter(0);
    }
  }

  /** Stops once the calls that are under way have ended. */
  synchronized void close() {
    closed = true;
  }

  private synchronized void tickAfter(long delayNs) {
    long atNs = host.nowNs() + delayNs;
    host.scheduleSurely(Duration.ofNanos(delayNs), () -> tick(atNs));
    dueNs = atNs;
  }

  private void tick(long atNs) {
    long nowNs = host.nowNs();
    List<Watched> calls;
    long passedNs;
    synchronized (this) {
      if (atNs != dueNs || (closed && watched.isEmpty())) {
        return;
      }
      calls = List.copyOf(watched);
      passedNs = Math.max((atNs - tickedNs) / SLOWEST, (atNs - tickedNs) - (nowNs - atNs));
      tickedNs = nowNs;
      ranLateNs = nowNs - atNs > QUICK_TICK_NS ? nowNs : ranLateNs;
      clockNs += passedNs;
    }
    boolean soon = false;
    try {
      soon = review.getAsBoolean();
      for (Watched call : calls) {
        soon |= call.look(nowNs, passedNs);
      }
    } finally {
      tickAfter(soon ? QUICK_TICK_NS : TICK_NS);
    }
  }
}
