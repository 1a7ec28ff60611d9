package dev.varve.peer.relayed;

import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a peer knows of one relay: its distance, its load, and whether it answers. Thread-safe. */
final class RelayLink {
  /** Where a relay is, nearest first. A peer that is not in the cluster's file has no zone. */
  enum Distance {
    MACHINE,
    ZONE,
    ELSEWHERE
  }

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(3);

  /** A ping is overdue after this and two round trips. Pings are no closer together either. */
  private static final long PING_PATIENCE_NS = Duration.ofMillis(10).toNanos();

  private static final long BUSY_NS = Duration.ofMillis(10).toNanos();
  private static final long PROMPT_NS = Duration.ofMillis(50).toNanos();

  /** Two clocks drift apart by less than one part in this. Routes change as slowly. */
  private static final int DRIFT = 10_000;

  /** Its number among the peer's relays, which never changes. */
  final int place;

  final Address address;
  final Distance distance;
  private final Host host;
  private final PauseDetector pauses;
  private volatile @Nullable RelayLoad load;

  /** The most that its clock can be ahead of the peer's. So no wait is ever overstated. */
  private volatile long leadNs;

  private volatile long roundTripNs;
  private volatile long heardNs;
  private volatile long lastTripNs;
  private volatile boolean reachable;
  private volatile boolean behind;
  private volatile boolean owesAnswer;
  private volatile long owedSinceNs;
  private long pingedNs;
  private long loadNs;

  RelayLink(Host host, PauseDetector pauses, int place, Address address, Distance distance) {
    this.host = host;
    this.pauses = pauses;
    this.place = place;
    this.address = address;
    this.distance = distance;
    heardNs = host.nowNs();
    pingedNs = heardNs - PING_PATIENCE_NS;
  }

  /** Marks a request with the present moment, on the relay's clock. */
  <Q> Timed<Q> stamp(Timed.Priority priority, Q request, Duration patience) {
    long patienceNs = Math.min(TimeUnit.NANOSECONDS.convert(patience), host.timeLeftNs());
    return new Timed<>(
        load == null ? Timed.UNKNOWN : host.nowNs() + leadNs, patienceNs, priority, request);
  }

  /** Asks for its load, and whether it has reached a position. */
  CompletableFuture<RelayLoad> ask(Position goal) {
    return send(goal)
        .thenApply(answer -> {
          behind = !answer.upToDate();
          return answer;
        });
  }

  private CompletableFuture<RelayLoad> send(Position goal) {
    long sentNs = host.nowNs();
    return host.network()
        .call(address, RelayLoad.ASK, goal, ASK_TIMEOUT)
        .whenComplete((answer, failure) -> {
          if (failure == null) {
            take(answer, sentNs);
          } else if (heardNs - sentNs <= 0) {
            reachable = false;
          }
        });
  }

  /** Asks for a sign of life, or returns null if it has only just been asked. */
  @Nullable CompletableFuture<RelayLoad> ping() {
    synchronized (this) {
      long nowNs = host.nowNs();
      if (nowNs - pingedNs
          < PING_PATIENCE_NS
              + (owesAnswer ? pingedNs - owedSinceNs : Math.min(lastTripNs, PROMPT_NS))) {
        return null;
      }
      pingedNs = nowNs;
      if (!owesAnswer) {
        owedSinceNs = nowNs;
        owesAnswer = true;
      }
    }
    return send(Position.start(false));
  }

  /** Notes any answer. */
  void heard() {
    heardNs = host.nowNs();
    owesAnswer = false;
    reachable = true;
  }

  /** Forgets its clock, which has jumped, as after a reboot. */
  void forgetClock() {
    load = null;
  }

  /** Tells whether it answered when it was last asked, and no ping is overdue. */
  boolean answers() {
    return reachable && !isSilent();
  }

  /** Tells whether a ping is overdue, and nothing else has come since. */
  boolean isSilent() {
    return owesAnswer
        && host.nowNs() - owedSinceNs > PING_PATIENCE_NS + 2 * roundTripNs + pauses.ownDelayNs();
  }

  /** Tells whether it is silent although another has answered, so that the fault is its own. */
  boolean isSilentBeside(RelayLink other) {
    return isSilent() && other.answers() && other.heardNs - owedSinceNs > 0;
  }

  /** Tells whether nothing has come from it for a while. */
  boolean isQuiet() {
    return host.nowNs() - heardNs > PROMPT_NS;
  }

  boolean isBusy() {
    return queuedNs() > BUSY_NS;
  }

  /** Tells whether it lacked what the peer last asked it for. */
  boolean isBehind() {
    return behind;
  }

  void setBehind(boolean lacks) {
    behind = lacks;
  }

  boolean isCold() {
    RelayLoad known = load;
    return known != null && !known.warm();
  }

  long queuedNs() {
    RelayLoad known = load;
    return known == null ? 0 : known.queuedNs();
  }

  /** Returns about the shortest round trip to it. */
  long roundTripNs() {
    return roundTripNs;
  }

  private synchronized void take(RelayLoad answer, long sentNs) {
    long nowNs = host.nowNs();
    long driftNs = (nowNs - loadNs) / DRIFT;
    long mostLeadNs = answer.clockNs() - sentNs;
    boolean sameClock = load != null && answer.clockNs() - nowNs <= leadNs + driftNs;
    leadNs = sameClock ? Math.min(leadNs + driftNs, mostLeadNs) : mostLeadNs;
    lastTripNs = nowNs - sentNs;
    roundTripNs = load != null ? Math.min(roundTripNs + driftNs, lastTripNs) : lastTripNs;
    loadNs = nowNs;
    load = answer;
    heard();
  }
}
