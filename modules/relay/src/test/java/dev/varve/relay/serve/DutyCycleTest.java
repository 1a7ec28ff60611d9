package dev.varve.relay.serve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DutyCycleTest {
  private static final long MS = 1_000_000;

  private final DutyCycle quarter = new DutyCycle(0.25, 0);
  private long nowNs;

  @Test
  void heavyWorkGetsItsShareAndLightWorkAllThatItAsks() {
    assertThat(done(1000, 5)).isEqualTo(1000);
    assertThat(done(40_000, 1)).isBetween(10_000, 10_300);
    assertThat(done(1000, 5)).isGreaterThan(998);
  }

  @Test
  void onePauseShutsNothingOut() {
    quarter.worked(0, 5000 * MS);
    assertThat(quarter.hasRoom(5000 * MS)).isTrue();
  }

  /** Offers tasks of a millisecond each. */
  private int done(int tasks, int apartMs) {
    int done = 0;
    for (int i = 0; i < tasks; i++, nowNs += apartMs * MS) {
      if (quarter.hasRoom(nowNs)) {
        quarter.worked(nowNs, nowNs + MS);
        done++;
      }
    }
    return done;
  }
}
