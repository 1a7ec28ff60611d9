package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.util.Arrays;

/**
 * An endless, repeating row of drawn claim sizes. Each rank starts at a card of its own, and
 * running totals say in constant time how many writes any number of cards take.
 */
final class Deck {
  static final int CARDS = 1 << 16;
  static final int MAX_STEPS = 4000;
  private static final double MEDIAN_FACTS = 300;

  /** Puts a log-normal's 99th percentile at 4,000. */
  private static final double SIGMA = StrictMath.log(4000 / MEDIAN_FACTS) / 2.3263;

  private static final int STEPS_PER_AMENDMENT = 19;

  private final int[] steps = new int[CARDS + 1];
  private final int[] amendments = new int[CARDS + 1];

  Deck(long seed) {
    Dice dice = new Dice(seed, CARDS);
    for (int card = 0; card < CARDS; card++) {
      double facts = MEDIAN_FACTS * StrictMath.exp(SIGMA * dice.gaussian());
      steps[card + 1] =
          steps[card] + Math.clamp(Math.round(facts / Scale.MEAN_FACTS_PER_WRITE), 2, MAX_STEPS);
    }
    Arrays.setAll(amendments, card -> (int) (card * meanSteps() / STEPS_PER_AMENDMENT));
  }

  double meanSteps() {
    return steps[CARDS] / (double) CARDS;
  }

  /** Counts the writes that open, work on and close a row of claims. */
  long steps(long firstCard, long cards) {
    return total(steps, firstCard + cards) - total(steps, firstCard);
  }

  /** Counts the writes that touch a row of claims long after they closed. */
  long amendments(long firstCard, long cards) {
    return total(amendments, firstCard + cards) - total(amendments, firstCard);
  }

  private static long total(int[] running, long cards) {
    return cards / CARDS * running[CARDS] + running[(int) (cards % CARDS)];
  }
}
