package dev.varve.transactor.pipeline;

import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.rules.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Looks after the attempts that the serial stage could not judge from memory, until it has. That
 * stage owns it.
 *
 * <p>Each is prepared again beside that stage. Those that hold much, or whose slow code keeps being
 * overtaken, go one at a time. Other writes may keep changing what one needs meanwhile, so from its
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
   * @param isAlone whether it is the one that may hold much
   */
  record Missed(Position after, boolean isAlone) {}

  private static final class Misses {
    final long firstNs;
    int count;

    /** Completes when it leaves the line of those that go one at a time, if it has joined that. */
    @Nullable CompletableFuture<Unit> leaves;

    Misses(long firstNs) {
      this.firstNs = firstNs;
    }
  }

  /** An attempt is refused once it has had both so many turns and this long, or the most turns. */
  private static final int LEAST_TURNS = 5;

  private static final long PATIENCE_NS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_TURNS = 200;
  private static final long OVERLOAD_NS = Duration.ofMillis(200).toNanos();

  private static final Duration LONGEST_WAIT = Duration.ofMillis(40);

  /** After a wait, other writes get so many times as long before the next. */
  private static final int REST = 3;

  private final Host host;
  private final LongAdder missed;
  private final Map<Attempt, Misses> attempts = new HashMap<>();
  private CompletableFuture<Unit> lastInLine = Unit.done();
  private volatile boolean isOverloaded;
  private long restedNs;

  MissedTurns(Host host) {
    this.host = host;
    this.restedNs = host.nowNs();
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
    CompletableFuture<Unit> before = Unit.done();
    Plan plan = attempt.plan;
    if (misses.leaves == null
        && plan != null
        && (plan.isHeavy() || (plan.isSlow() && misses.count > 1))) {
      before = lastInLine;
      if (before.isDone()) {
        isOverloaded = false;
      }
      misses.leaves = new CompletableFuture<>();
      lastInLine = misses.leaves;
    }
    Missed turn = new Missed(after, misses.leaves != null);
    long sentNs = host.nowNs();
    boolean waitsInLine = !before.isDone();
    Callable<Unit> work =
        () -> {
          if (waitsInLine) {
            refuseIfAbandoned(sentNs);
          }
          attempt.preparer.prepare(attempt, turn);
          return Unit.UNIT;
        };
    // It may well take long, and needs a thread that can be preempted.
    return before
        .thenCompose(_ -> host.spawnHeavy("prepare", work))
        .exceptionally(failure -> {
          attempt.refusal = VarveException.from(failure);
          return Unit.UNIT;
        });
  }

  /** A line whose senders give up is kept short until it empties. */
  private void refuseIfAbandoned(long sentNs) {
    long limitNs = isOverloaded ? OVERLOAD_NS : Attempt.ABANDONED_NS;
    if (host.nowNs() - sentNs > limitNs) {
      isOverloaded = true;
      throw VarveException.shed("the transactor is behind with requests that read much");
    }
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
    if (misses != null && misses.leaves != null) {
      misses.leaves.complete(Unit.UNIT);
    }
  }
}
