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
  void anImportMergesNoMoreRunsAtOnceThanTheHeapHasRoomFor() {
    long[] sizes = new long[64];

    assertThat(IndexerConfig.forHeap(512 << 20).runTiers().dueInImport(sizes, true))
        .extracting(merge -> merge.to() - merge.from())
        .containsExactly(10, 10, 10, 10, 10, 10, 4);
    assertThat(IndexerConfig.forHeap(3L << 30).runTiers().dueInImport(sizes, true)).hasSize(1);
  }

  @Test
  void stragglersJoinALargerSuccessor() {
    assertThat(due(1, 1, 100)).isEqualTo("0-3");
  }

  @Test
  void largeAndBusyPiecesAreLeftAlone() {
    assertThat(due(1000, 1500, 1000, 1, BUSY, 1, 1)).isEmpty();
    assertThat(due(5, 100, 1000, 900, 900)).isEqualTo("0-2 3-5");
  }

  @Test
  void largeRunsAreMergedAmongThemselves() {
    assertThat(SMALL.dueAmongLarge(new long[] {9000, 1000, 5, 1500, 1000, 900, 900}))
        .containsExactly(new Tiering.Merge(1, 4, 0));
    assertThat(SMALL.dueAmongLarge(new long[] {27_000, 27_000, 27_000, 1000, BUSY, 1000, 1000}))
        .isEmpty();
  }

  @Test
  void tenTimesTheFactsAddOnlyAFewRuns() {
    TieringModel model = new TieringModel(IndexerConfig.defaults().runTiers()).mergingLarge();
    Random random = new Random(1);
    model.grow(5_000_000_000L, () -> random.nextLong(100_000, 2_000_000));
    long atFive = model.mostRuns();
    model.grow(50_000_000_000L, () -> random.nextLong(100_000, 2_000_000));
    assertThat(model.mostRuns()).isLessThanOrEqualTo(atFive + 8).isLessThan(30);
    assertThat(model.largest()).isBetween(12_800_000_000L, 25_600_000_000L);
    assertThat(model.writes()).isLessThan(10);
  }

  @Test
  void unevenFlushesLeaveFewRunsAndNoneTooLarge() {
    Tiering policy = IndexerConfig.defaults().runTiers();
    for (int seed = 0; seed < 5; seed++) {
      Random random = new Random(seed);
      TieringModel model = new TieringModel(policy);
      model.grow(5_000_000_000L, () -> (long) Math.pow(4e6, random.nextDouble()));
      assertThat(model.mostOpen()).isLessThanOrEqualTo(25);
      assertThat(model.largest()).isLessThan(2 * policy.largeSize());
      assertThat(model.writes()).isLessThan(7);
    }
  }
}
