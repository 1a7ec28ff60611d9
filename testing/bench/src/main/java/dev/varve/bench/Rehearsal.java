package dev.varve.bench;

import dev.varve.oracle.Dice;

/**
 * Gets the code that makes up reads and transactions compiled early in the warm-up. Left alone, it
 * would be compiled minutes later, in every driver at about the same moment. It draws from all over
 * the plan, since a branch that is first taken later has its method compiled again.
 *
 * <p>Nothing is sent, and the peer is not called, so its code is as cold as an application's.
 */
final class Rehearsal {
  /** After a shorter warm-up, the compilers would still be at work on this. */
  private static final int LEAST_WARMUP_SECONDS = 30;

  /** The compiler drops a method that has not run for 50 ms, so the work is spread out. */
  private static final int ROUNDS = 1000;

  private static final long REST_NS = Plan.SECOND_NS / 100;

  /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
  private static final int WRITES_A_ROUND = 20;

  /** Only one read in 27 asks for a party's claims. */
  private static final int READS_A_ROUND = 200;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the work.
  private volatile Object made = "";

  private final Seat seat;
  private final Plan plan;
  private final Draws draws;
  private final long ticks;
  private final Dice dice = new Dice();

  Rehearsal(Seat seat) {
    this.seat = seat;
    plan = seat.plan();
    draws = new Draws(plan, seat.load(), seat.index());
    ticks = plan.tickBeyond(plan.endNs()) - plan.firstTick();
  }

  /** Returns by the middle of the warm-up. */
  void run() {
    if (plan.warmupSeconds() < LEAST_WARMUP_SECONDS) {
      return;
    }
    for (int round = 0; round < ROUNDS && hasTime(); round++) {
      round();
      seat.clock().sleepUntil(seat.clock().nowNs() + REST_NS);
    }
    // The end of a stage is rare, so it takes the whole plan to meet it, and again to compile it.
    for (int pass = 0; pass < 2 && seat.index() >= plan.writers(); pass++) {
      Arrivals arrivals = draws.arrivals();
      for (long ns = 0; ns != Long.MAX_VALUE && hasTime(); ) {
        ns = arrivals.getAsLong();
      }
    }
  }

  void round() {
    for (int i = 0; i < READS_A_ROUND && seat.index() >= plan.writers(); i++) {
      made = draws.at(dice.below(plan.endNs()), seat.load().past().tOf(anyTick()));
    }
    for (int i = 0; i < WRITES_A_ROUND && seat.index() < plan.owners(); i++) {
      made = seat.load().stories().transaction(seat.load().schedule().at(anyTick()));
      made = plan.stageAt(plan.nsOf((double) dice.below(ticks)));
    }
  }

  private long anyTick() {
    return plan.firstTick() + dice.below(ticks);
  }

  private boolean hasTime() {
    return seat.clock().nowNs() < seat.clock().atMost(plan.nsAt(0) / 2);
  }
}
