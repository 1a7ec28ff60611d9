package dev.varve.bench;

import dev.varve.bench.Evidence.Statement;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Schedule;
import dev.varve.oracle.load.Tx;
import dev.varve.oracle.load.Write;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * One driver's transactions: the ticks of the ranks that it owns. A claim's writes go one after
 * another, and the time spent behind the one before counts.
 */
final class Writes {
  /** Ticks are sent at random moments within blocks of this many, so the rate never drifts. */
  static final int TICKS_PER_BLOCK = 64;

  private static final long PATIENCE_NS = 10 * Plan.SECOND_NS;
  private static final long RETRY_NS = Plan.SECOND_NS / 20;

  private final Seat seat;
  private final Plan plan;
  private final Reads reads;
  private final Neighbours neighbours;
  private final Calls calls = new Calls(Thread::startVirtualThread);
  private final Visibility visibility;

  /** Whether the last write sent to each claim was saved, while that is not known to be so. */
  private final Map<Claim, CompletableFuture<Boolean>> unfinished = new ConcurrentHashMap<>();

  Writes(Seat seat, Reads reads, Neighbours neighbours, Visibility visibility) {
    this.reads = reads;
    this.visibility = visibility;
    this.seat = seat;
    this.neighbours = neighbours;
    plan = seat.plan();
  }

  void run() {
    if (seat.index() >= plan.owners()) {
      return;
    }
    Schedule schedule = seat.load().schedule();
    LongPredicate isOwn = schedule.ticksOf(seat.index(), plan.owners());
    for (long first = 0; plan.nsOf((double) first) < stopNs(); first += TICKS_PER_BLOCK) {
      double[] moments = null;
      for (int i = 0; i < TICKS_PER_BLOCK; i++) {
        long tick = plan.firstTick() + first + i;
        if (isOwn.test(tick)) {
          moments = moments == null ? moments(first / TICKS_PER_BLOCK) : moments;
          long intendedNs = plan.nsOf(first + moments[i] * TICKS_PER_BLOCK);
          if (intendedNs >= stopNs() || !send(intendedNs, schedule.at(tick))) {
            return;
          }
        }
      }
    }
  }

  private double[] moments(long block) {
    Dice dice = new Dice(plan.scale().seed(), block);
    double[] moments = new double[TICKS_PER_BLOCK];
    Arrays.setAll(moments, _ -> dice.fraction());
    Arrays.sort(moments);
    return moments;
  }

  /** Waits for the writes in flight. */
  void drain() throws InterruptedException {
    calls.drain();
  }

  private long stopNs() {
    return seat.clock().atMost(plan.endNs() + plan.tailSeconds() * Plan.SECOND_NS);
  }

  /** Returns false if the run was stopped first. */
  private boolean send(long intendedNs, Write write) {
    Tx tx = seat.load().stories().transaction(write);
    if (!seat.clock().reach(intendedNs)) {
      return false;
    }
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    CompletableFuture<Boolean> before = unfinished.put(write.claim(), saved);
    calls.start(() -> {
      if (before == null || before.join()) {
        saved.complete(commit(intendedNs, write, tx));
      } else {
        giveUp(intendedNs, write);
        saved.complete(false);
      }
      if (saved.join()) {
        unfinished.remove(write.claim(), saved);
      }
    });
    return true;
  }

  /** A refused write counts as failed, and is sent again so that the claim's story can go on. */
  private boolean commit(long intendedNs, Write write, Tx tx) {
    boolean refused = false;
    long restNs = RETRY_NS;
    while (seat.clock().nowNs() < stopNs() + PATIENCE_NS) {
      try {
        long sentNs = seat.clock().nowNs();
        TxResult result = seat.target().transact(tx);
        long doneNs = seat.clock().nowNs();
        seat.tally().acknowledged(doneNs);
        reads.written(result.t());
        if (!refused) {
          seat.tally().waited(intendedNs, doneNs, Measure.COMMIT);
          visibility.committed(sentNs, result.instantMicros());
        }
        if (intendedNs < plan.endNs()) {
          readElsewhere(write, result.t(), plan.stageAt(intendedNs));
        }
        seat.evidence()
            .add(
                new Statement(
                    true, write.claim(), write.version(), result.t(), result.instantMicros()));
        return true;
      } catch (RuntimeException e) {
        if (!refused || !Tally.isPassing(e)) {
          seat.tally().failed(intendedNs, e, Measure.COMMIT);
        }
        if (!Tally.isPassing(e)) {
          return false;
        }
        refused = true;
        seat.clock().sleepUntil(seat.clock().nowNs() + restNs);
        restNs = Math.min(2 * restNs, Plan.SECOND_NS);
      }
    }
    if (!refused) {
      giveUp(intendedNs, write);
    }
    return false;
  }

  private void giveUp(long intendedNs, Write write) {
    seat.tally()
        .failed(
            intendedNs,
            new VarveException(ErrorCode.TIMEOUT, write + " was never sent"),
            Measure.COMMIT);
  }

  private void readElsewhere(Write write, long t, Stage stage) {
    Dice dice = new Dice(t);
    double each =
        Reads.OWN_WRITE_SHARE
            * stage.readsPerSecond()
            * plan.readShare(seat.clock().nowNs())
            / stage.writesPerSecond();
    neighbours.ask((int) (each + dice.fraction()), write, t, dice);
  }
}
