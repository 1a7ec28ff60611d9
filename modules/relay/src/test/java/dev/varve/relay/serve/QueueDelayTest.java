package dev.varve.relay.serve;

import static dev.varve.feed.Timed.Priority.CLAIM;
import static dev.varve.feed.Timed.Priority.LIST;
import static dev.varve.feed.Timed.Priority.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.Timed.Priority;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QueueDelayTest {
  private static final long MS = 1_000_000;

  private final QueueDelay queue = new QueueDelay(0);
  private long nowNs;

  @Test
  void aStandingQueueShedsScansThenListsThenClaims() {
    assertThat(shed(900, 30)).isEmpty();
    assertThat(shed(500, 30)).containsOnly(SCAN);
    assertThat(shed(500, 300)).containsOnly(SCAN, LIST);
    assertThat(shed(500, 1100)).containsOnly(SCAN, LIST, CLAIM);
    assertThat(queue.lastingNs(nowNs)).isGreaterThanOrEqualTo(30 * MS);
    assertThat(shed(10, 1)).isEmpty();
    assertThat(shed(900, 1100)).isEmpty();
  }

  @Test
  void theCallsThatWaitedOutAPauseAreServedAndMakeNoLoad() {
    assertThat(shed(3000, 1)).isEmpty();
    nowNs += 3000 * MS;
    assertThat(shed(200, 3000)).isEmpty();
    assertThat(shed(1000, 1)).isEmpty();
    assertThat(queue.lastingNs(nowNs)).isLessThanOrEqualTo(MS);
  }

  @Test
  void callersThatAreSlowToSendMakeNoLoad() {
    for (int ms = 0; ms < 3500; ms++) {
      nowNs += MS;
      assertThat(queue.admits(SCAN, ms % 10 < 3 ? 60 * MS : 0, nowNs)).isTrue();
    }
    assertThat(queue.lastingNs(nowNs)).isZero();
  }

  @Test
  void aRelayThatStallsForAThirdOfTheTimeHasALoad() {
    for (int call = 0; call < 17_500; call++) {
      nowNs += MS / 5;
      long waitedNs = Math.max(0, 33 * MS - nowNs % (100 * MS));
      assertThat(queue.admits(SCAN, waitedNs, nowNs + waitedNs)).isTrue();
    }
    assertThat(queue.lastingNs(nowNs)).isBetween(4 * MS, 7 * MS);
  }

  /** Returns the kinds that are shed in a stretch of calls that have all waited so long. */
  private Set<Priority> shed(int lastingMs, int waitedMs) {
    Set<Priority> shed = EnumSet.noneOf(Priority.class);
    for (int ms = 0; ms < lastingMs; ms++) {
      nowNs += MS;
      for (Priority priority : Priority.values()) {
        if (!queue.admits(priority, waitedMs * MS, nowNs)) {
          shed.add(priority);
        }
      }
    }
    return shed;
  }
}
