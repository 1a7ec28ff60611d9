package dev.varve.peer.relayed;

import dev.varve.api.Basis;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Rpc;
import dev.varve.storage.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One fetch from the relays. A call that is on time runs only {@link #get} and {@link #send}.
 *
 * <ul>
 *   <li>One that fails goes to the next relay. One that is refused tries again after a pause.
 *   <li>One that is late gets a hedge: a copy goes to a second relay. That is done as soon as the
 *       peer has left the first. Otherwise the call itself is slow, and would most likely be so
 *       anywhere, so it is done after two fifths of its time.
 *   <li>The relays have three fifths of the read's time. Then storage is asked as well.
 *   <li>No call is late while the best relay is filling its cache. The others are then no quicker,
 *       and peers that all turned to storage would each do a relay's work.
 * </ul>
 */
final class Call<Q, R> extends Exchange implements Supplier<@Nullable R> {
  /** A longer limit is shared out as if it were this one. */
  private static final long LONGEST_LIMIT_NS = Basis.DEFAULT_TIMEOUT.toNanos();

  /** To open storage costs a peer more than a read with a very short limit is worth. */
  private static final long SOONEST_STORAGE_NS = Duration.ofSeconds(1).toNanos();

  /** A later fetch of a long read gives the relays at least this part of the time that is left. */
  private static final int LEAST_PART = 128;

  private static final long LONGEST_PAUSE_NS = Duration.ofMillis(256).toNanos();

  private final Host host;
  private final Timed.Priority kind;
  private final Rpc<Timed<Q>, R> rpc;
  private final Q request;
  private final @Nullable StorageRead<?> storage;
  private final @Nullable Deadline deadline;
  private final ReadQueue.Turn turn;
  private long startNs;

  /** Where it waits now. */
  private volatile @Nullable RelayLink at;

  private volatile @Nullable R hedged;

  /** The relays that have failed it. Guarded by this. */
  private List<RelayLink> tried = List.of();

  // These belong to the watchdog.
  private long waitedNs;
  private @Nullable CompletableFuture<R> hedge;
  private boolean askedStorage;

  /** Takes the way to read without a relay, or null if the caller can do without an answer. */
  Call(
      Relays relays,
      Timed.Priority kind,
      Rpc<Timed<Q>, R> rpc,
      Q request,
      @Nullable StorageRead<?> storage) {
    super(relays);
    this.host = relays.host;
    this.kind = kind;
    this.rpc = rpc;
    this.request = request;
    this.storage = storage;
    deadline = host.deadline();
    turn = relays.queue.turnFor(kind);
  }

  /** Returns null once the relays are of no more use for now. It is {@link Outlined}. */
  @Override
  public @Nullable R get() {
    NonBlockingAttempt.beforeSlowWork();
    if (!relays.usesRelay()) {
      return null;
    }
    startNs = turn.await(deadline);
    RelayLink to = relays.choice.inUse();
    try {
      relays.watchdog.add(this);
      if (leftNs(startNs) < Watchdog.TICK_NS) {
        relays.watchdog.hurry();
      }
      R reply = to == null ? null : send(to, startNs);
      return reply != null ? reply : afterCut();
    } catch (VarveException e) {
      turn.giveUp();
      R reply = to == null ? null : tryAgain(to, e);
      return reply != null ? reply : afterCut();
    } finally {
      relays.watchdog.remove(this);
      turn.giveUp();
    }
  }

  private @Nullable R send(RelayLink to, long nowNs) {
    at = to;
    relays.calls.increment();
    to.expect(nowNs, nowNs);
    R reply = exchange(kind == Timed.Priority.CLAIM ? to.claims : to.lists, rpc, stamp(to, nowNs));
    if (reply != null) {
      long endNs = host.nowNs();
      to.replied(nowNs, endNs);
      turn.answered(endNs);
      relays.budget.earn();
    }
    return reply;
  }

  private Timed<Q> stamp(RelayLink to, long nowNs) {
    long patienceNs = Math.min(leftNs(nowNs), Backoff.READ_TIMEOUT.toNanos());
    return new Timed<>(to.clockAt(nowNs), patienceNs, kind, request);
  }

  private long leftNs(long nowNs) {
    return deadline == null ? Long.MAX_VALUE : deadline.leftNs(nowNs);
  }

  private @Nullable R afterCut() {
    if (hedged == null && (storage == null || !storage.hasAnswered())) {
      host.checkDeadline();
    }
    return hedged;
  }

  private @Nullable R tryAgain(RelayLink first, VarveException firstFailure) {
    RelayLink to = first;
    VarveException failure = firstFailure;
    for (long pauseNs = Duration.ofMillis(4).toNanos(); ; ) {
      at = null;
      boolean mayPass = blame(to, failure);
      RelayLink next = nextAfter(to, failure, mayPass);
      while (next == null && mayPass && !relays.budget.isExhausted() && !isCut()) {
        host.await(host.delay(Duration.ofNanos(pauseNs + host.random().nextLong(pauseNs))));
        pauseNs = Math.min(2 * pauseNs, LONGEST_PAUSE_NS);
        next = !isCut() && relays.budget.trySpend() ? relays.choice.inUse() : null;
      }
      if (next == null) {
        return null;
      }
      to = next;
      try {
        R reply = send(to, host.nowNs());
        if (reply != null) {
          relays.budget.refund();
          if (to != first && !mayPass) {
            relays.choice.outdone(first, to);
          }
        }
        return reply;
      } catch (VarveException e) {
        failure = e;
      }
    }
  }

  /** Tells whether the same relay may answer soon. Throws a failure that no other would mend. */
  private boolean blame(RelayLink to, VarveException failure) {
    host.checkDeadline();
    if (Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    boolean mayPass =
        switch (failure.code()) {
          case OVERLOADED -> to.state() != RelayLink.State.LOADING;
          case NOT_READY, UNKNOWN_OUTCOME -> true;
          case UNAVAILABLE, TIMEOUT, INTERNAL, CORRUPT, GONE, UNAUTHORIZED -> false;
          default -> throw failure;
        };
    to.failed(rpc, failure);
    if (failure.code() == ErrorCode.OVERLOADED) {
      relays.refusals.increment();
      if (relays.isShedding()) {
        throw failure;
      }
    }
    return mayPass;
  }

  /** Returns the relay to try at once, if there is any. */
  private @Nullable RelayLink nextAfter(RelayLink to, VarveException failure, boolean mayPass) {
    boolean refused = failure.code() == ErrorCode.OVERLOADED;
    // One that is gone or behind has done no work for the call, so the next costs nothing.
    boolean free = !to.isUsable();
    if ((refused && mayPass) || !(free || mayPass || refused || storage != null)) {
      return null;
    }
    RelayLink other = relays.choice.bestExcept(note(to));
    if (other == null || free) {
      return other;
    }
    boolean mayDoBetter = refused ? other.state() == RelayLink.State.WELL : other.isUsable();
    return mayDoBetter && relays.budget.trySpend() ? other : null;
  }

  private synchronized List<RelayLink> note(RelayLink failed) {
    if (!tried.contains(failed)) {
      tried = new ArrayList<>(tried);
      tried.add(failed);
    }
    return tried;
  }

  @Override
  public boolean look(long nowNs, long passedNs) {
    RelayLink used = relays.choice.inUse();
    if (used == null || !used.isFilling()) {
      waitedNs = Math.min(waitedNs + passedNs, nowNs - startNs);
    }
    RelayLink to = at;
    if (leftNs(nowNs) <= 0) {
      cut();
    } else if (!askedStorage && (used == null || waitedNs >= shareOfRelaysNs())) {
      askedStorage = true;
      turn.giveUp();
      if (storage == null) {
        cut();
      } else {
        storage.start().thenRun(this::cut);
      }
    } else if (to != null && used != null) {
      if (to.hasAnsweredOneSentAfter(startNs + RelayLink.LATE_NS)) {
        turn.overtaken(nowNs);
      } else {
        to.expect(nowNs, nowNs);
      }
      hedgeIfDue(to, used, nowNs);
    }
    return leftNs(nowNs) < Watchdog.TICK_NS
        || (!askedStorage && shareOfRelaysNs() - waitedNs < Watchdog.TICK_NS);
  }

  /** A read of many fetches gives the relays their share only once, unless the peer spent it. */
  private long shareOfRelaysNs() {
    long mostNs = LONGEST_LIMIT_NS / 5 * 3;
    if (deadline == null) {
      return mostNs;
    }
    long shareNs = Math.max(SOONEST_STORAGE_NS, deadline.limitNs() / 5 * 3);
    long soonestNs = relays.queue.isStarved() ? SOONEST_STORAGE_NS : RelayLink.LATE_NS;
    long leastNs = Math.clamp(leftNs(startNs) / LEAST_PART, soonestNs, mostNs);
    return Math.clamp(shareNs - (startNs - deadline.startNs()), leastNs, mostNs);
  }

  private void hedgeIfDue(RelayLink from, RelayLink used, long nowNs) {
    boolean wasLeft = from.state().compareTo(used.state()) > 0;
    boolean isStarved = relays.queue.isStarved();
    long limitNs = isStarved ? LONGEST_LIMIT_NS : Math.min(leftNs(startNs), LONGEST_LIMIT_NS);
    if ((hedge != null && !hedge.isCompletedExceptionally())
        || !(wasLeft || waitedNs >= limitNs / 5 * 2)) {
      return;
    }
    RelayLink to = relays.choice.bestExcept(note(from));
    if (to == null || !to.isUsable() || !relays.budget.trySpend()) {
      return;
    }
    relays.calls.increment();
    relays.hedges.increment();
    hedge = host.network().call(to.address, rpc, stamp(to, nowNs), Backoff.READ_TIMEOUT);
    hedge.whenComplete((reply, failure) -> {
      if (failure != null) {
        note(to);
        return;
      }
      hedged = reply;
      relays.budget.refund();
      // A queue is for the balancer to judge, or peers would swing between full relays.
      if (at == from && !wasLeft && !isStarved && !from.isBusy()) {
        relays.choice.outdone(from, to);
      }
      cut();
    });
  }
}
