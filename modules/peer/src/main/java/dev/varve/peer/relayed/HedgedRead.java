package dev.varve.peer.relayed;

import dev.varve.api.Basis;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.RetryBudget;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One fetch, from its first call to its answer. It tries its relay, then another, and then storage,
 * at shares of its time. A call that adds to the relays' work is paid for from the {@link
 * RetryBudget}, and the {@link ReadLimiter} bounds the reads of storage.
 *
 * <ul>
 *   <li>A call that is late has its relay pinged. If that is silent too, the call is hedged at
 *       once: sent to a second relay as well.
 *   <li>If the relay answers the ping, the call itself is slow, and would most likely be so
 *       anywhere. It is hedged after two fifths of its time.
 *   <li>A call that fails is sent to the next relay, and one that is refused to a relay with room,
 *       after a {@link Backoff}.
 *   <li>Storage is asked once three fifths of the read's time have gone, or no relay is left to
 *       try. While it gives no answer, the relays are tried again.
 * </ul>
 *
 * <p>The peer's own delay, by its {@link PauseDetector}, does not count towards these waits.
 */
final class HedgedRead<T> implements Relays.Via {
  private static final long LATE_NS = Duration.ofMillis(15).toNanos();

  /** A longer limit is shared out as if it were this one. */
  private static final long LONGEST_LIMIT_NS = Basis.DEFAULT_TIMEOUT.toNanos();

  private static final double HEDGE_SHARE = 0.4;
  private static final double STORAGE_SHARE = 0.6;

  /** A call's share of the time left once storage is due: at the usual limit, {@link #LATE_NS}. */
  private static final double LATE_SHARE = LATE_NS / ((1 - STORAGE_SHARE) * LONGEST_LIMIT_NS);

  /** To open storage costs a peer more than a read with a very short limit is worth. */
  private static final long SOONEST_STORAGE_NS = Duration.ofSeconds(1).toNanos();

  /** How long a call is left to finish at a relay from which the peer has gone back to another. */
  private static final long STRAGGLER_NS = Duration.ofMillis(500).toNanos();

  private static final long PAUSE_WATCH_NS = Duration.ofMillis(100).toNanos();

  private static final Duration BUDGET_WATCH = Duration.ofMillis(200);

  /** If two running relays fail a read, a third would most likely fail it too. */
  private static final int MOST_FAILURES = 2;

  private static final Set<ErrorCode> ANOTHER_MAY_ANSWER =
      EnumSet.of(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.UNKNOWN_OUTCOME,
          ErrorCode.NOT_READY,
          ErrorCode.TIMEOUT,
          ErrorCode.INTERNAL,
          ErrorCode.CORRUPT,
          ErrorCode.GONE,
          ErrorCode.UNAUTHORIZED);

