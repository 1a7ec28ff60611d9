package dev.varve.peer.relayed;

import dev.varve.feed.Timed;
import dev.varve.model.VarveException;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the fetches that a peer has in flight. Thread-safe.
 *
 * <p>Claims, lists and reads of storage each have their own turns, so that none waits behind
 * another kind. A fetch that finds none free waits here, where it costs nobody else anything. The
 * oldest read goes first, so a read of several fetches queues only once. A read is refused only as
 * it begins, so no work is thrown away. {@link Overload} says when, and each kind's {@link
 * Throttle} how many.
 */
final class ReadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);

  static final String REFUSAL = "this peer is asked for more reads than it can make: try again";

  /** A read that is older than this has most likely made a fetch already. */
  private static final long BEGUN_NS = Duration.ofMillis(1).toNanos();

  /** A call that takes so many times as long as is usual waits for something of its own. */
  private static final int UNUSUAL = 8;

  private static final long FAIR_TRY_NS = Duration.ofSeconds(1).toNanos();

  private static final long PERIOD_NS = Duration.ofMillis(190).toNanos();

  private static final class Lane {
    final int turns;
    final Throttle throttle = new Throttle();
    final NavigableSet<Turn> waiting = new TreeSet<>();
    int held;

    /**
     * Follows the median of its fetches, the overtaken ones too, or a queue could hide them all.
     */
    volatile long usualNs = BEGUN_NS;

    /** When a fetch was last answered, or none was under way. */
    long answeredNs;

    /** Whether one has failed since then, after a fair try. Any that queued would too. */
    boolean isJammed;

    Lane(int turns) {
      this.turns = turns;
    }

    int underWay() {
      return held + waiting.size();
    }
  }

  private final Host host;
  private final Lane claims = new Lane(48);
  private final Lane lists = new Lane(16);
  private final Lane storage = new Lane(32);
  private final List<Lane> lanes = List.of(claims, lists, storage);
  private final Overload overload = new Overload();
  private final LongAdder refusals;

  /** Whole reads, cached or not. Those that were refused are taken off. */
  private final LongAdder reads = new LongAdder();

  private final LongAdder uncalledNs = new LongAdder();
  private volatile boolean shedding;
  private volatile boolean starved;
  private long queuedNs;
  private long lastAnswerNs;
  private long queued;
  private long reviewedNs;

  ReadQueue(Host host) {
    this.host = host;
    reviewedNs = host.nowNs();
    queuedNs = lastAnswerNs = reviewedNs - FAIR_TRY_NS;
    refusals = host.metrics().counter("peer_reads_shed", "Reads refused at once as overload");
    host.metrics().gauge("peer_reads_queued", "Reads that wait for a turn to fetch", this::waiting);
    host.metrics()
        .gauge(
            "peer_reads_in_storage",
            "Fetches that this peer is making without a relay",
            this::inStorage);
  }

  Turn turnFor(Timed.Priority kind) {
    return new Turn(kind == Timed.Priority.CLAIM ? claims : lists);
  }

  Turn turnInStorage() {
    return new Turn(storage);
  }

  boolean isShedding() {
    return shedding;
  }

  /** Tells whether the relays answer, and yet the peer's own reads or threads queue. */
  boolean isStarved() {
    return starved;
  }

  synchronized boolean isCrowded() {
    return shedding || overload.isCrowded();
  }

  /** Takes how long a whole read took, and whether reads are being made without calls. */
  void countRead(long ns, boolean makesNoCalls) {
    reads.increment();
    if (makesNoCalls) {
      uncalledNs.add(ns);
    }
  }

  /** Judges a new read of a claim that needs a call, before any work is done for it. */
  synchronized boolean refusesClaim() {
    if (claims.throttle.admits(claims.underWay())) {
      return false;
    }
    overload.asked(true, underWay() + 1);
    claims.throttle.judged(host.random().nextDouble());
    refusals.increment();
    return true;
  }

  /** Is the watchdog's work at each tick. */
  synchronized void review(boolean isRelayFilling, boolean isShortOfCores) {
    long nowNs = host.nowNs();
    queuedNs = isShortOfCores || isHeldUp() ? nowNs : queuedNs;
    starved = nowNs - queuedNs < FAIR_TRY_NS && nowNs - lastAnswerNs < FAIR_TRY_NS;
    long lengthNs = nowNs - reviewedNs;
    if (lengthNs < PERIOD_NS) {
      return;
    }
    reviewedNs += lengthNs;
    int answered = (int) reads.sumThenReset();
    long tookNs = uncalledNs.sumThenReset();
    if (tookNs > 0) {
      overload.judgeByReads(answered, tookNs, lengthNs);
    }
    Overload.Verdict verdict =
        overload.endPeriod(
            lengthNs, answered, underWay(), shedding, isRelayFilling, isShortOfCores);
    boolean limited = false;
    for (Lane lane : lanes) {
      lane.throttle.endPeriod(lengthNs, lane.underWay(), shedding, verdict);
      limited |= lane.throttle.isShedding();
    }
    if (limited != shedding) {
      LOG.info(limited ? "Refusing some reads as overload" : "No longer refusing reads");
    }
    shedding = limited;
  }

  private int underWay() {
    return claims.underWay() + lists.underWay() + storage.underWay();
  }

  /** Tells whether any call waits for a turn. */
  synchronized boolean isHeldUp() {
    return !claims.waiting.isEmpty() || !lists.waiting.isEmpty();
  }

  private synchronized int waiting() {
    return claims.waiting.size() + lists.waiting.size() + storage.waiting.size();
  }

  private synchronized int inStorage() {
    return storage.held;
  }

  /** One fetch's place. Its fields are guarded by the queue. */
  final class Turn implements Comparable<Turn> {
    private final Lane lane;
    private @Nullable CompletableFuture<Unit> granted;
    private long readBeganNs;
    private long number;
    private long askedNs;
    private long sinceNs;
    private volatile boolean holds;

    private Turn(Lane lane) {
      this.lane = lane;
    }

    /** Blocks until the turn has come, and returns when that was. Or it fails as overloaded. */
    long await(@Nullable Deadline deadline) {
      long nowNs = host.nowNs();
      if (deadline != null && deadline.leftNs(nowNs) <= 0) {
        throw deadline.late().get();
      }
      long beganNs = deadline == null ? nowNs : deadline.startNs();
      boolean isNew = nowNs - beganNs < BEGUN_NS;
      synchronized (ReadQueue.this) {
        askedNs = nowNs;
        overload.asked(isNew, underWay() + 1);
        if (lane.held < lane.turns && !shedding) {
          hold(nowNs);
          return nowNs;
        }
      }
      return queue(beganNs, isNew, nowNs);
    }

    /** Gives the turn back after an answer. */
    void answered(long nowNs) {
      // A race only loses a step.
      long usualNs = lane.usualNs;
      lane.usualNs = usualNs + (nowNs - sinceNs > usualNs ? usualNs / 8 + 1 : -usualNs / 9);
      release(true, nowNs);
    }

    /** Gives the turn back, if that has not been done. */
    void giveUp() {
      if (holds) {
        release(false, host.nowNs());
      }
    }

    /** Takes note that its relay has answered a later call, so that this one is in no queue. */
    void overtaken(long nowNs) {
      if (holds && nowNs - sinceNs > UNUSUAL * lane.usualNs) {
        release(false, nowNs);
      }
    }

    @Override
    public int compareTo(Turn other) {
      return Long.signum(
          readBeganNs != other.readBeganNs
              ? readBeganNs - other.readBeganNs
              : number - other.number);
    }

    private long queue(long beganNs, boolean isNew, long nowNs) {
      CompletableFuture<Unit> wait;
      synchronized (ReadQueue.this) {
        boolean isAdmitted = !isNew || lane.throttle.admits(lane.underWay());
        lane.throttle.judged(host.random().nextDouble());
        if (!isAdmitted || (lane.isJammed && lane.held == lane.turns)) {
          refusals.increment();
          reads.decrement();
          throw VarveException.shed(REFUSAL);
        } else if (lane.held < lane.turns) {
          hold(nowNs);
          return nowNs;
        }
        readBeganNs = beganNs;
        number = ++queued;
        granted = wait = new CompletableFuture<>();
        lane.waiting.add(this);
      }
      try {
        host.await(wait);
        return host.nowNs();
      } catch (RuntimeException | Error e) {
        synchronized (ReadQueue.this) {
          lane.waiting.remove(this);
        }
        giveUp();
        throw e;
      }
    }

    private void hold(long nowNs) {
      if (lane.held++ == 0) {
        lane.answeredNs = nowNs;
        lane.isJammed = false;
      }
      holds = true;
      sinceNs = nowNs;
    }

    private void release(boolean isAnswered, long nowNs) {
      Turn next;
      synchronized (ReadQueue.this) {
        if (!holds) {
          return;
        }
        holds = false;
        lane.held--;
        if (isAnswered) {
          lane.answeredNs = nowNs;
          lastAnswerNs = lane == storage ? lastAnswerNs : nowNs;
          lane.throttle.answered(nowNs - sinceNs);
          overload.answered(nowNs - askedNs - 2 * lane.throttle.aloneNs());
        }
        // Calls that get no answer from the relays go on to storage, so only that can jam.
        lane.isJammed = lane == storage && nowNs - lane.answeredNs > FAIR_TRY_NS;
        next = lane.waiting.pollFirst();
        if (next == null) {
          return;
        }
        next.hold(nowNs);
      }
      Objects.requireNonNull(next.granted).complete(Unit.UNIT);
    }
  }
}
