package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.tx.protocol.KeyGraph;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyGraphTest {
  private final KeyGraph graph = new KeyGraph();

  @Test
  void aRequestStillWaitsForTheKeysOutsideItsRing() {
    graph.put("b", List.of("a", "first"));
    graph.put("x", List.of("y"));
    graph.put("y", List.of("x"));
    assertThat(graph.outsideRings("a", List.of("first", "b", "x"))).containsExactly("first", "x");
    graph.put("b", List.of());
    assertThat(graph.outsideRings("a", List.of("b"))).containsExactly("b");
  }

  @Test
  void aRingIsSeenUpToTheLimitAndPastThatItIsTakenForAChain() {
    for (int i = 1; i <= 120_000; i++) {
      graph.put("k" + i, List.of("k" + (i - 1)));
      if (i == 100_000) {
        assertThat(graph.outsideRings("k0", List.of("k100000"))).isEmpty();
      }
    }
    assertThat(graph.outsideRings("k0", List.of("k120000"))).containsExactly("k120000");
  }
}
