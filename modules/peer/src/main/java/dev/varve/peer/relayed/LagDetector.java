package dev.varve.peer.relayed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Position;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a relay that answers but does not keep up with the log. The position then fails to reach
 * what the log had a while ago. The relay's own word that it lacks that is the proof, so a peer
 * that is itself slow needs no more patience than any other.
 */
final class LagDetector {
  /** How long the position may lag before the log is asked, and then the relays. */
  private static final long PERIOD_NS = Duration.ofMillis(600).toNanos();

  /** How long it may lag if no other relay does better. */
  private static final long PATIENCE_NS = Duration.ofMillis(2300).toNanos();

  /** The same, if the relay has the news and yet gets none out. */
  private static final long LONGEST_PATIENCE_NS = Duration.ofSeconds(3).toNanos();

  /** A question to the log ends well before this, unless a full heap has lost its answer. */
  private static final long LOST_NS = Duration.ofSeconds(30).toNanos();

  private static final Duration TICK = Duration.ofMillis(200);

  private final Host host;
  private final StoredDatabase stored;
  private final Relays relays;
  private volatile @Nullable Position logged;
  private volatile Position missed = Position.start(false);
  private Position lastSeen = Position.start(false);
  private CompletableFuture<?> probe = Unit.done();
  private int lastPlace;
  private long checkedNs;
  private long probedNs;
  private volatile long movedNs;

  /** How far this peer's monotonic clock is ahead of the log's instants. */
  private volatile long leadMicros = Long.MAX_VALUE;

  LagDetector(Host host, StoredDatabase stored, Relays relays) {
    this.host = host;
    this.stored = stored;
    this.relays = relays;
    checkedNs = host.nowNs();
    movedNs = checkedNs;
  }

  /** Returns what the log had when a relay last lagged. A fit relay has it too. */
  Position missed() {
    return missed;
  }

  /** Watches the peer's position on a timer, since the polls that move it may hang. */
  void watch(Supplier<Position> position, BooleanSupplier closed) {
    long dueNs = host.nowNs() + TICK.toNanos();
    relays
        .pauses()
        .schedule(
            TICK,
            () -> {
              relays.watchdog().timerRan(dueNs);
              if (!closed.getAsBoolean()) {
                check(relays.current(), position.get());
                watch(position, closed);
              }
            });
  }

  private void check(int place, Position now) {
    long nowNs = host.nowNs();
    boolean excused =
        place != lastPlace || place == relays.size() || relays.watchdog().isIdleSince(movedNs);
    if (excused || (now.isAfter(lastSeen) && hasReachedLog(now))) {
      lastPlace = place;
      lastSeen = now;
      logged = null;
      movedNs = nowNs;
      checkedNs = excused || keepsPace(now) ? nowNs : checkedNs;
    }
    if (nowNs - checkedNs >= PERIOD_NS) {
      checkedNs = nowNs;
      Position end = logged;
      if (end != null) {
        missed = missed.max(end);
        leaveIfBehind(place, end.isAfter(now));
      }
      if ((end == null || !end.isAfter(now)) && (probe.isDone() || nowNs - probedNs > LOST_NS)) {
        probedNs = nowNs;
        probe =
            stored
                .logEnd()
                .thenAccept(position -> {
                  leadMicros = leadMicros(position);
                  logged = position;
                });
      }
    }
  }

  /** During an import, relays are seconds behind by design, and any movement will do. */
  private boolean hasReachedLog(Position now) {
    Position end = logged;
    return end == null || !now.live() || now.t() >= end.t();
  }

  /** Tells whether the position follows the clock, so that the log need not be asked. */
  private boolean keepsPace(Position now) {
    long ownMicros = leadMicros(now);
    long leastMicros = Math.min(leadMicros, ownMicros);
    leadMicros = leastMicros;
    return !now.live() || ownMicros - leastMicros < PERIOD_NS / 1000;
  }

  private long leadMicros(Position position) {
    return host.nowNs() / 1000 - position.settledMicros();
  }

  private void leaveIfBehind(int place, boolean peerIsBehind) {
    long sinceNs = movedNs;
    long stillNs = host.nowNs() - sinceNs;
    boolean withheld = peerIsBehind && stillNs > LONGEST_PATIENCE_NS + relays.pauses().ownDelayNs();
    relays
        .ask(place)
        .thenAccept(load -> {
          boolean behind = !load.upToDate() || withheld;
          if (behind && movedNs == sinceNs) {
            leave(place, stillNs > PATIENCE_NS);
          }
        });
  }

  private void leave(int place, boolean evenForStorage) {
    relays
        .successor(place, false)
        .thenAccept(next -> {
          if (next < relays.size() || evenForStorage) {
            relays.move(place, next, "it has fallen behind the log");
          }
        });
  }
}
