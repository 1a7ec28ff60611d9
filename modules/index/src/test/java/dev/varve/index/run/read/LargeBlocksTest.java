package dev.varve.index.run.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Order;
import dev.varve.storage.SegmentId;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each run has 200 MB, in 100 extents of EAVT that have 100 blocks each. */
class LargeBlocksTest {
  @Test
  void extentsThatEndWithTheirShardsAreOnlySmall() {
    assertThat(suspects(10_000_000, extent -> extent)).isZero();
  }

  @Test
  void extentsThatWereCutWithinAShardMustHaveLargeBlocks() {
    assertThat(suspects(10_000_000, extent -> extent / 2)).isEqualTo(50);
  }

  @Test
  void inARunOfLargeValuesAnyMayHave() {
    assertThat(suspects(500_000, extent -> extent)).isEqualTo(99);
  }

  private static int suspects(long datoms, IntUnaryOperator shard) {
    byte[] key = {(byte) Order.EAVT.live()};
    List<Extent> extents =
        IntStream.range(0, 100)
            .mapToObj(i -> new Extent(i, shard.applyAsInt(i), 0, 100, key, key, datoms / 100))
            .toList();
    RunRef run = new RunRef(new SegmentId.Job(1, 0), 0, 1, datoms, 0, 200_000_000);
    return LargeBlocks.find(run, extents).size();
  }
}