  private static final Set<ErrorCode> PASSING =
      EnumSet.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE);

  /** What a peer's reads have in common. */
  static final class Shared {
    final LongAdder calls;
    private final Host host;
    private final Relays relays;
    private final RetryBudget budget;
    private final ReadLimiter limiter;
    private final LongAdder refusals;
    private final LongAdder hedges;

    Shared(Host host, Relays relays) {
      this.host = host;
      this.relays = relays;
      budget = RetryBudget.of(host);
      limiter = ReadLimiter.of(host);
      calls = host.metrics().counter("peer_relay_calls", "Calls that reads made to relays");
      refusals =
          host.metrics().counter("peer_relay_refusals", "Of those, the ones refused as overload");
      hedges = host.metrics().counter("peer_relay_hedges", "Late calls sent to a second relay too");
    }
  }

  /** Unwinds the relayed way of making a read, so that the direct way can answer. */
  private static final class NoRelay extends RuntimeException {
    /** Whether a relay only lacked room. */
    final boolean wasRefused;

    NoRelay() {
      this(false);
    }

    NoRelay(boolean wasRefused) {
      super(null, null, false, false);
      this.wasRefused = wasRefused;
    }
  }

  private final Shared shared;
  private final Host host;
  private final Relays relays;
  private final @Nullable Supplier<T> direct;
  private final @Nullable Deadline deadline;
  private volatile @Nullable CompletableFuture<T> fromStorage;
  private volatile boolean ended;
  private int waitsForRoom;
  private boolean hasPaid;

  /** Takes the way to read without a relay, or null if the caller can do without an answer. */
  HedgedRead(Shared shared, @Nullable Supplier<T> direct) {
    this.shared = shared;
    this.host = shared.host;
    this.relays = shared.relays;
    this.direct = direct;
    this.deadline = host.deadline();
  }

  /** Makes one call, or returns null if it fails or a read would turn to storage. */
  <Q> @Nullable T offer(Rpc<Timed<Q>, T> rpc, Q request) {
    Supplier<ReadLimiter.Turn> enter = () -> shared.limiter.enter(Timed.Priority.LIST);
    try (ReadLimiter.Turn turn =
        host.limited(Duration.ofNanos(untilStorageNs()), HedgedRead::late, enter)) {
      return new Call<>(Timed.Priority.LIST, rpc, request, turn).make();
    } catch (NoRelay e) {
      return null;
    } catch (VarveException e) {
      host.checkDeadline();
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      return null;
    }
  }

  T make(Function<Relays.Via, T> relayed) {
    try {
      while (true) {
        try {
          T answer = relayed.apply(this);
          if (hasPaid) {
            shared.budget.refund();
          }
          return answer;
        } catch (NoRelay e) {
          NonBlockingAttempt.beforeSlowWork();
          CompletableFuture<T> stored = awaitStorage(e.wasRefused);
          if (stored != null) {
            return host.await(stored);
          }
        }
      }
    } finally {
      ended = true;
    }
  }

  /**
   * Returns storage's outcome, or null once another try of the relays is due. Storage may be out of
   * this peer's reach, while a relay comes back or finds room.
   */
  private @Nullable CompletableFuture<T> awaitStorage(boolean wasRefused) {
    if (!succeeded(fromStorage)) {
      host.checkDeadline();
    }
    CompletableFuture<T> stored = askStorage();
    CompletableFuture<Unit> over = stored.handle((unused, unused2) -> Unit.UNIT);
    do {
      if (relays.inUse() == null) {
        // No timer wakes this read: on full cores, each waking may cost it seconds.
        host.await(CompletableFuture.anyOf(over, relays.whenInUse()));
        return stored.isDone() ? stored : null;
      }
      host.awaitAtMost(BUDGET_WATCH, over);
      if (stored.isDone()) {
        if (!wasRefused || !isWorthWaitingForRoom(stored)) {
          return stored;
        }
        host.await(host.delay(BUDGET_WATCH));
      }
    } while (!shared.budget.trySpend());
    hasPaid = true;
    return null;
  }

  /** Tells whether to bear storage's failure, while there is still time to report it. */
  private boolean isWorthWaitingForRoom(CompletableFuture<T> stored) {
    return stored.state() == Future.State.FAILED
        && PASSING.contains(VarveException.from(stored.exceptionNow()).code())
        && ++waitsForRoom * BUDGET_WATCH.toNanos() < LONGEST_LIMIT_NS
        && host.timeLeftNs() > 2 * BUDGET_WATCH.toNanos()
        && !shared.budget.isExhausted();
  }

  /** Waits for another read's fetch, which may have more time than this read has. */
  T join(CompletableFuture<T> other) {
    long dueNs = host.nowNs() + untilStorageNs();
    try {
      while (!other.isDone()) {
        long leftNs = dueNs + relays.pauses().ownDelayNs() - host.nowNs();
        if (leftNs <= 0 && !isStarved()) {
          CompletableFuture<T> own = askStorage();
          host.await(CompletableFuture.anyOf(other, own.handle((unused, unused2) -> Unit.UNIT)));
          if (succeeded(own)) {
            return own.resultNow();
          }
        }
        host.awaitAtMost(Duration.ofNanos(leftNs > 0 ? leftNs : PAUSE_WATCH_NS), other);
      }
      return host.await(other);
    } finally {
      ended = true;
    }
  }

  private T readStorage(ReadLimiter.Turn turn) {
    T answer = Objects.requireNonNull(direct).get();
    turn.answeredByStorage();
    shared.budget.earn();
    return answer;
  }

  /** Starts to read storage beside the relays, unless that is being done or has succeeded. */
  private synchronized CompletableFuture<T> askStorage() {
    CompletableFuture<T> begun = fromStorage;
    if (begun == null || begun.isCompletedExceptionally()) {
      Supplier<T> read =
          () -> {
            try (ReadLimiter.Turn turn = shared.limiter.enterStorage()) {
              if (ended) {
                throw late();
              }
              return readStorage(turn);
            }
          };
      begun = host.spawn(() -> deadline == null ? read.get() : host.until(forTask(deadline), read));
      fromStorage = begun;
    }
    return begun;
  }

  /** The count of a read's work belongs to its own thread. */
  private static Deadline forTask(Deadline own) {
    return new Deadline(own.startNs(), own.limitNs(), own.late());
  }

  @Override
  public <Q, R> R call(Timed.Priority priority, Rpc<Timed<Q>, R> rpc, Q request) {
    if (relays.inUse() == null) {
      throw new NoRelay();
    }
    try (ReadLimiter.Turn turn = shared.limiter.enter(priority)) {
      return new Call<>(priority, rpc, request, turn).make();
    }
  }

  /**
   * Returns how long the relays have from now. A read of many fetches gives them that only once.
   */
  private long untilStorageNs() {
    long mostNs = (long) (STORAGE_SHARE * LONGEST_LIMIT_NS);
    if (deadline == null) {
      return mostNs;
    }
    long shareNs = Math.max(SOONEST_STORAGE_NS, (long) (STORAGE_SHARE * deadline.limitNs()));
    long leastNs = Math.clamp((long) (LATE_SHARE * host.timeLeftNs()), LATE_NS, mostNs);
    return Math.clamp(shareNs - (host.nowNs() - deadline.startNs()), leastNs, mostNs);
  }

  private boolean isStarved() {
    return relays.pauses().ownDelayNs() > SOONEST_STORAGE_NS;
  }

  private static VarveException late() {
    return new VarveException(ErrorCode.TIMEOUT, "a fetch got its turn too late");
  }

  private static boolean succeeded(@Nullable CompletableFuture<?> future) {
    return future != null && future.state() == Future.State.SUCCESS;
  }

  /**
   * A copy of a call.
   *
   * @param load says whether to move there if it wins. It is null if the first relay was silent,
   *     which is for the {@link Watchdog} to judge
   */
  private record Hedge<R>(
      RelayLink to, @Nullable CompletableFuture<RelayLoad> load, CompletableFuture<R> reply) {}

  private final class Call<Q, R> {
    private final Timed.Priority priority;
    private final Rpc<Timed<Q>, R> rpc;
    private final Q request;
    private final ReadLimiter.Turn turn;
    private final long startNs = host.nowNs();
    private final long hedgeAfterNs =
        (long) (HEDGE_SHARE * Math.min(host.timeLeftNs(), LONGEST_LIMIT_NS));
    private final long storageAfterNs = untilStorageNs();
    private final List<RelayLink> failed = new ArrayList<>();

    /** The relays that have failed a hedge. Guarded by this. */
    private final List<RelayLink> hedgedInVain = new ArrayList<>();

    private boolean hedgeWasDue;
    private int failures;
    private int breaks;
    private boolean retried;
    private volatile Backoff backoff = new Backoff(host);
    private volatile boolean behind;
    private volatile boolean abandoned;
    private volatile @Nullable Hedge<R> hedge;

    Call(Timed.Priority priority, Rpc<Timed<Q>, R> rpc, Q request, ReadLimiter.Turn turn) {
      this.priority = priority;
      this.rpc = rpc;
      this.request = request;
      this.turn = turn;
    }

    R make() {
      String firstFailure = "";
      for (RelayLink to = first(); ; ) {
        try {
          R reply = send(to);
          if (!failed.contains(to) && failed.contains(relays.inUse())) {
            relays.replace(failed.getFirst(), to, relays.ask(to.place), firstFailure);
          }
          return answered(reply);
        } catch (VarveException e) {
          firstFailure = failed.isEmpty() ? e.getMessage() : firstFailure;
          RelayLink late = to;
          to = isHedgeAnswered() ? to : after(to, e);
          Hedge<R> copy = hedge;
          if (copy != null && succeeded(copy.reply)) {
            retried = true;
            // A queue is for the balancer to judge, or peers would swing between full relays.
            if (copy.load != null && copy.to != late && !late.isBusy()) {
              relays.replace(late, copy.to, copy.load, rpc.name() + " took too long");
            }
            return answered(copy.reply.resultNow());
          }
        }
      }
    }

    /** Goes round a relay that has just fallen silent, which makes no extra call. */
    private RelayLink first() {
      RelayLink used = relays.inUse();
      if (used == null) {
        throw new NoRelay();
      }
      RelayLink second = used.isSilent() ? relays.second(used) : null;
      return second != null && !second.isBehind() && used.isSilentBeside(second) ? second : used;
    }

    private R send(RelayLink to) {
      long sentNs = host.nowNs();
      int place = relays.current();
      abandoned = false;
      shared.calls.increment();
      R reply =
          host.exchange(
              to.address,
              rpc,
              to.stamp(priority, request, backoff.left()),
              backoff.left(),
              () -> isWorthWaiting(to, place));
      relays.heard(to);
      turn.answered(sentNs);
      return reply;
    }

    private R answered(R reply) {
      shared.budget.earn();
      if (retried) {
        shared.budget.refund();
      }
      return reply;
    }

    /** Returns where to try next, once that is due, or throws if there is to be no next try. */
    private RelayLink after(RelayLink to, VarveException failure) {
      host.checkDeadline();
      if (!ANOTHER_MAY_ANSWER.contains(failure.code()) || Thread.currentThread().isInterrupted()) {
        throw failure;
      }
      boolean refused = failure.code() == ErrorCode.OVERLOADED;
      if (succeeded(fromStorage) || (direct == null && isStorageDue())) {
        throw new NoRelay();
      }
      if (refused) {
        shared.refusals.increment();
        relays.heard(to);
        RelayLink second = relays.second(to);
        if (to.isCold() && second != null && !second.isCold() && !failed.contains(second)) {
          failed.add(to);
          return second;
        } else if (shared.limiter.isShedding()
            || (to.isCold() && shared.limiter.hasRoomInStorage())) {
          throw leaveRelays(failure);
        }
      } else if (!backoff.left().isPositive()) {
        return afterTimeOut(to, failure);
      } else if (!abandoned) {
        blame(to, failure);
      }
      // A relay that is gone, left or behind does no work for the call, so the next costs nothing.
      if (refused
          || !(Refusal.caused(failure) || abandoned || failure.code() == ErrorCode.NOT_READY)) {
        next(to, refused);
        pause(to, failure);
      }
      return next(to, refused);
    }

    /** Returns what ends the tries of relays. Their failure stands only if storage is no use. */
    private RuntimeException leaveRelays(VarveException failure) {
      return fromStorage == null && shared.limiter.isStorageJammed()
          ? failure
          : new NoRelay(failure.code() == ErrorCode.OVERLOADED);
    }

    /** Only a read with a long limit gets here. */
    private RelayLink afterTimeOut(RelayLink to, VarveException failure) {
      backoff = new Backoff(host);
      if (isStarved()) {
        // The relay has not had that time, since this peer was held up.
        return next(to, false);
      }
      failed.add(to);
      if (++failures >= Math.min(MOST_FAILURES, relays.size()) && relays.inUse() != null) {
        throw leaveRelays(
            new VarveException(
                ErrorCode.TIMEOUT, "no relay answered in time: " + failure.getMessage(), failure));
      }
      return next(to, false);
    }

    private void blame(RelayLink to, VarveException failure) {
      if (failure.code() == ErrorCode.NOT_READY) {
        behind = true;
        to.setBehind(true);
      } else if (failure.code() == ErrorCode.TIMEOUT && breaks++ == 0) {
        to.forgetClock();
      } else if (failure.code() != ErrorCode.UNKNOWN_OUTCOME || breaks++ > 0) {
        failed.add(to);
        failures += Refusal.caused(failure) ? 0 : 1;
      }
    }

    private RelayLink next(RelayLink last, boolean refused) {
      RelayLink used = first();
      RelayLink second = relays.second(used);
      if (last == used
          && second != null
          && !failed.contains(second)
          && (refused ? hasMoreRoom(second, used) : behind)) {
        return second;
      } else if (!failed.contains(used)) {
        return used;
      }
      for (RelayLink other : relays.inOrder()) {
        if (failures < (direct == null ? 1 : MOST_FAILURES)
            && !failed.contains(other)
            && (other.answers() || !relays.hasLeft(other))) {
          return other;
        }
      }
      throw new NoRelay();
    }

    private boolean hasMoreRoom(RelayLink second, RelayLink used) {
      return (used.isBusy() || used.isCold()) && !second.isBusy() && !second.isCold();
    }

    /** Blocks until the next try is due, and paid for. */
    private void pause(RelayLink to, VarveException failure) {
      boolean isPaid = isInVain(failure);
      if (isPaid && !shared.budget.trySpend()) {
        throw leaveRelays(failure);
      }
      CompletableFuture<Unit> over = backoff.after(failure);
      while (true) {
        while (!over.isDone()) {
          if (!isWorthWaiting(to, relays.current()) && (direct == null || succeeded(fromStorage))) {
            throw new NoRelay();
          }
          if (isHedgeAnswered()) {
            return;
          }
          host.awaitAtMost(Duration.ofNanos(Math.min(PAUSE_WATCH_NS, storageAfterNs)), over);
        }
        if (over.isCompletedExceptionally()) {
          throw leaveRelays(failure);
        }
        if (isPaid || shared.budget.trySpend()) {
          retried = true;
          return;
        } else if (!backoff.left().isPositive() || isInVain(failure)) {
          throw leaveRelays(failure);
        }
        over = host.delay(BUDGET_WATCH);
      }
    }

    private boolean isInVain(VarveException failure) {
      return failure.code() == ErrorCode.OVERLOADED && shared.budget.isExhausted();
    }

    /** Looks after the call while no answer comes. Any thread may ask. */
    private boolean isWorthWaiting(RelayLink to, int placeWhenSent) {
      long nowNs = host.nowNs();
      if (nowNs - startNs < LATE_NS) {
        return true;
      }
      abandoned |=
          relays.current() != placeWhenSent
              && relays.current() != to.place
              && (relays.hasLeft(to) || nowNs - startNs > STRAGGLER_NS);
      if (isHedgeAnswered() || succeeded(fromStorage) || abandoned) {
        return false;
      }
      CompletableFuture<RelayLoad> ping = turn.isHeld() || to.isQuiet() ? to.ping() : null;
      if (ping != null) {
        ping.thenRun(() -> shared.limiter.overtake(nowNs));
      }
      hedgeIfDue(to, relaysDelayNs());
      if (isStorageDue()) {
        if (direct == null) {
          return false;
        }
        askStorage();
      }
      return true;
    }

    /** Returns how much of the wait is not this peer's own doing: all, if a relay was behind. */
    private long relaysDelayNs() {
      return host.nowNs() - startNs - (behind ? 0 : relays.pauses().ownDelayNs());
    }

    private boolean isHedgeAnswered() {
      Hedge<R> copy = hedge;
      return copy != null && succeeded(copy.reply);
    }

    private synchronized void hedgeIfDue(RelayLink from, long waitedNs) {
      Hedge<R> last = hedge;
      if (last != null && last.reply.isCompletedExceptionally()) {
        hedgedInVain.add(last.to);
        hedge = null;
      }
      boolean due = waitedNs >= hedgeAfterNs;
      if (due && !hedgeWasDue) {
        // A relay that failed an early hedge may have recovered by now.
        hedgeWasDue = true;
        hedgedInVain.clear();
      }
      boolean silent = from.isSilent();
      RelayLink to = hedge == null && (silent || due) ? relays.second(from, hedgedInVain) : null;
      if (to != null && (!(to.isBusy() || to.isBehind()) || due) && shared.budget.trySpend()) {
        shared.calls.increment();
        shared.hedges.increment();
        long sentNs = host.nowNs();
        Supplier<CompletableFuture<R>> copy =
            () ->
                host.network()
                    .call(
                        to.address,
                        rpc,
                        to.stamp(priority, request, backoff.left()),
                        backoff.left());
        CompletableFuture<RelayLoad> load = silent ? null : relays.ask(to.place);
        CompletableFuture<R> reply =
            load == null ? copy.get() : load.thenCompose(unused -> copy.get());
        reply.thenRun(() -> {
          to.heard();
          shared.limiter.overtake(sentNs);
        });
        hedge = new Hedge<>(to, load, reply);
      }
    }

    /** A call that is still in an overloaded peer's own queue would be no quicker elsewhere. */
    private boolean isStorageDue() {
      long waitedNs = relaysDelayNs();
      return waitedNs >= storageAfterNs
          && (behind || !isStarved())
          && (waitedNs >= SOONEST_STORAGE_NS || !turn.isHeld() || !shared.limiter.isShedding());
    }
  }
}
