package dev.varve.bench.replay;

import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;

/**
 * The size of a recording. A flush takes {@value #FLUSH_SECONDS} seconds of transactions.
 *
 * @param joiningFlush peers can start after this flush, and nothing older is kept
 */
public record Shape(int openClaims, int txsPerSecond, int joiningFlush, int lastFlush) {
  public static final int FLUSH_SECONDS = 3;
  private static final int FULL_OPEN_CLAIMS = 500_000;
  private static final int FULL_TXS_PER_SECOND = 3000;
  private static final int FULL_READS_PER_SECOND = 160;

  /** Returns the standard load with its claims, rates and caches all divided by one number. */
  public static Shape scaled(int divisor, int joiningFlush, int lastFlush) {
    return new Shape(
        FULL_OPEN_CLAIMS / divisor, FULL_TXS_PER_SECOND / divisor, joiningFlush, lastFlush);
  }

  /** Has one tick more than is played, so that every answer can be checked by calculation. */
  public StandardLoad load() {
    return StandardLoad.of(new Scale(1, openClaims, tAt(lastFlush * FLUSH_SECONDS) + 1));
  }

  public long tAt(int second) {
    return (long) second * txsPerSecond;
  }

  /** Returns how often one peer reads for each transaction that it follows. */
  double readsPerTransaction() {
    return (double) FULL_READS_PER_SECOND / FULL_TXS_PER_SECOND;
  }

  /** Scales memory to the open claims. */
  public long share(long fullBytes) {
    return fullBytes * openClaims / FULL_OPEN_CLAIMS;
  }
}
