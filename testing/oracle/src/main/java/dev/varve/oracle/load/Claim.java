package dev.varve.oracle.load;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A claim's identity.
 *
 * @param rank its place in the Zipf order while it is open, from 0
 * @param generation how many claims held that rank before it
 */
public record Claim(int rank, int generation) {
  static final int RANK_LIMIT = 1 << 24;

  /** Scatters ranks, so that hot claims do not share index blocks. */
  private static final int SCATTER = 0x9E3779;

  private static final int GATHER =
      BigInteger.valueOf(SCATTER).modInverse(BigInteger.valueOf(RANK_LIMIT)).intValue();

  /** Reads a {@link #number}. */
  public static Claim parse(String number) {
    int dash = number.indexOf('-');
    return new Claim(
        (Integer.parseInt(number, 1, dash, 10) * GATHER) & (RANK_LIMIT - 1),
        Integer.parseInt(number, dash + 1, number.length(), 10));
  }

  /** Returns the value of {@code claim/number}. */
  public String number() {
    return "C" + scattered(rank) + "-" + generation;
  }

  /** Sorts ranks as the numbers of their claims sort as text. */
  public static IntStream inOrder(IntStream ranks) {
    return ranks
        .mapToLong(rank -> {
          long padded = scattered(rank);
          int digits = 8;
          for (; digits > 1 && padded < 10_000_000; digits--) {
            padded *= 10;
          }
          return (padded * 10 + digits) * RANK_LIMIT + rank;
        })
        .sorted()
        .mapToInt(key -> (int) (key % RANK_LIMIT));
  }

  private static int scattered(int rank) {
    return (rank * SCATTER) & (RANK_LIMIT - 1);
  }

  public List<Object> lookupRef() {
    return List.of(ClaimsSchema.NUMBER, number());
  }

  @Override
  public String toString() {
    return number();
  }
}
