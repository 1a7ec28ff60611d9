package dev.varve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentPeakTest {
  @Test
  void aPeakLastsToTheEndOfTheNextSecond() {
    RecentPeak peak = new RecentPeak();
    peak.note(5_100_000_000L, 40);
    peak.note(6_100_000_000L, 7);
    assertThat(peak.value(6_900_000_000L)).isEqualTo(40);
    assertThat(peak.value(7_000_000_000L)).isEqualTo(7);
    peak.note(7_100_000_000L, 9);
    assertThat(peak.value(9_000_000_000L)).isZero();
  }
}
