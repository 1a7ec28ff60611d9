package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.util.function.LongPredicate;

/**
 * Which write each tick is, and the reverse, both in logarithmic time. Thread-safe.
 *
 * <p>A rank spends its {@link Turns} on one claim until that closes, then on amending the claim
 * that held the rank about two years before, then on a new claim.
 */
public final class Schedule {
  private static final double WRITE_SKEW = 0.6;

  /** How long a claim is closed before it is amended, as a share of the ten years. */
  private static final double AMENDMENT_DELAY = 0.2;

  private final Scale scale;
  private final Turns turns;
  private final Deck deck;

  Schedule(Scale scale) {
    this.scale = scale;
    turns = new Turns(scale.openClaims(), WRITE_SKEW);
    deck = new Deck(scale.seed());
  }

  public Write at(long tick) {
    int rank = turns.rankAt(tick);
    long turn = turns.count(rank, tick);
    Line line = new Line(rank);
    int generation = line.generationAt(turn);
    int step = (int) (turn - line.opening(generation));
    if (step < line.steps(generation)) {
      return new Write(new Claim(rank, generation), step + 1);
    }
    int amended = generation - line.lag;
    return new Write(
        new Claim(rank, amended), line.steps(amended) + step - line.steps(generation) + 1);
  }

  /** Returns the rank that a tick writes to, more cheaply than {@link #at}. */
  public int rankAt(long tick) {
    return turns.rankAt(tick);
  }

  /**
   * Returns a test for the ticks whose rank leaves a remainder, far cheaper than {@link #rankAt}.
   */
  public LongPredicate ticksOf(int part, int parts) {
    Zipf.Slice slice = slice(part, parts);
    return tick -> slice.owns(Turns.pointAt(tick));
  }

  Zipf.Slice slice(int part, int parts) {
    return turns.slice(part, parts);
  }

  public long tickOf(Write write) {
    Line line = new Line(write.claim().rank());
    int generation = write.claim().generation();
    int late = write.version() - line.steps(generation);
    long turn =
        late > 0 ? line.amending(generation) + late : line.opening(generation) + write.version();
    return turns.tickOf(write.claim().rank(), turn - 1);
  }

  /** Returns a claim's version after the first ticks, which is 0 before it opens. */
  public int version(Claim claim, long ticks) {
    Line line = new Line(claim.rank());
    int generation = claim.generation();
    long taken = turns.count(claim.rank(), ticks);
    return Math.clamp(taken - line.opening(generation), 0, line.steps(generation))
        + Math.clamp(taken - line.amending(generation), 0, line.amendments(generation));
  }

  /** Returns the version at which a claim closes. */
  public int closingVersion(Claim claim) {
    return new Line(claim.rank()).steps(claim.generation());
  }

  /** Returns the last version that a claim will ever have. */
  public int lastVersion(Claim claim) {
    Line line = new Line(claim.rank());
    return line.steps(claim.generation()) + line.amendments(claim.generation());
  }

  /** Counts the claims that a rank has opened in the first ticks. */
  public int opened(int rank, long ticks) {
    long taken = turns.count(rank, ticks);
    return taken == 0 ? 0 : new Line(rank).generationAt(taken - 1) + 1;
  }

  /** Tells whether a claim opens in the first ticks. Only a close call needs a count. */
  boolean hasOpened(Claim claim, long ticks) {
    long opening = new Line(claim.rank()).opening(claim.generation());
    double margin = ticks * turns.share(claim.rank()) - (double) opening;
    return Math.abs(margin) > Turns.MOST_STRAY
        ? margin > 0
        : opening < turns.count(claim.rank(), ticks);
  }

  /** Returns roughly when a claim opens, more cheaply than {@link #tickOf}. */
  long roughOpeningTick(Claim claim) {
    return (long) (new Line(claim.rank()).opening(claim.generation()) / turns.share(claim.rank()));
  }

  /** Returns a cheap upper bound on {@link #opened}, for this rank and every colder one. */
  int openedAtMost(int rank, long ticks) {
    return (int) (ticks * turns.share(rank) * 1.01 / 2) + Turns.MOST_STRAY;
  }

  /** One rank's turns, in order. */
  private final class Line {
    private final long firstCard;

    /** How many generations pass before a claim is amended. */
    private final int lag;

    Line(int rank) {
      firstCard = new Dice(scale.seed(), rank).below(Deck.CARDS);
      double waitingTurns = AMENDMENT_DELAY * scale.decadeTicks() * turns.share(rank);
      lag = (int) Math.ceil(waitingTurns / deck.meanSteps());
    }

    int steps(int generation) {
      return (int) deck.steps(firstCard + generation, 1);
    }

    int amendments(int generation) {
      return (int) deck.amendments(firstCard + generation, 1);
    }

    long opening(int generation) {
      return deck.steps(firstCard, generation)
          + deck.amendments(firstCard, Math.max(0, generation - lag));
    }

    long amending(int generation) {
      return opening(generation + lag) + steps(generation + lag);
    }

    int generationAt(long turn) {
      int low = 0;
      int high = (int) (turn / 2);
      while (low < high) {
        int middle = (low + high + 1) >>> 1;
        if (opening(middle) <= turn) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }
  }
}
