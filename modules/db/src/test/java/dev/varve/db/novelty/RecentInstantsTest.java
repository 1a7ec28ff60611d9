package dev.varve.db.novelty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentInstantsTest {
  private final RecentInstants instants = new RecentInstants();

  @Test
  void itAnswersForTheLastMillionAndCutsAtTheBasis() {
    append(1, 1_200_000);
    assertThat(instants.tAt(11_000_005, 1_200_000)).isEqualTo(1_100_000);
    assertThat(instants.tAt(2_000_000, 1_200_000)).isEqualTo(200_000);
    assertThat(instants.tAt(11_000_005, 300_000)).isEqualTo(300_000);
    assertThat(instants.tAt(1_000_000, 1_200_000)).isEqualTo(-1);
    assertThat(instants.tAt(11_000_005, 5)).isEqualTo(-1);
  }

  @Test
  void itSaysNothingAcrossAJump() {
    append(1, 10);
    assertThat(instants.tAt(500, 90)).isEqualTo(-1);
    append(91, 100);
    assertThat(instants.tAt(500, 100)).isEqualTo(-1);
    assertThat(instants.tAt(915, 100)).isEqualTo(91);
  }

  private void append(long firstT, long lastT) {
    for (long t = firstT; t <= lastT; t++) {
      instants.append(t, 10 * t);
    }
  }
}
