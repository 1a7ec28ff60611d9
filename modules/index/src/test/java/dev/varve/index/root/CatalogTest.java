package dev.varve.index.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.Stretch;
import dev.varve.index.run.RunRef;
import dev.varve.memstore.MemoryRefs;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Position;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final DatabaseInfo DATABASE = new DatabaseInfo(new UUID(1, 2));

  private final MemoryRefs refs = new MemoryRefs();
  private final Catalog empty;

  CatalogTest() {
    Catalog.create(refs, DATABASE, false).join();
    empty = Catalog.decode(refs.read(Catalog.REF).join()).takenBy("a", 7);
  }

  private static SegmentId.Job job(long number) {
    return new SegmentId.Job(1, number);
  }

  private static Catalog flush(Catalog catalog, long job) {
    long t = catalog.log().lastT();
    return catalog.flushed(
        new RunRef(job(job), t, t + 1, 1, 0, 1),
        new Stretch(job(job + 1), t, t + 1, 1, 1),
        catalog.log().tree().plus(Hash.EMPTY),
        new Position(t + 1, t, true));
  }

  @Test
  void creatingAgainChangesNothing() {
    Catalog.create(refs, DATABASE, true).join();
    assertThat(Catalog.decode(refs.read(Catalog.REF).join()).root())
        .isEqualTo(new Root(DATABASE, 1, Position.start(true), List.of()));
    assertThatThrownBy(() -> Catalog.create(refs, new DatabaseInfo(new UUID(3, 4)), true).join())
        .hasMessageContaining("already holds the database");
  }

  @Test
  void everyChangedByteIsNoticed() {
    Catalog catalog = flush(empty, 0);
    assertThat(Catalog.decode(new RefReader.Ref(1, catalog.encode()))).isEqualTo(catalog);
    for (int i = 0; i < catalog.encode().length; i++) {
      byte[] bytes = catalog.encode();
      bytes[i] ^= 4;
      assertThatThrownBy(() -> Catalog.decode(new RefReader.Ref(1, bytes)))
          .hasMessageContaining("damaged");
    }
  }

  @Test
  void itStaysSmallAtFiveBillionFacts() {
    // The most runs and stretches that the default tiers leave, over 230 million transactions.
    List<RunRef> runs = new ArrayList<>();
    List<Stretch> stretches = new ArrayList<>();
    long lastT = 45L * 126 * 40_000;
    for (long t = 0; t < lastT; t += lastT / 45) {
      runs.add(new RunRef(job(1L << 27), t, t + lastT / 45, 1 << 28, Long.MIN_VALUE, 1L << 32));
    }
    for (long t = 0; t < lastT; t += lastT / 126) {
      stretches.add(new Stretch(job(1L << 27), t, t + lastT / 126, 1 << 30, 150));
    }
    Frontier tree = new Frontier(lastT, Collections.nCopies(Long.bitCount(lastT), Hash.EMPTY));
    Root root = new Root(DATABASE, 1L << 27, new Position(lastT, 1L << 50, true), runs);
    Catalog catalog =
        new Catalog(root, new SealedLog(stretches, tree), 0, empty.lease(), empty.tombstones());
    assertThat(catalog.encode().length).isLessThan(5000);
  }

  @Test
  void onlyUnlistedTombstonedJobsAreDead() {
    Catalog catalog = flush(empty, 0).plus(new Tombstones(job(5), List.of(job(3))));
    assertThat(catalog.dead(LongStream.range(0, 7).mapToObj(CatalogTest::job).toList()))
        .containsExactly(job(2), job(4));
  }

  @Test
  void aTombstonedJobIsNeverPublished() {
    Catalog catalog =
        empty
            .plus(new Tombstones(job(4), List.of()))
            .plus(new Tombstones(job(6), List.of(job(2), job(3))));
    assertThatThrownBy(() -> flush(catalog, 2)).hasMessageContaining("tombstoned");
    assertThat(flush(catalog, 6).root().indexed().t()).isEqualTo(1);
  }

  @Test
  void aJobOfAnEarlierEpochIsNeverPublished() {
    assertThatThrownBy(() -> flush(empty.takenBy("b", 8), 0))
        .hasMessageContaining("not of epoch 2");
  }

  @Test
  void aRootCannotRunAheadOfItsRuns() {
    assertThatThrownBy(() -> empty.settled(new Position(1, 5, true)))
        .hasMessageContaining("has runs up to 0");
  }
}
