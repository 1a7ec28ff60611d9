package dev.varve.peer.relayed;

import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a peer knows of one relay. Thread-safe. Times that start with {@code watched} are on the
 * {@link Watchdog}'s clock.
 */
final class RelayLink {
  /** The best first. The last three are of no use. */
  enum State {
    WELL,
    LOADING,
    /** It has lately failed a call that another answered. */
    FAILING,
    BEHIND,
    SILENT,
    GONE
  }

  /** A relay that has owed a reply for this long, and sent nothing, is pinged. */
  static final long LATE_NS = Duration.ofMillis(15).toNanos();

  /** A ping is overdue after this and two round trips. */
  private static final long PING_NS = Duration.ofMillis(10).toNanos();

  /** A relay holds a question for 100 ms, if it lacks the position that is asked about. */
  private static final long ASK_NS = Duration.ofMillis(150).toNanos();

  /** The first answer needs a handshake, which is slow in a new JVM. */
  private static final long FIRST_ASK_NS = Duration.ofSeconds(1).toNanos();

  /** One that is filling its cache has no core to spare, and makes calls late on purpose. */
  private static final long FILLING_ASK_NS = Duration.ofSeconds(2).toNanos();

  /** A question cannot show whether a relay reaches storage, so one that has failed rests. */
  private static final long REST_NS = Duration.ofSeconds(3).toNanos();

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(3);
  private static final long BUSY_NS = Duration.ofMillis(10).toNanos();
  private static final long NEVER = Long.MAX_VALUE;

  /** Two clocks drift apart by less than one part in this. Routes change as slowly. */
  private static final int DRIFT = 10_000;

  final Address address;

  /** 0 on this machine, 1 in this zone and 2 elsewhere. */
  final int distance;

  final Line.Pool claims;
  final Line.Pool lists;
  private final Host host;
  private final Watchdog watchdog;
  private volatile @Nullable RelayLoad load;

  /** The most that its clock can be ahead of the peer's. So no wait is ever overstated. */
  private volatile long leadNs;

  private volatile long roundTripNs;

  /** When the latest call or question that it has answered was sent. */
  private volatile long answeredSentNs;

  private volatile long repliedNs;
  private volatile boolean owes;
  private volatile long owedSinceNs;
  private volatile boolean gone;
  private volatile boolean behind;
  private volatile long watchedSilentAt = NEVER;
  private volatile long watchedFailingUntil;
  private volatile long watchedMuteUntil;
  private volatile long watchedAsked = -ASK_NS * 100;
  private volatile long watchedAnswered = Long.MIN_VALUE;
  private long loadNs;

  RelayLink(Host host, Watchdog watchdog, Address address, int distance) {
    this.host = host;
    this.watchdog = watchdog;
    this.address = address;
    this.distance = distance;
    claims = host.network().lines(host, address, Line.Kind.CLAIMS);
    lists = host.network().lines(host, address, Line.Kind.LISTS);
    repliedNs = host.nowNs();
    answeredSentNs = repliedNs;
  }

  State state() {
    long clockNs = watchdog.clockNs();
    RelayLoad known = load;
    if (gone || clockNs >= watchedSilentAt) {
      return gone ? State.GONE : State.SILENT;
    } else if (behind || clockNs < watchedMuteUntil) {
      return State.BEHIND;
    } else if (clockNs < watchedFailingUntil) {
      return State.FAILING;
    }
    return known == null || known.warm() ? State.WELL : State.LOADING;
  }

  boolean isFilling() {
    RelayLoad known = load;
    return known != null && known.filling() && isUsable();
  }

  boolean isUsable() {
    return state().compareTo(State.BEHIND) < 0;
  }

  /** Returns a moment on the relay's own clock. */
  long clockAt(long nowNs) {
    return load == null ? Timed.UNKNOWN : nowNs + leadNs;
  }

  /** Notes that a reply is due. A caller that finds an earlier one late wakes the watchdog. */
  void expect(long nowNs, long dueNs) {
    if (!owes || dueNs - owedSinceNs < 0) {
      owedSinceNs = dueNs;
      owes = true;
    } else if (nowNs - owedSinceNs > LATE_NS && watchedSilentAt == NEVER) {
      watchdog.hurry();
    }
  }

