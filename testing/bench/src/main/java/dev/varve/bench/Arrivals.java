package dev.varve.bench;

import dev.varve.oracle.Dice;
import java.util.function.LongSupplier;

/** The times of one driver's reads: a Poisson stream at each stage's rate. Not thread-safe. */
final class Arrivals implements LongSupplier {
  private final Plan plan;
  private final double routedShare;
  private final Dice dice;
  private int stage;
  private double atNs;

  /** Takes the share of all reads that this driver gets when they are routed by claim. */
  Arrivals(Plan plan, int driver, double routedShare) {
    this.plan = plan;
    this.routedShare = routedShare;
    dice = new Dice(plan.scale().seed(), plan.startMicros(), driver);
  }

  /** Leaves out the reads of own writes. Thread-safe. */
  double perSecond(Stage during) {
    return during.readsPerSecond()
        * (1 - Reads.OWN_WRITE_SHARE)
        * (during.routed() ? routedShare : 1.0 / plan.readers());
  }

  /** Returns the next time, or {@link Long#MAX_VALUE} once there is none. */
  @Override
  public long getAsLong() {
    while (stage < plan.stages().size()) {
      atNs += dice.exponential() * Plan.SECOND_NS / perSecond(plan.stages().get(stage));
      if (!(atNs < (double) plan.endNs(stage))) {
        atNs = (double) plan.endNs(stage++);
      } else if (dice.fraction() < plan.readShare((long) atNs)) {
        return (long) atNs;
      }
    }
    return Long.MAX_VALUE;
  }
}
