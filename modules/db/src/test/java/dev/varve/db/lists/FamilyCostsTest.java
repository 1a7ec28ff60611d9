package dev.varve.db.lists;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FamilyCostsTest {
  private final FamilyCosts costs = new FamilyCosts(8);

  @Test
  void twoFamiliesOfOnePlaceBothKeepTheirCosts() {
    for (int i = 0; i < 50; i++) {
      costs.charge(3, 1);
      costs.charge(11, 16);
    }
    assertThat(costs.of(3)).isEqualTo(50);
    assertThat(costs.of(11)).isEqualTo(FamilyCosts.MOST);
  }

  @Test
  void aThirdTakesTheCheaperOnesCounterOrAFreeOne() {
    costs.charge(3, 5);
    costs.charge(11, 2);
    costs.charge(19, 1);
    assertThat(new int[] {costs.of(3), costs.of(11), costs.of(19)}).containsExactly(5, 0, 1);
    costs.forget(3);
    costs.charge(11, 4);
    assertThat(new int[] {costs.of(3), costs.of(11), costs.of(19)}).containsExactly(0, 4, 1);
  }
}