  /** Notes the reply to a call or a poll. */
  void replied(long sentNs, long nowNs) {
    repliedNs = nowNs;
    heard(sentNs);
  }

  /** Learns what it can from a failure. */
  void failed(Rpc<?, ?> rpc, VarveException failure) {
    if (Refusal.caused(failure) || rpc.isNotServed(failure)) {
      gone = true;
    } else if (failure.code() == ErrorCode.NOT_READY) {
      heard(answeredSentNs);
      behind = true;
    }
    if (!isUsable()) {
      watchdog.hurry();
    }
  }

  void setFailing() {
    watchedFailingUntil = watchdog.clockNs() + REST_NS;
  }

  /** Says whether it has failed to send the news. */
  void setMute(boolean mute) {
    watchedMuteUntil = mute ? watchdog.clockNs() + REST_NS : 0;
  }

  boolean hasAnsweredOneSentAfter(long sinceNs) {
    return answeredSentNs - sinceNs > 0;
  }

  long repliedNs() {
    return repliedNs;
  }

  /** Tells whether it has answered a question that was put at or after some moment. */
  boolean isKnownSince(long watchedNs) {
    return watchedAnswered >= watchedNs;
  }

  long sinceAskedNs() {
    return watchdog.clockNs() - watchedAsked;
  }

  boolean isBusy() {
    return queuedNs() > BUSY_NS;
  }

  long queuedNs() {
    RelayLoad known = load;
    return known == null ? 0 : known.queuedNs();
  }

  /** Returns about the shortest round trip to it. */
  long roundTripNs() {
    return roundTripNs;
  }

  /** Pings it if a reply is late, and tells whether its silence is about to be judged. */
  boolean pingIfLate(long nowNs) {
    if (!owes || gone || isFilling() || watchdog.clockNs() >= watchedSilentAt) {
      return false;
    }
    long silentAt = watchdog.clockNs() + patienceNs(PING_NS);
    if (nowNs - owedSinceNs > LATE_NS && silentAt < watchedSilentAt) {
      var unused = ask(null, silentAt);
    }
    return nowNs - owedSinceNs > LATE_NS / 3 && load != null;
  }

  /** Asks for its load, and whether it has reached a position. */
  CompletableFuture<?> ask(Position goal) {
    watchedAsked = watchdog.clockNs();
    return ask(goal, watchedAsked + patienceNs(ASK_NS));
  }

  private long patienceNs(long leastNs) {
    RelayLoad known = load;
    if (known == null) {
      return FIRST_ASK_NS;
    }
    return known.filling() ? FILLING_ASK_NS : leastNs + 2 * roundTripNs;
  }

  private CompletableFuture<?> ask(@Nullable Position goal, long silentAt) {
    long sentNs = host.nowNs();
    long watchedNs = watchdog.clockNs();
    watchedSilentAt = Math.min(watchedSilentAt, silentAt);
    return host.network()
        .call(address, RelayLoad.ASK, goal == null ? Position.start(false) : goal, ASK_TIMEOUT)
        .whenComplete((answer, failure) -> {
          if (failure != null) {
            failed(RelayLoad.ASK, VarveException.from(failure));
            return;
          }
          behind = goal == null ? behind : !answer.upToDate();
          take(answer, sentNs, watchedNs);
        });
  }

  private synchronized void take(RelayLoad answer, long sentNs, long watchedNs) {
    long nowNs = host.nowNs();
    long driftNs = (nowNs - loadNs) / DRIFT;
    long mostLeadNs = answer.clockNs() - sentNs;
    boolean sameClock = load != null && answer.clockNs() - nowNs <= leadNs + driftNs;
    leadNs = sameClock ? Math.min(leadNs + driftNs, mostLeadNs) : mostLeadNs;
    roundTripNs = load != null ? Math.min(roundTripNs + driftNs, nowNs - sentNs) : nowNs - sentNs;
    loadNs = nowNs;
    load = answer;
    watchedAnswered = Math.max(watchedAnswered, watchedNs);
    gone = false;
    heard(sentNs);
  }

  private void heard(long sentNs) {
    // An update that is lost in a race only delays the next.
    if (sentNs - answeredSentNs > 0) {
      answeredSentNs = sentNs;
    }
    owes = false;
    watchedSilentAt = NEVER;
  }
}
