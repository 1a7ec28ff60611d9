package dev.varve.peer.relayed;

import dev.varve.feed.Timed.Priority;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.relayed.Congestion.Verdict;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the fetches that a peer has in flight. Thread-safe.
 *
 * <p>Claims, lists, scans and the peer's own reads of storage each have a lane, so that none waits
 * behind another kind. A fetch that finds its lane full waits here, where it costs nobody else
 * anything. The earliest deadline goes first, so a read of several fetches queues only once. A call
 * that a later one has overtaken is in no queue, but waits for something of its own, so it gives
 * its turn back. A read of storage never does.
 *
 * <p>A read is only ever refused as it begins, so no work is thrown away. {@link Congestion} says
 * when.
 */
public final class ReadLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(ReadLimiter.class);

  /** Calls that were sent closer together than this may be answered in any order. */
  private static final long OVERTAKEN_NS = Duration.ofMillis(15).toNanos();

  private static final long LONGEST_LIMIT_NS = Duration.ofSeconds(10).toNanos();

  /** A fetch that gives up sooner than this proves nothing about its source. */
  private static final long FAIR_TRY_NS = Duration.ofSeconds(1).toNanos();

  private static final class Lane {
    final int width;
    final Deque<Turn> held = new ArrayDeque<>();
    final SequencedSet<Turn> waiting =
        new TreeSet<>(
            Comparator.<Turn>comparingLong(turn -> turn.dueNs)
                .thenComparingLong(turn -> turn.number));

    /** Includes the fetches that have given their turns back. */
    int inFlight;

    /** When a fetch was last answered, or none was owed. */
    long answeredNs;

    /** Whether a fetch has had a fair try since then, in vain. */
    boolean isMute;

    Lane(int width) {
      this.width = width;
    }
  }

  private final Host host;
  private final Lane claims = new Lane(48);
  private final Lane lists = new Lane(16);
  private final Lane scans = new Lane(8);
  private final Lane storage = new Lane(32);
  private final List<Lane> relayed = List.of(claims, lists, scans);
  private final Congestion congestion;
  private final LongAdder reads;
  private final LongAdder refusals;
  private final LongAdder admitted = new LongAdder();
  private final LongAdder finished = new LongAdder();
  private final AtomicBoolean announced = new AtomicBoolean();
  private final long startNs;
  private int waiting;
  private long queued;

  /** Turns that have been asked for and not closed. */
  private int open;

  /** Of those, the ones that were given back early. */
  private int overtaken;

  private ReadLimiter(Host host) {
    this.host = host;
    startNs = host.nowNs();
    reads = host.metrics().counter("peer_reads", "Reads that the application has begun");
    congestion = new Congestion(host.nowNs(), new Counts());
    refusals = host.metrics().counter("peer_reads_shed", "Reads refused at once as overload");
    host.metrics().gauge("peer_reads_queued", "Reads that wait for a turn to fetch", this::waiting);
    host.metrics()
        .gauge(
            "peer_reads_in_storage",
            "Fetches that this peer is making without a relay",
            this::inStorage);
  }

  /** Returns a peer's one limiter. */
  public static ReadLimiter of(Host host) {
    return host.shared(ReadLimiter.class, () -> new ReadLimiter(host));
  }

  boolean isShedding() {
    return congestion.isShedding();
  }

  /** Makes a read, or fails at once as overloaded. */
  public <T extends @Nullable Object> T admit(Supplier<T> read) {
    reads.increment();
    Verdict verdict = congestion.isShedding() ? judge() : Verdict.ADMITTED;
    announce(congestion.isShedding());
    if (verdict == Verdict.REFUSED) {
      throw shed();
    }
    admitted.increment();
    try {
      return verdict == Verdict.ONLY_IF_CACHED ? withoutWaiting(read) : read.get();
    } finally {
      finished.increment();
    }
  }

  private <T extends @Nullable Object> T withoutWaiting(Supplier<T> read) {
    try {
      return host.limited(Duration.ZERO, this::shed, read);
    } catch (VarveException e) {
      throw e.code() == ErrorCode.TIMEOUT ? shed() : e;
    }
  }

  /** Logs with no monitor held, which on Java 21 could deadlock with an application's logger. */
  private void announce(boolean shedding) {
    if (announced.get() == shedding || announced.getAndSet(shedding) == shedding) {
      return;
    }
    if (shedding) {
      LOG.warn("More reads are asked for than can be made, so some are now refused");
    } else {
      LOG.info("Reads are no longer refused");
    }
  }

  private VarveException shed() {
    refusals.increment();
    return VarveException.shed("this peer is asked for more reads than it can make: try again");
  }

  private synchronized Verdict judge() {
    congestion.advance(host.nowNs());
    return congestion.judge();
  }

  /** Blocks until it is a call's turn. */
  Turn enter(Priority priority) {
    return enter(
        switch (priority) {
          case CLAIM -> claims;
          case LIST -> lists;
          case SCAN -> scans;
        });
  }

  private Turn enter(Lane lane) {
    NonBlockingAttempt.beforeSlowWork();
    host.checkDeadline();
    Turn turn = new Turn(lane);
    join(turn, host.timeLeftNs());
    if (!turn.granted.isDone()) {
      try {
        host.await(turn.granted);
      } catch (RuntimeException | Error e) {
        turn.close();
        throw e;
      }
    }
    return turn;
  }

  /** As {@link #enter(Priority)}, for a read that goes through no relay. */
  Turn enterStorage() {
    return enter(storage);
  }

  synchronized boolean hasRoomInStorage() {
    return storage.held.size() < storage.width;
  }

  /**
   * Tells whether storage has no room, and has answered nothing since it let a fetch run out of
   * time.
   */
  synchronized boolean isStorageJammed() {
    return !hasRoomInStorage() && storage.isMute;
  }

  private synchronized int inStorage() {
    return storage.inFlight;
  }

  /** Notes that a relay has answered a call that was sent at some moment. */
  void overtake(long sentNs) {
    List<Turn> next = new ArrayList<>();
    synchronized (this) {
      releaseOvertaken(sentNs, next);
    }
    wake(next);
  }

  private void releaseOvertaken(long sentNs, List<Turn> next) {
    for (Lane lane : relayed) {
      while (!lane.held.isEmpty() && sentNs - lane.held.getFirst().sinceNs > OVERTAKEN_NS) {
        Turn turn = lane.held.getFirst();
        turn.isOvertaken = true;
        overtaken++;
        release(turn, next);
      }
    }
  }

  private synchronized void join(Turn turn, long leftNs) {
    Lane lane = turn.lane;
    congestion.advance(turn.sinceNs);
    open++;
    if (lane.inFlight == 0) {
      lane.answeredNs = turn.sinceNs;
      lane.isMute = false;
    }
    if (lane.held.size() < lane.width) {
      hold(turn);
      turn.granted.complete(Unit.UNIT);
    } else {
      turn.dueNs = turn.sinceNs - startNs + Math.min(leftNs, LONGEST_LIMIT_NS);
      turn.number = queued++;
      lane.waiting.add(turn);
      waiting++;
    }
  }

  private void hold(Turn turn) {
    turn.lane.held.add(turn);
    turn.lane.inFlight++;
    turn.holds = true;
  }

  private void release(Turn turn, List<Turn> next) {
    Lane lane = turn.lane;
    if (!turn.holds) {
      if (lane.waiting.remove(turn)) {
        waiting--;
      }
      return;
    }
    turn.holds = false;
    lane.held.remove(turn);
    if (!lane.waiting.isEmpty()) {
      Turn first = lane.waiting.removeFirst();
      waiting--;
      first.sinceNs = host.nowNs();
      hold(first);
      next.add(first);
    }
  }

  private static void wake(List<Turn> next) {
    for (Turn turn : next) {
      turn.granted.complete(Unit.UNIT);
    }
  }

  private synchronized int waiting() {
    return waiting;
  }

  /** Is asked only under the limiter's lock. */
  private final class Counts implements Congestion.Reads {
    @Override
    public long asked() {
      return reads.sum();
    }

    @Override
    public long refused() {
      return refusals.sum();
    }

    @Override
    public long finished() {
      return finished.sum();
    }

    @Override
    public long queued() {
      return Math.max(waiting, admitted.sum() - finished() - overtaken);
    }

    @Override
    public long computing() {
      return admitted.sum() - finished() - open;
    }
  }

  /** One fetch's place in its lane. */
  final class Turn implements AutoCloseable {
    private final Lane lane;
    private final CompletableFuture<Unit> granted = new CompletableFuture<>();
    private final long askedNs = host.nowNs();
    private long sinceNs = askedNs;
    private long dueNs;
    private long number = -1;
    private volatile boolean holds;
    private boolean answered;
    private boolean byRelay;
    private long sentNs;
    private boolean isOvertaken;

    private Turn(Lane lane) {
      this.lane = lane;
    }

    boolean isHeld() {
      return holds;
    }

    /** Notes a relay's answer to the call that was sent at some moment. */
    void answered(long callSentNs) {
      answered = true;
      byRelay = true;
      sentNs = callSentNs;
    }

    void answeredByStorage() {
      answered = true;
    }

    @Override
    public void close() {
      List<Turn> next = new ArrayList<>();
      synchronized (ReadLimiter.this) {
        long silentNs = Math.min(host.nowNs() - sinceNs, host.nowNs() - lane.answeredNs);
        lane.isMute = !answered && (lane.isMute || (holds && silentNs > FAIR_TRY_NS));
        lane.inFlight -= holds || isOvertaken ? 1 : 0;
        release(this, next);
        open--;
        overtaken -= isOvertaken ? 1 : 0;
        if (answered) {
          lane.answeredNs = host.nowNs();
          congestion.answered(sinceNs - askedNs, host.nowNs() - sinceNs);
        }
        if (byRelay) {
          releaseOvertaken(sentNs, next);
        }
      }
      wake(next);
    }
  }
}
