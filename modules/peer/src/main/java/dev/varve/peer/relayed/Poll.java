package dev.varve.peer.relayed;

import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Rpc;
import dev.varve.storage.Backoff;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One request for the news. A relay that gets none out is as good as behind. */
final class Poll extends Exchange {
  private static final long PATIENCE_NS = Duration.ofMillis(1500).toNanos();
  private static final Duration PAUSE = Duration.ofMillis(50);

  private final RelayLink to;
  private final long dueNs;
  private final long leftNs;
  private final long startNs;
  private long overdueNs;

  Poll(Relays relays, RelayLink to, long holdNs) {
    super(relays);
    this.to = to;
    startNs = relays.host.nowNs();
    dueNs = startNs + holdNs;
    leftNs = relays.host.timeLeftNs();
  }

  <Q, R> @Nullable R make(Rpc<Q, R> rpc, Q request) {
    NonBlockingAttempt.beforeSlowWork();
    relays.watchdog.add(this);
    try {
      to.expect(startNs, dueNs);
      R reply = exchange(to.claims, rpc, request);
      if (reply != null) {
        to.replied(startNs, relays.host.nowNs());
        to.setMute(false);
      }
      return reply;
    } catch (VarveException e) {
      if (Thread.currentThread().isInterrupted() || relays.host.timeLeftNs() <= 0) {
        return null;
      }
      to.failed(rpc, e);
      to.setMute(true);
      // Its caller is a loop, which a prompt failure would make spin.
      relays.host.awaitAtMost(PAUSE, relays.choice.nextMove());
      return null;
    } finally {
      relays.watchdog.remove(this);
    }
  }

  @Override
  public boolean look(long nowNs, long passedNs) {
    long beforeNs = overdueNs;
    overdueNs = Math.min(overdueNs + passedNs, nowNs - dueNs);
    if (beforeNs < PATIENCE_NS && overdueNs >= PATIENCE_NS) {
      to.setMute(true);
    }
    if (nowNs - startNs >= leftNs
        || overdueNs > Backoff.READ_TIMEOUT.toNanos()
        || (relays.choice.inUse() != to && (!to.isUsable() || overdueNs > Watchdog.TICK_NS))) {
      cut();
    }
    return leftNs - (nowNs - startNs) < Watchdog.TICK_NS;
  }
}
