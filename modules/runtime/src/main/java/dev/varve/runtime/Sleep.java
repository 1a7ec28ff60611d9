package dev.varve.runtime;

import java.util.function.LongSupplier;

/**
 * Tells how long the machine may have been suspended since this was made. The monotonic clock
 * stands still meanwhile, so a call that is dated by it alone seems younger than it is. A step of
 * the wall clock looks the same.
 */
public final class Sleep {
  /** Two clocks differ by less than this when neither has stopped. */
  private static final long NOISE_NS = 100_000_000;

  private final LongSupplier leadNs;
  private final long firstLeadNs;

  public Sleep(LongSupplier nowNs, LongSupplier wallMicros) {
    leadNs = () -> wallMicros.getAsLong() * 1000 - nowNs.getAsLong();
    firstLeadNs = leadNs.getAsLong();
  }

  public long ns() {
    long gainedNs = leadNs.getAsLong() - firstLeadNs;
    return gainedNs < NOISE_NS ? 0 : gainedNs + NOISE_NS;
  }
}
