package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.util.function.IntSupplier;

/** Chooses the claims that are read, and the moments. Thread-safe. */
public final class Readers {
  private static final double READ_SKEW = 0.99;
  private static final int UNIFORM_PERCENT = 5;

  private final Schedule schedule;
  private final Zipf zipf;
  private final boolean uniformClosed;

  Readers(Scale scale, Schedule schedule) {
    this(schedule, new Zipf(scale.openClaims(), READ_SKEW), false);
  }

  private Readers(Schedule schedule, Zipf zipf, boolean uniformClosed) {
    this.schedule = schedule;
    this.zipf = zipf;
    this.uniformClosed = uniformClosed;
  }

  /**
   * Returns readers that draw their uniform share from closed claims alone, of which there must be
   * one. Nearly all claims are closed at the full size, but not in a small store.
   */
  public Readers uniformClosed() {
    return new Readers(schedule, zipf, true);
  }

  /** Picks a claim that was opened in the first ticks, of which there must be at least one. */
  public Claim claim(Dice dice, long ticks) {
    boolean uniform = dice.percent(UNIFORM_PERCENT);
    // A rank's share of all claims is its share of the writes.
    return claim(
        dice,
        ticks,
        uniform,
        () -> uniform ? schedule.rankAt(dice.below(ticks)) : zipf.rankAt(dice.index(Zipf.POINTS)));
  }

  /** Returns the reads of the ranks that leave a remainder. */
  public Route route(int part, int parts) {
    return new Route(zipf.slice(part, parts), schedule.slice(part, parts));
  }

  /** What one peer is asked when reads are routed by claim. */
  public final class Route {
    private final Zipf.Slice open;
    private final Zipf.Slice all;

    private Route(Zipf.Slice open, Zipf.Slice all) {
      this.open = open;
      this.all = all;
    }

    /** Returns its share of all reads. */
    public double share() {
      return (open.share() * (100 - UNIFORM_PERCENT) + all.share() * UNIFORM_PERCENT) / 100;
    }

    /** Picks as {@link Readers#claim} does, given that the claim is one of this route's. */
    public Claim claim(Dice dice, long ticks) {
      boolean uniform = dice.percent(UNIFORM_PERCENT * all.share() / share());
      return Readers.this.claim(dice, ticks, uniform, () -> (uniform ? all : open).draw(dice));
    }
  }

  private Claim claim(Dice dice, long ticks, boolean uniform, IntSupplier ranks) {
    while (true) {
      int rank = ranks.getAsInt();
      int opened = schedule.opened(rank, ticks);
      if (opened > 0) {
        Claim claim = new Claim(rank, uniform ? dice.index(opened) : opened - 1);
        if (!(uniform && uniformClosed)
            || schedule.version(claim, ticks) >= schedule.closingVersion(claim)) {
          return claim;
        }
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
