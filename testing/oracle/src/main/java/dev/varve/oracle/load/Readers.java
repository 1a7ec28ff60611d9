package dev.varve.oracle.load;

import dev.varve.oracle.Dice;

/** Chooses the claims that are read, and the moments. Thread-safe. */
public final class Readers {
  private static final double READ_SKEW = 0.99;
  private static final int UNIFORM_PERCENT = 5;

  private final Schedule schedule;
  private final Zipf zipf;

  Readers(Scale scale, Schedule schedule) {
    this.schedule = schedule;
    zipf = new Zipf(scale.openClaims(), READ_SKEW);
  }

  /** Picks a claim that was opened in the first ticks, of which there must be at least one. */
  public Claim claim(Dice dice, long ticks) {
    boolean uniform = dice.percent(UNIFORM_PERCENT);
    while (true) {
      // A rank's share of all claims is its share of the writes.
      int rank =
          uniform ? schedule.rankAt(dice.below(ticks)) : zipf.rankAt(dice.index(Zipf.POINTS));
      int opened = schedule.opened(rank, ticks);
      if (opened > 0) {
        return new Claim(rank, uniform ? dice.index(opened) : opened - 1);
      }
    }
  }

  /** Picks a tick from a claim's opening to its closing, or to the last of the first ticks. */
  public long tickInLife(Dice dice, Claim claim, long ticks) {
    long first = schedule.tickOf(new Write(claim, 1));
    Write closing = new Write(claim, schedule.closingVersion(claim));
    boolean open = schedule.version(claim, ticks) < closing.version();
    return first + dice.below((open ? ticks : schedule.tickOf(closing) + 1) - first);
  }
}
