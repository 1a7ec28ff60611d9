package dev.varve.query.budget;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Pauses;
import org.junit.jupiter.api.Test;

class PauseDebtTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final PauseDebt debt = new PauseDebt(0);

  @Test
  void longPausesCallForARestUntilTimeHasPaidForThem() {
    debt.add(Pauses.NONE, new Pauses(2, 62), false, 0);

    assertThat(debt.callsForRest(1, false, 0)).isTrue();
    assertThat(debt.callsForRest(2, false, SECOND_NS * 19 / 10)).isTrue();
    assertThat(debt.callsForRest(3, false, SECOND_NS * 21 / 10)).isFalse();
  }

  @Test
  void nothingRestsOnceOtherReadsHaveStopped() {
    debt.add(Pauses.NONE, new Pauses(1, 1000), false, 0);

    assertThat(debt.callsForRest(1, false, 0)).isTrue();
    assertThat(debt.callsForRest(1, false, SECOND_NS)).isFalse();
  }

  @Test
  void shortPausesAreFreeAndOneThatTwoQueriesSawCountsOnce() {
    debt.add(Pauses.NONE, new Pauses(500, 500), false, 0);
    debt.add(new Pauses(500, 500), new Pauses(501, 540), false, 0);
    debt.add(new Pauses(500, 500), new Pauses(501, 540), false, 0);

    assertThat(debt.callsForRest(1, false, 0)).isFalse();
  }

  @Test
  void aReportRestsTwiceAsLongForItsPausesAndOtherQueriesDoNot() {
    debt.add(Pauses.NONE, new Pauses(2, 62), true, 0);

    assertThat(debt.callsForRest(1, false, SECOND_NS * 19 / 10)).isTrue();
    assertThat(debt.callsForRest(2, false, SECOND_NS * 21 / 10)).isFalse();
    assertThat(debt.callsForRest(3, true, SECOND_NS * 39 / 10)).isTrue();
    assertThat(debt.callsForRest(4, true, SECOND_NS * 41 / 10)).isFalse();
  }

  @Test
  void aReportRestsNoLongerThanOtherQueriesForTheirPauses() {
    debt.add(Pauses.NONE, new Pauses(2, 62), false, 0);

    assertThat(debt.callsForRest(1, true, SECOND_NS * 19 / 10)).isTrue();
    assertThat(debt.callsForRest(2, true, SECOND_NS * 21 / 10)).isFalse();
  }
}
