package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapBudgetTest {
  private final HeapBudget budget = new HeapBudget(12_800);
  private final HeapBudget.Account peer = budget.open();
  private final HeapBudget.Account writer = budget.open();
  private final long[] sizes = new long[2];

  HeapBudgetTest() {
    peer.cache("histories", 1600, bytes -> sizes[0] = bytes);
    writer.cache("blocks", 4800, bytes -> sizes[1] = bytes);
  }

  @Test
  void everyCacheOfAProcessGivesWayToWhatIsHeldAndGrowsBack() {
    peer.hold("novelty", 3200);
    assertThat(sizes).containsExactly(1600, 4800);
    writer.hold("novelty", 3200);
    assertThat(sizes).containsExactly(800, 2400);
    writer.hold("novelty", 0);
    assertThat(sizes).containsExactly(1600, 4800);
  }

  @Test
  void aCallIsRefusedOnlyWhenCachesCannotMakeRoom() {
    peer.hold("novelty", 9000);
    assertThat(peer.tryHold("reads", 600)).isTrue();
    assertThat(sizes).containsExactly(50, 150);
    assertThat(peer.tryHold("reads", 601)).isFalse();
    peer.hold("novelty", 20_000);
    assertThat(peer.tryHold("reads", 10)).isTrue();
  }

  @Test
  void aNodeThatHasClosedCountsNoMore() {
    writer.hold("novelty", 9000);
    writer.close();
    writer.hold("novelty", 10_000);
    assertThat(sizes[0]).isEqualTo(1600);
    assertThat(peer.tryHold("reads", 9600)).isTrue();
  }
}
