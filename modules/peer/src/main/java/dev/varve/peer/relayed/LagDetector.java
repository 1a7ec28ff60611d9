package dev.varve.peer.relayed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Position;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a relay answers but does not keep up. When its replies leave the peer's position
 * behind the clock, this asks the log how far it has got, and a while later whether the relay has
 * that. The relay's own word is the proof, so a slow peer needs no more patience than any other.
 */
final class LagDetector {
  /** How long the position may lag before the log is asked, and then the relay. */
  private static final long PERIOD_NS = Duration.ofMillis(600).toNanos();

  /** A question to the log ends well before this, unless a full heap has lost its answer. */
  private static final long LOST_NS = Duration.ofSeconds(30).toNanos();

  private static final Position START = Position.start(false);

  private final Host host;
  private final StoredDatabase stored;
  private final Supplier<Position> position;
  private volatile @Nullable Position logged;
  private volatile Position missed = START;
  private Position lastSeen = START;
  private CompletableFuture<?> probe = Unit.done();
  private long checkedNs;
  private long movedNs;

  /** How far this peer's monotonic clock is ahead of the log's instants. */
  private volatile long leadMicros = Long.MAX_VALUE;

  LagDetector(Host host, StoredDatabase stored, Supplier<Position> position) {
    this.host = host;
    this.stored = stored;
    this.position = position;
    checkedNs = host.nowNs();
    movedNs = checkedNs;
  }

  /** Returns what a relay must have reached to be of use. Any thread may ask. */
  Position goal() {
    return position.get().max(missed);
  }

  /** Takes note of the peer's position. This and {@link #check} are for the watchdog's thread. */
  void follow() {
    long nowNs = host.nowNs();
    Position now = position.get();
    if (now.isAfter(lastSeen)) {
      lastSeen = now;
      movedNs = nowNs;
      leadMicros = Math.min(leadMicros, lead(now, nowNs));
      if (!now.live()) {
        // During an import relays are seconds behind by design, and any movement will do.
        logged = null;
        missed = START;
      }
    }
  }

  /** Asks the log, or a relay that is thought to keep up, if either is due. */
  void check(RelayLink used) {
    long nowNs = host.nowNs();
    Position now = lastSeen;
    Position end = logged;
    long lagNs =
        now.live() ? 1000 * (lead(now, used.repliedNs()) - leadMicros) : used.repliedNs() - movedNs;
    if (nowNs - checkedNs < (probe.isDone() ? PERIOD_NS : LOST_NS)) {
      return;
    } else if (end != null && end.isAfter(now.max(missed))) {
      missed = missed.max(end);
      used.ask(goal());
    } else if (lagNs >= PERIOD_NS) {
      checkedNs = nowNs;
      probe =
          stored
              .logEnd()
              .thenAccept(reached -> {
                leadMicros = lead(reached, host.nowNs());
                logged = reached;
              });
    }
  }

  private static long lead(Position reached, long atNs) {
    return reached.live() ? atNs / 1000 - reached.settledMicros() : Long.MAX_VALUE;
  }
}
