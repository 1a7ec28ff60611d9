package dev.varve.peer.relayed;

import dev.varve.feed.Timed;
import dev.varve.model.VarveException;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the fetches that a peer has in flight. Thread-safe.
 *
 * <p>Claims, lists and reads of storage each have their own turns, so that none waits behind
 * another kind. A fetch that finds none free waits here, where it costs nobody else anything. The
 * oldest read goes first, so a read of several fetches queues only once. A read is refused only as
 * it begins, so no work is thrown away. {@link Overload} says when.
 */
final class ReadQueue {
  /** A read that is older than this has most likely made a fetch already. */
  private static final long BEGUN_NS = Duration.ofMillis(1).toNanos();

  /** A call that takes so many times as long as is usual waits for something of its own. */
  private static final int UNUSUAL = 8;

  private static final long FAIR_TRY_NS = Duration.ofSeconds(1).toNanos();

  private static final class Lane {
    final int turns;
    final NavigableSet<Turn> waiting = new TreeSet<>();
    int held;

    /** When a fetch was last answered, or none was under way. */
    long answeredNs;

    /** Whether one has failed since then, after a fair try. Any that queued would too. */
    boolean isJammed;

    Lane(int turns) {
      this.turns = turns;
    }
  }

  private final Host host;
  private final Lane claims = new Lane(48);
  private final Lane lists = new Lane(16);
  private final Lane storage = new Lane(32);
  private final Overload overload;
  private final LongAdder refusals;
  private long queued;

  ReadQueue(Host host) {
    this.host = host;
    overload = new Overload();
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
    return overload.isShedding();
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

  private int held() {
    return claims.held + lists.held + storage.held;
  }

  /** One fetch's place. Its fields are guarded by the queue. */
  final class Turn implements Comparable<Turn> {
    private final Lane lane;
    private @Nullable CompletableFuture<Unit> granted;
    private long readBeganNs;
    private long number;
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
      synchronized (ReadQueue.this) {
        if (lane.held < lane.turns && !overload.isShedding()) {
          hold(nowNs);
          return nowNs;
        }
      }
      return queue(deadline == null ? nowNs : deadline.startNs(), nowNs);
    }

    /** Gives the turn back after an answer. */
    void answered(long nowNs) {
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
      if (holds && nowNs - sinceNs > UNUSUAL * overload.usualNs()) {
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

    private long queue(long beganNs, long nowNs) {
      CompletableFuture<Unit> wait;
      synchronized (ReadQueue.this) {
        boolean isNew = nowNs - beganNs < BEGUN_NS;
        if ((!overload.admits(nowNs, held() + waiting()) && isNew)
            || (lane.isJammed && lane.held == lane.turns)) {
          refusals.increment();
          throw VarveException.shed(
              "this peer is asked for more reads than it can make: try again");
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
      if (held() == 0) {
        overload.resumed(nowNs);
      }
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
        lane.answeredNs = isAnswered ? nowNs : lane.answeredNs;
        // Calls that get no answer from the relays go on to storage, so only that can jam.
        lane.isJammed = lane == storage && nowNs - lane.answeredNs > FAIR_TRY_NS;
        overload.ended(nowNs, isAnswered ? nowNs - sinceNs : -1, held());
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
