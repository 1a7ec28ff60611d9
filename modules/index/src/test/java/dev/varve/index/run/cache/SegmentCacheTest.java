package dev.varve.index.run.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.History;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every read here is checked against the history that was written. */
final class SegmentCacheTest {
  private static final int PER_SHARD = 64;
  private static final int FAMILIES = 8 * PER_SHARD;
  private static final RunConfig SMALL =
      new RunConfig(500, 16_000, PER_SHARD, 1 << 26, 0, 1 << 20, false, 0);

  /** Two runs that each have a part of every family, and a reader with a disk. */
  private static final class Reader {
    final History history = new History();
    final Shelf shelf = new Shelf(1, SMALL);
    Host host = shelf.world.host("relay", Role.RELAY);
    final SimDisk disk = shelf.world.disk("relay");
    RunOpener opener;
    Runs runs;

    Reader(long seed) {
      RandomGenerator random = new SplittableRandom(seed);
      int amount = history.define(ValueType.LONG, false);
      history.commit();
      for (int run = 0; run < 2; run++) {
        for (int family = 1; family < FAMILIES; family++) {
          for (int member = 0; member < 5; member++) {
            history.set(Ids.of(family, member), amount, random.nextLong());
          }
          history.commit();
        }
        shelf.flush(history);
      }
    }

    Reader start(long limitBytes) {
      host.close();
      host = shelf.world.host("relay", Role.RELAY);
      opener = new RunOpener(host, shelf.store, SMALL.withLocalCopies(limitBytes, 0));
      adopt();
      return this;
    }

    Reader warm() {
      start(Long.MAX_VALUE).read(1, FAMILIES);
      settle();
      return this;
    }

    void adopt() {
      runs = host.await(opener.open(shelf.runs));
      settle();
    }

    void settle() {
      shelf.world.runFor(Duration.ofSeconds(70));
    }

    /** Reads some families one by one, and returns the round trips to storage meanwhile. */
    long read(int first, int end) {
      long before = shelf.store.reads();
      for (int family = first; family < end; family++) {
        Runs.Read read = new Runs.Read(Scan.family(family), 0, history.t(), false);
        assertThat(host.await(runs.fetch(List.of(read), 1000)).getFirst().datoms())
            .isNotEmpty()
            .isEqualTo(history.answer(read, history.schema));
      }
      return shelf.store.reads() - before;
    }

    long readShard(int shard) {
      return read(shard * PER_SHARD + 1, (shard + 1) * PER_SHARD - 1);
    }
  }

  @Test
  void shardsThatAreReadAreCopiedAndOutliveTheProcess() {
    Reader reader = new Reader(1).start(Long.MAX_VALUE);
    assertThat(reader.read(70, 71)).isEqualTo(1);
    reader.settle();
    assertThat(reader.disk.files()).as("one stray read copies nothing").isEmpty();

    reader.read(71, 72);
    reader.settle();
    assertThat(reader.readShard(1)).isZero();
    assertThat(reader.start(Long.MAX_VALUE).readShard(1)).isZero();
    assertThat(reader.readShard(2)).isPositive();
  }

  @Test
  void shardsThatAreOnlyReadTogetherAreCopiedAfterTheSecondReadToo() {
    Reader reader = new Reader(1).start(Long.MAX_VALUE);
    List<Runs.Read> list =
        IntStream.range(0, 3)
            .mapToObj(shard -> Scan.family(shard * PER_SHARD + PER_SHARD / 2))
            .map(family -> new Runs.Read(family, 0, reader.history.t(), false))
            .toList();
    reader.host.await(reader.runs.fetch(list, 1000));
    reader.settle();
    assertThat(reader.disk.files()).isEmpty();

    reader.host.await(reader.runs.fetch(list, 1000));
    reader.settle();
    assertThat(reader.readShard(1)).isZero();
  }

  @Test
  void onlyAFarBusierShardTakesThePlaceOfAnother() {
    Reader reader = new Reader(1).start(Long.MAX_VALUE);
    reader.readShard(1);
    reader.settle();
    long limit = reader.disk.usedBytes() * 5 / 4;
    reader.start(limit).readShard(1);

    reader.readShard(2);
    reader.readShard(2);
    reader.settle();
    assertThat(reader.readShard(1)).isZero();

    for (int i = 0; i < 8; i++) {
      reader.readShard(2);
    }
    reader.settle();
    assertThat(reader.readShard(2)).isZero();
    assertThat(reader.disk.usedBytes()).isLessThanOrEqualTo(limit);
  }

  @Test
  void copiesLeaveHalfOfTheDiskFreeAndGoWithTheirRuns() {
    Reader reader = new Reader(1).warm();
    long all = reader.disk.usedBytes();
    reader.disk.capacity(all);
    reader.settle();
    assertThat(reader.disk.usedBytes()).isBetween(all / 4, all / 2);

    reader.shelf.merge(0, 2, reader.history.schema);
    reader.adopt();
    reader.adopt();
    assertThat(reader.disk.files().keySet())
        .isNotEmpty()
        .allMatch(path -> path.contains("/0-" + reader.history.t() + "-"));
  }

  @Test
  void copiesDoNotComeAndGoWithAnotherFile() {
    Reader reader = new Reader(1).warm();
    long all = reader.disk.usedBytes();
    reader.disk.capacity(all);
    reader.settle();
    long squeezed = reader.disk.usedBytes();

    reader.disk.capacity(all * 3 / 2);
    reader.settle();
    assertThat(reader.disk.usedBytes()).isEqualTo(squeezed);

    reader.shelf.world.runFor(Duration.ofHours(2));
    reader.read(1, FAMILIES);
    reader.settle();
    assertThat(reader.disk.usedBytes()).isGreaterThan(squeezed);
  }

  @Test
  void damagedCopiesAreReadFromStorageAndMadeAgain() {
    Reader reader = new Reader(1).warm();
    reader.disk.files().forEach((path, size) -> reader.disk.flipByte(path, size / 2));

    assertThat(reader.read(1, FAMILIES)).isPositive();
    reader.settle();
    assertThat(reader.read(1, FAMILIES)).isZero();
  }

  @Test
  void copiesOfAnotherHistoryAreNeverUsedEvenUnderTheRightNames() {
    Reader reader = new Reader(1).warm();
    Map<String, byte[]> foreign = new Reader(2).warm().disk.copy().files();
    Map<String, byte[]> planted = new TreeMap<>(foreign);
    for (String own : reader.disk.files().keySet()) {
      foreign.forEach((path, bytes) -> {
        if (withoutRun(path).equals(withoutRun(own))) {
          planted.put(own, bytes);
        }
      });
    }
    assertThat(planted).hasSize(2 * foreign.size());
    reader.host.close();
    reader.disk.restore(new SimDisk.Image(planted));

    reader.start(Long.MAX_VALUE);
    assertThat(reader.disk.files()).isEmpty();
    assertThat(reader.read(1, FAMILIES)).isPositive();
  }

  @Test
  void aDiskThatHangsHoldsUpNoRead() {
    Reader reader = new Reader(1).warm();
    reader.disk.slow(1_000_000);
    Duration before = reader.shelf.world.elapsed();

    assertThat(reader.readShard(1)).isPositive();
    assertThat(reader.shelf.world.elapsed().minus(before)).isLessThan(Duration.ofMillis(100));
  }

  private static String withoutRun(String path) {
    return path.replaceAll("\\p{XDigit}{8}-[-\\p{XDigit}]{27}", "");
  }
}
