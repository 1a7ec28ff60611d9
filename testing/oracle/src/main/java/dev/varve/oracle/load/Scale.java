package dev.varve.oracle.load;

/**
 * All that decides a store's contents.
 *
 * @param openClaims how many claims are open at a time, which is the number of Zipf ranks
 * @param pastTicks how many writes were imported before the first run
 * @param decadeTicks how many make up ten years. That is more if the import was cut short
 */
public record Scale(long seed, int openClaims, long pastTicks, long decadeTicks) {
  public static final int MEAN_FACTS_PER_WRITE = 22;

  public Scale {
    if (openClaims < 4 || openClaims > Claim.RANK_LIMIT || pastTicks < 10L * openClaims) {
      throw new IllegalArgumentException(
          "a store needs 4 to %d open claims and 220 facts for each, not %d claims and %d facts"
              .formatted(Claim.RANK_LIMIT, openClaims, pastTicks * MEAN_FACTS_PER_WRITE));
    }
  }

  public Scale(long seed, int openClaims, long pastTicks) {
    this(seed, openClaims, pastTicks, pastTicks);
  }

  /** Returns the store that has only the first writes of this one's past. */
  public Scale cutAt(long ticks) {
    return new Scale(seed, openClaims, ticks, decadeTicks);
  }

  /**
   * Scales the full load, which has an open claim for every 10,000 facts. A small store gets up to
   * five times that share: the writes to one claim go one after another, and would otherwise queue.
   */
  public static Scale ofFacts(long seed, long facts) {
    long open = Math.max(facts / 10_000, Math.min(facts / 2_000, 20_000));
    return new Scale(seed, Math.toIntExact(open), facts / MEAN_FACTS_PER_WRITE);
  }
}
