package dev.varve.index.run.format;

import dev.varve.model.Attribute;

/**
 * What a run holds of one attribute.
 *
 * @param inAvet whether this run's AVET has its datoms
 * @param filterWords the size of its {@link ValueFilter}, or 0 if it has none
 * @param pointers how many of its values are {@link LongValues long}
 * @param retired how many of its datoms lie in the retired section, for each order
 * @param distinct about how many different values it has
 * @param common pairs: the {@link #token} of a frequent value, then about how many datoms have it
 */
public record AttributeStats(
    int a,
    boolean ref,
    boolean inAvet,
    int filterWords,
    long datoms,
    long pointers,
    long[] retired,
    long distinct,
    long[] common) {
  /** Assertions and retractions are counted apart, since their difference is what still holds. */
  public static long token(long valueHash, boolean added) {
    return DatomRows.time(valueHash >>> 33, added);
  }

  public boolean lacksIndexOf(Attribute attribute) {
    return attribute.isUnique() ? filterWords == 0 : attribute.indexed() && !inAvet;
  }

  public boolean isIn(Order order) {
    return order == Order.AVET ? inAvet : order != Order.VAET || ref;
  }

  /** Returns about how many datoms have a frequent value, or 0 if it is not one. */
  public long frequency(long valueHash, boolean added) {
    for (int i = 0; i < common.length; i += 2) {
      if (common[i] == token(valueHash, added)) {
        return common[i + 1];
      }
    }
    return 0;
  }

  /** Returns the mean number of datoms for a value that is not frequent. */
  public double usualFrequency() {
    long rest = datoms;
    for (int i = 1; i < common.length; i += 2) {
      rest -= common[i];
    }
    return rest / (double) Math.max(1, distinct - common.length / 2);
  }
}
