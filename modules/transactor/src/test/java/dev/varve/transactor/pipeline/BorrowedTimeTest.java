package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BorrowedTimeTest {
  private long nowNs = Long.MAX_VALUE - 1_000_000;
  private final BorrowedTime time = new BorrowedTime(() -> nowNs);

  /** Offers tasks of one length, with a gap after each, and counts those that ran. */
  private int offer(int count, long takesMicros, long gapMicros) {
    int ran = 0;
    for (int i = 0; i < count; i++) {
      boolean done =
          time.run(() -> {
            nowNs += takesMicros * 1000;
            return true;
          });
      ran += done ? 1 : 0;
      nowNs += gapMicros * 1000;
    }
    return ran;
  }

  @Test
  void quickRequestsAndTheirBurstsAllRun() {
    assertThat(offer(3000, 100, 233)).isEqualTo(3000);
    assertThat(offer(40, 100, 0)).isEqualTo(40);
  }

  @Test
  void mostOfABacklogOfSlowRequestsIsHandedOn() {
    assertThat(offer(1000, 2000, 200)).isBetween(95, 105);
  }

  @Test
  void aLongRestBuysNoLongerBurst() {
    offer(1, 100, 60_000_000);
    assertThat(offer(1000, 1000, 0)).isLessThan(10);
  }

  @Test
  void aStopIsRepaidInAsLongAgain() {
    offer(1, 300_000, 0);
    assertThat(offer(29, 100, 10_000)).isZero();
    offer(1, 100, 10_000);
    assertThat(offer(100, 100, 233)).isEqualTo(100);
  }
}
