package dev.varve.index.run.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.BlockFetcher;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.verify.RunVerifier;
import dev.varve.model.Ids;
import dev.varve.model.ValueType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Where the EAVT of old families lies in a run that touches each shard only lightly. */
final class PlacementTest {
  private static final RunConfig CONFIG = RunConfig.defaults().withSizes(1 << 10, 32 << 10);
  private static final int SHARDS = 40;

  private final RandomGenerator random = new SplittableRandom(1);
  private final History history = new History();
  private final int amount = history.define(ValueType.LONG, true);
  private final Shelf shelf = new Shelf(1, CONFIG);

  private static long oldFamily(int shard) {
    return Ids.of((long) shard * CONFIG.familiesPerShard() + 1, 0);
  }

  /** Gives each old shard a few small blocks, and a new family the rest of the facts. */
  private OpenRun runOf(int facts) {
    history.commit();
    for (int shard = 0; shard < SHARDS; shard++) {
      for (int i = 0; i < 50; i++) {
        history.add(oldFamily(shard) + Ids.of(i, 0), amount, random.nextLong());
      }
    }
    for (int i = 0; i < facts; i++) {
      history.add(oldFamily(SHARDS), amount, (long) i);
    }
    history.commit();
    RunRef run = shelf.flush(history);
    RunVerifier.verify(shelf.opener(CONFIG), run);
    return shelf.host.await(OpenRun.open(new BlockFetcher(shelf.host, shelf.store, 0), run));
  }

  private static List<Extent> extentsOf(OpenRun run, long e) {
    Key key = new Key().number(e);
    int section = Order.EAVT.live();
    return run.extents(Key.stored(section, key.start()), Key.stored(section, key.end()));
  }

  @Test
  void aLargeRunPutsEachOnItsOwnShard() {
    OpenRun run = runOf(2 * CONFIG.segmentBytes());
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(extentsOf(run, oldFamily(shard)))
          .extracting(Extent::shard)
          .containsExactly((long) shard);
    }
  }

  @Test
  void aSmallRunKeepsToAFewFiles() {
    runOf(CONFIG.segmentBytes() / 4);
    assertThat(shelf.store.segments()).hasSizeLessThan(SHARDS / 2);
  }
}
