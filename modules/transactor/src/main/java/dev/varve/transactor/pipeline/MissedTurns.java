package dev.varve.transactor.pipeline;

import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.reads.Answers.Room;
import dev.varve.tx.rules.Plan;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Looks after the attempts that the serial stage could not judge from memory, until it has. That
 * stage owns it.
 *
 * <p>Each is prepared again beside that stage. One that holds much first waits for a place in a
 * {@link Room} of its size. Those whose slow code keeps being overtaken go one at a time, or they
 * would overtake each other. Other writes may keep changing what one needs meanwhile, so from its
 * second miss the stage {@link #waitBriefly waits} for it a little. One that still cannot be judged
 * is refused as overloaded.
 */
final class MissedTurns {
  /** Prepares an attempt again, on a database that has all that came before its turn. Blocks. */
  interface Preparer {
    void prepare(Attempt attempt, Missed turn);
  }

  /**
   * A turn that an attempt has missed.
   *
   * @param after the position that it would have followed
   * @param room that in which it has a place
   */
  record Missed(Position after, Room room) {}

  private static final class Misses {
    final long firstNs;
    int count;

    /** Where it has a place, or waits for one, until {@link #leaves} completes. */
    Room room = Room.SMALL;

    CompletableFuture<Unit> leaves = Unit.done();

    /** Is incomplete while it is in the line of slow attempts. */
    CompletableFuture<Unit> leavesLine = Unit.done();

    Misses(long firstNs) {
      this.firstNs = firstNs;
    }
  }

  /** An attempt is refused once it has had both so many turns and this long, or the most turns. */
  private static final int LEAST_TURNS = 5;

  private static final long PATIENCE_NS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_TURNS = 200;

  private static final Duration LONGEST_WAIT = Duration.ofMillis(40);

  /** After a wait, other writes get so many times as long before the next. */
  private static final int REST = 3;

  private final Host host;
  private final LongAdder missed;
  private final Map<Attempt, Misses> attempts = new HashMap<>();
  private final Map<Room, PreparationLimiter> rooms = new EnumMap<>(Room.class);
  private final PreparationLimiter slowLine;
  private long restedNs;

  MissedTurns(Host host) {
    this.host = host;
    this.restedNs = host.nowNs();
    for (Room room : Room.values()) {
      rooms.put(room, new PreparationLimiter(() -> room.places, host::nowNs));
    }
    this.slowLine = new PreparationLimiter(() -> 1, host::nowNs);
    this.missed =
        host.metrics()
            .counter("transactor_sent_back", "Turns that a transaction could not take from memory");
  }

  /** Returns when an attempt is ready for another turn, which may be with a refusal. */
  CompletableFuture<Unit> sendBack(Attempt attempt, Position after) {
    missed.increment();
    Misses misses = attempts.computeIfAbsent(attempt, _ -> new Misses(host.nowNs()));
    if (++misses.count > (host.nowNs() - misses.firstNs > PATIENCE_NS ? LEAST_TURNS : MOST_TURNS)) {
      attempt.refusal =
          new VarveException(
              ErrorCode.OVERLOADED,
              "other writes keep changing what it has to read, and reading that again takes too"
                  + " long to make them wait");
      return Unit.done();
    }
    return prepare(attempt, misses, after)
        .exceptionally(failure -> {
          attempt.refusal = VarveException.from(failure);
          return Unit.UNIT;
        });
  }

  /** It may well take long, and needs a thread that can be preempted. */
  private CompletableFuture<Unit> prepare(Attempt attempt, Misses misses, Position after) {
    return enterRoom(attempt, misses)
        .thenCompose(_ -> enterLine(attempt, misses))
        .thenCompose(_ ->
            host.spawnHeavy(
                "prepare",
                () -> {
                  attempt.preparer.prepare(attempt, new Missed(after, misses.room));
                  return misses.room == Room.MEDIUM && wanted(attempt) == Room.LARGE;
                }))
        .thenCompose(needsMore -> needsMore ? prepare(attempt, misses, after) : Unit.done());
  }

  private static Room wanted(Attempt attempt) {
    Plan plan = attempt.plan;
    return plan == null || plan.hasVerdict() || attempt.refusal != null
        ? Room.SMALL
        : plan.wantedRoom();
  }

  private CompletableFuture<Unit> enterRoom(Attempt attempt, Misses misses) {
    Room room = wanted(attempt);
    if (room.compareTo(misses.room) <= 0) {
      return Unit.done();
    }
    // The others in the line may hold the place that it is about to wait for.
    misses.leavesLine.complete(Unit.UNIT);
    CompletableFuture<Unit> before = misses.leaves;
    misses.room = room;
    misses.leaves = new CompletableFuture<>();
    CompletableFuture<Unit> entered = enter(Objects.requireNonNull(rooms.get(room)), misses.leaves);
    if (!entered.isDone() && !before.isDone() && !Objects.requireNonNull(attempt.plan).wasSlow()) {
      // It cannot wait with all that it has read, and no place for that.
      attempt.plan = null;
    }
    before.complete(Unit.UNIT);
    return entered;
  }

  private CompletableFuture<Unit> enterLine(Attempt attempt, Misses misses) {
    Plan plan = attempt.plan;
    if (misses.count == 1 || plan == null || !plan.isSlow() || !misses.leavesLine.isDone()) {
      return Unit.done();
    }
    misses.leavesLine = new CompletableFuture<>();
    return enter(slowLine, misses.leavesLine);
  }

  /** Returns when it has a place, which it keeps until it leaves. */
  private CompletableFuture<Unit> enter(PreparationLimiter places, CompletableFuture<Unit> leaves) {
    CompletableFuture<Unit> entered = new CompletableFuture<>();
    long sentNs = host.nowNs();
    places.enter(() -> {
      if (host.nowNs() - sentNs > Attempt.ABANDONED_NS) {
        entered.completeExceptionally(
            VarveException.shed(
                "the transactor is behind with requests that are slow or read much"));
        return Unit.done();
      }
      entered.complete(Unit.UNIT);
      return leaves;
    });
    return entered;
  }

  /**
   * Holds up the serial stage for an attempt that has been sent back, unless that is its first miss
   * or the stage has waited lately. Tells whether it is ready, so that nothing has changed since.
   */
  boolean waitBriefly(Attempt attempt, CompletableFuture<Unit> ready) {
    long startNs = host.nowNs();
    Misses misses = attempts.get(attempt);
    if (misses == null || misses.count == 1 || startNs - restedNs < 0) {
      return false;
    }
    host.awaitAtMost(LONGEST_WAIT, ready);
    restedNs = host.nowNs() + REST * (host.nowNs() - startNs);
    return ready.isDone();
  }

  /** Forgets an attempt that will have no further turn, and lets go of what it has read. */
  void end(Attempt attempt) {
    attempt.plan = null;
    Misses misses = attempts.isEmpty() ? null : attempts.remove(attempt);
    if (misses != null) {
      misses.leaves.complete(Unit.UNIT);
      misses.leavesLine.complete(Unit.UNIT);
    }
  }
}
