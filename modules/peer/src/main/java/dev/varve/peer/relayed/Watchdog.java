package dev.varve.peer.relayed;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a relay that has stopped from one that is slow. Thread-safe.
 *
 * <p>A relay is suspected once it has been polled, and has sent nothing for the {@link #patience}.
 * That follows the longest recent delay, of the relay or of this peer's own timers, so it is short
 * on a healthy machine and long on a starved one. Suspicion alone moves nobody, because the fault
 * may be the peer's own. The peer moves when another relay has answered it meanwhile, and moves
 * back if the first one answers after all. With no such witness it waits for seconds, since reading
 * storage from cold costs a slow machine far more than waiting does.
 */
final class Watchdog {
  private static final long LEAST_PATIENCE_NS = Duration.ofMillis(100).toNanos();
  private static final long MOST_PATIENCE_NS = Duration.ofSeconds(2).toNanos();
  private static final double HALF_LIFE_NS = (double) Duration.ofSeconds(10).toNanos();
  private static final Duration LEAST_GRACE = Duration.ofSeconds(2);
  private static final Duration TICK = Duration.ofMillis(20);

  private static final int TICKS_BETWEEN_ASKING = 10;

  /** A timer needs the processor once, and a call needs it several times. */
  private static final int PATIENCE_PER_LATENESS = 8;

  private static final int PATIENCE_PER_SILENCE = 2;

  private final Host host;
  private final Relays relays;
  private volatile long heardNs;
  private volatile boolean closed;
  private long raisedPatienceNs;
  private long raisedAtNs;
  private int polls;
  private boolean watching;

  /** Whether a poll is under way, or nothing has come since one failed. */
  private volatile boolean owed;

  // This belongs to the timer.
  private @Nullable Suspicion suspicion;

  Watchdog(Host host, Relays relays) {
    this.host = host;
    this.relays = relays;
    heardNs = host.nowNs();
    raisedAtNs = heardNs;
  }

  /** Starts to count the relay's silence, unless that is being done. */
  synchronized void beginPoll() {
    if (!watching) {
      checkAfter(Duration.ofNanos(LEAST_PATIENCE_NS));
      watching = true;
    }
    if (!owed) {
      heardNs = host.nowNs();
      owed = true;
    }
    polls++;
  }

  synchronized void endPoll() {
    polls--;
  }

  /** Tells whether the relay has been neither polled nor heard from since some moment. */
  boolean isIdleSince(long sinceNs) {
    return !owed && heardNs - sinceNs <= 0;
  }

  /** Takes note of how late one of this peer's timers was. */
  void timerRan(long dueNs) {
    raisePatience(PATIENCE_PER_LATENESS * (host.nowNs() - dueNs));
  }

  void close() {
    closed = true;
  }

  /** Notes that the current relay has answered, or has only now become the current one. */
  synchronized void heard(boolean endsSilence) {
    long nowNs = host.nowNs();
    long neededNs = PATIENCE_PER_SILENCE * (nowNs - heardNs);
    heardNs = nowNs;
    if (endsSilence && owed) {
      raisePatience(neededNs);
    }
    owed = polls > 0;
  }

  /** Returns how long a relay may be silent before it is suspected. */
  synchronized Duration patience() {
    double decayed = raisedPatienceNs * Math.pow(0.5, (host.nowNs() - raisedAtNs) / HALF_LIFE_NS);
    return Duration.ofNanos(Math.max(LEAST_PATIENCE_NS, (long) decayed));
  }

  /** Returns how long a poll is waited for, which is longer than any silence is borne. */
  Duration grace() {
    return LEAST_GRACE.plus(patience());
  }

  private void raisePatience(long neededNs) {
    if (neededNs > LEAST_PATIENCE_NS) {
      synchronized (this) {
        raisedPatienceNs = Math.max(patience().toNanos(), Math.min(neededNs, MOST_PATIENCE_NS));
        raisedAtNs = host.nowNs();
      }
    }
  }

  private void checkAfter(Duration delay) {
    long dueNs = host.nowNs() + delay.toNanos();
    host.scheduleSurely(
        delay,
        () -> {
          timerRan(dueNs);
          if (keepsWatching()) {
            checkAfter(check());
          }
        });
  }

  private synchronized boolean keepsWatching() {
    watching = owed && !closed;
    return watching;
  }

  /** Returns when to check again. */
  private Duration check() {
    int place = relays.current();
    long sinceNs = heardNs;
    long leftNs = sinceNs + patience().toNanos() - host.nowNs();
    if (place == relays.size() || leftNs > 0) {
      return Duration.ofNanos(leftNs > 0 ? Math.min(leftNs, LEAST_PATIENCE_NS) : LEAST_PATIENCE_NS);
    }
    if (suspicion == null || suspicion.place != place || suspicion.sinceNs != sinceNs) {
      suspicion = new Suspicion(place, sinceNs);
    }
    suspicion.tick();
    return TICK;
  }

  /** One silence of one relay. It is timed in ticks, so a pause of this process ends nothing. */
  private final class Suspicion {
    final int place;
    final long sinceNs;
    private int ticks;
    private int askedTick;
    private int answeredTicks;
    private CompletableFuture<Integer> witness;

    Suspicion(int place, long sinceNs) {
      this.place = place;
      this.sinceNs = sinceNs;
      witness = askAll();
    }

    void tick() {
      ticks++;
      int other = witness.getNow(relays.size());
      if (other < relays.size()) {
        // The suspect gets as long again as the witness took.
        if (2 * ++answeredTicks >= ticks - askedTick) {
          relays.turn(place, other, "it is silent while another answers");
        }
      } else if (TICK.multipliedBy(ticks).compareTo(LEAST_GRACE) > 0) {
        relays.move(
            place, relays.size(), "no relay has answered for " + LEAST_GRACE.toSeconds() + " s");
      } else if (witness.isDone() && ticks - askedTick >= TICKS_BETWEEN_ASKING) {
        askedTick = ticks;
        witness = askAll();
      }
    }

    private CompletableFuture<Integer> askAll() {
      relays
          .ask(place)
          .thenRun(() -> {
            raisePatience(PATIENCE_PER_SILENCE * (host.nowNs() - sinceNs));
            relays.excuse(place);
          });
      return relays.successor(place, false);
    }
  }
}
