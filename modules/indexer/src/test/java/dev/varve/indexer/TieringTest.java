package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TieringTest {
  private static final long BUSY = Tiering.BUSY;
  private static final Tiering SMALL = new Tiering(3, 10, 1000);

  private static String due(long... sizes) {
    return SMALL.due(sizes).stream()
        .map(m -> m.from() + "-" + m.to())
        .collect(Collectors.joining(" "));
  }

  @Test
  void theOldestOfAFullTierAreMerged() {
    assertThat(due(100, 12, 12, 1, 1)).isEmpty();
    assertThat(due(100, 12, 12, 12, 12, 1, 1, 1)).isEqualTo("1-4 5-8");
  }

  @Test
  void stragglersJoinALargerSuccessor() {
    assertThat(due(1, 1, 100)).isEqualTo("0-3");
  }

  @Test
  void finalAndBusyPiecesAreLeftAlone() {
    assertThat(due(1000, 1500, 1000, 1, BUSY, 1, 1)).isEmpty();
    assertThat(due(5, 100, 1000, 900, 900)).isEqualTo("0-2 3-5");
  }

  @Test
  void unevenFlushesLeaveFewRunsAndNoneTooLarge() {
    Tiering policy = IndexerConfig.defaults().runTiers();
    for (int seed = 0; seed < 5; seed++) {
      Random random = new Random(seed);
      TieringModel model = new TieringModel(policy);
      model.grow(5_000_000_000L, () -> (long) Math.pow(4e6, random.nextDouble()));
      assertThat(model.mostOpen()).isLessThanOrEqualTo(25);
      assertThat(model.largest()).isLessThan(2 * policy.finalSize());
      assertThat(model.writes()).isLessThan(7);
    }
  }
}
