package dev.varve.segments;

import static dev.varve.segments.SegmentWorld.address;
import static dev.varve.segments.SegmentWorld.blocks;
import static dev.varve.segments.SegmentWorld.id;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentFile;
import dev.varve.storage.segment.SegmentProtocol;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static void flip(SegmentWorld w, String keeper, SegmentId id, int fromEnd) {
    SimDisk disk = w.world.disk(keeper);
    disk.flipByte(
        LocalSegmentStore.path(id), disk.files().get(LocalSegmentStore.path(id)) - fromEnd);
  }

  private static byte[] file(SegmentWorld w, String keeper, SegmentId id) {
    return w.world.disk(keeper).copy().files().get(LocalSegmentStore.path(id));
  }

  @Test
  void threeCopiesDamagedInDifferentBlocksStillServeAndMend() {
    SegmentWorld w = new SegmentWorld(1, 3);
    SegmentId id = w.fill(1).getFirst();
    byte[] sound = file(w, "s0", id);
    IntStream.range(0, 3).forEach(i -> flip(w, "s" + i, id, 50 + 500 * i));
    w.check(w.client, id);
    w.world.runFor(Duration.ofMinutes(11));
    assertThat(w.hosts.keySet()).allSatisfy(name -> assertThat(file(w, name, id)).isEqualTo(sound));
  }

  @Test
  void aKeeperWithAFullDiskFetchesLittleUntilThereIsRoom() {
    SegmentWorld w = new SegmentWorld(3, 3);
    w.hosts.get("s0").kill();
    List<SegmentId> ids = w.fill(200);
    SimDisk disk = w.world.disk("s0");
    w.start("s0");
    disk.capacity(disk.usedBytes());
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(SegmentWorld.metric(w.hosts.get("s0"), "segment_client_ranges"))
        .isBetween(1.0, 28.0);

    disk.capacity(Long.MAX_VALUE);
    w.world.runFor(Duration.ofMinutes(2));
    assertThat(w.world.await(w.client.fullyCopied(ids))).isTrue();
  }

  @Test
  void aBlockDamagedEverywhereIsCorruptAndTheOthersStayReadable() {
    SegmentWorld w = new SegmentWorld(2, 4);
    SegmentId id = w.fill(1).getFirst();
    w.owners(id).forEach(name -> flip(w, name, id, 50));
    assertThat(w.failure(w.client, id)).isEqualTo(ErrorCode.CORRUPT);
    w.world.runFor(Duration.ofMinutes(2));
    assertThat(w.world.await(w.client.fullyCopied(List.of(id)))).isFalse();
    var start = new BlockRequest(id, SegmentWorld.FIRST, SegmentWorld.key(100), 0, 1 << 20);
    w.check(w.client, List.of(start), SegmentReader.Priority.SHORT);
  }

  @Test
  void aMendedCopyIsReadInPlaceOfTheDamagedOneThatWasStillOpen() {
    SegmentWorld w = new SegmentWorld(1, 2);
    SegmentId id = w.fill(1).getFirst();
    w.world.network().isolate("s1");
    flip(w, "s0", id, 50);
    assertThat(w.failure(w.client, id)).isNotNull();

    // Reads of the sound blocks open the damaged file again while its replacement is written.
    w.world.disk("s0").slow(20);
    w.world.network().heal();
    w.world.network().cut("indexer", "s1");
    var start = new BlockRequest(id, SegmentWorld.FIRST, SegmentWorld.key(100), 0, 1 << 20);
    while (w.total("segment_repairs") == 0) {
      assertThat(w.world.elapsed()).isLessThan(Duration.ofMinutes(2));
      w.check(w.client, List.of(start), SegmentReader.Priority.SHORT);
    }

    w.check(w.client, id);
    assertThat(w.total("segment_damage_found")).isEqualTo(1);
  }

  @Test
  void theClientChecksBlocksItself() {
    SegmentWorld w = new SegmentWorld(3, 2);
    SegmentId id = w.fill(1).getFirst();
    byte[] file = file(w, "s0", id);
    byte[] blocks =
        Arrays.copyOfRange(
            file, new SegmentFile(w.cluster.database(), id).verify(file).bytes(), file.length);
    var misnumbered =
        new SegmentProtocol.Answer(SegmentProtocol.Outcome.COMPLETE, false, 1, blocks);
    var reply = new SegmentProtocol.Answers(RefReader.Ref.ABSENT, List.of(misnumbered));
    w.hosts
        .get("s0")
        .network()
        .serve(SegmentProtocol.READ, (_, _) -> CompletableFuture.completedFuture(reply));
    IntStream.range(0, 20).forEach(_ -> w.check(w.client, id));
    assertThat(SegmentWorld.metric(w.indexer, "segment_client_denials")).isPositive();
  }

  @Test
  void theScrubFindsDamageThatNobodyReads() {
    SegmentWorld w = new SegmentWorld(4, 3);
    List<SegmentId> ids = w.fill(3);
    flip(w, "s1", ids.get(0), 1);
    w.world.disk("s1").flipByte(LocalSegmentStore.path(ids.get(1)), 70);
    w.world.runFor(Duration.ofMinutes(11));
    assertThat(w.total("segment_repairs")).isEqualTo(2);
    assertThat(ids).allSatisfy(id -> assertThat(file(w, "s1", id)).isEqualTo(file(w, "s0", id)));
  }

  @Test
  void anEmptyDiskAndAnOldOneRefill() {
    SegmentWorld w = new SegmentWorld(5, 5);
    w.put(100, 1);
    SimDisk.Image old = w.world.disk("s1").copy();
    w.fill(40);
    List.of("s0", "s1").forEach(name -> w.hosts.get(name).kill());
    w.world.disk("s0").wipe();
    w.world.disk("s1").restore(old);
    List.of("s0", "s1").forEach(w::start);
    w.world.runFor(Duration.ofSeconds(5));
    w.checkPlacement();
  }

  @Test
  void aLongSilentOwnersCopiesAreMadeUpElsewhere() {
    SegmentWorld w = new SegmentWorld(6, 5);
    List<SegmentId> ids = w.fill(20);
    w.hosts.get("s0").powerLoss();
    w.world.runFor(Duration.ofMinutes(5));
    assertThat(w.total("segment_repairs")).isZero();
    w.world.runFor(Duration.ofMinutes(7));
    assertThat(ids).allSatisfy(id -> assertThat(w.holders(id)).hasSize(3));
  }

  @Test
  void everyKeeperIsReplacedUnderAStaleReader() {
    SegmentWorld w = new SegmentWorld(7, 3);
    List<SegmentId> ids = w.fill(30);
    SegmentClient reader = w.staleReader("peer");
    for (int i = 0; i < 3; i++) {
      w.start("n" + i);
      w.admin.replace("s" + i, "n" + i, address("n" + i), () -> {});
    }
    for (int i = 0; i < 3000; i++) {
      w.check(reader, ids.get(i % 30));
      w.world.runFor(Duration.ofMillis(10));
    }
    assertThat(w.admin.list().all())
        .extracting(Keepers.Keeper::name)
        .containsExactly("n0", "n1", "n2");
    w.checkPlacement();
  }

  @Test
  void aDrainThatIsReversedMidwayKeepsTheOnlyCopy() {
    SegmentWorld w = new SegmentWorld(8, 1);
    SegmentId id = w.fill(1).getFirst();
    w.add("n");
    w.world.runFor(Duration.ofSeconds(10));
    try (var _ =
        w.world
            .network()
            .hold(message -> message.reply() && message.rpc().equals("segments.survey"))) {
      w.admin.drain("s0");
      w.world.runFor(Duration.ofMillis(2100));
      w.admin.add("s0", address("s0"));
      w.admin.drain("n");
      w.world.runFor(Duration.ofMillis(2100));
    }
    w.world.runFor(Duration.ofMinutes(1));
    assertThat(w.holders(id)).containsExactly("s0");
  }

  @Test
  void theClusterFileMovesAKeeperThatTheStoredListNames() {
    SegmentWorld w = new SegmentWorld(11, 1);
    w.add("n");
    Address moved = new Address("elsewhere", 2);
    assertThatThrownBy(() -> w.admin.add("s0", moved)).hasMessageContaining("change it there");
    Cluster edited =
        new Cluster(
            w.cluster.database(),
            List.of(new Cluster.Node("s0", Role.STORAGE, moved, moved, false, true)));
    assertThat(new KeeperAdmin(w.indexer, edited, w.refs).list().all())
        .extracting(Keepers.Keeper::address)
        .containsExactly(moved.of("s0"), address("n").of("n"));
  }

  @Test
  void theOperatorIsKeptFromLosingCopies() {
    SegmentWorld w = new SegmentWorld(9, 1);
    assertThatThrownBy(() -> w.admin.drain("s0")).hasMessageContaining("at least one");
    assertThatThrownBy(() -> w.admin.remove("s0")).hasMessageContaining("drain it instead");
    assertThatThrownBy(() -> w.admin.drain("s9")).hasMessageContaining("those are [s0]");
    assertThatThrownBy(() -> w.admin.add("n", address("n"))).hasMessageContaining("start it first");
  }

  @Test
  void fiftyThousandSegmentsAreListedAndSurveyedInPages() {
    SegmentWorld w = new SegmentWorld(10, 2);
    List<Block> blocks = blocks(w.world.random(), 1, 1);
    Map<String, byte[]> files = new HashMap<>();
    for (int i = 0; i < 50_000; i++) {
      SegmentId id = id(i / 500, i);
      files.put(
          LocalSegmentStore.path(id), new SegmentFile(w.cluster.database(), id).encode(blocks));
    }
    w.hosts.values().forEach(SimHost::kill);
    w.world.disk("s0").restore(new SimDisk.Image(files));
    files.remove(LocalSegmentStore.path(id(99, 49_999)));
    w.world.disk("s1").restore(new SimDisk.Image(files));
    List.of("s0", "s1").forEach(w::start);
    w.world.runFor(Duration.ofSeconds(3));
    assertThat(w.total("segments_held")).isEqualTo(100_000);
    // Each keeper asks in 25 pages, and once more to confirm the segment that was copied.
    assertThat(w.world.network().calls().get("segments.survey")).isEqualTo(52);
    assertThat(w.world.await(w.client.jobs())).hasSize(100);
  }

  @Test
  void aDrainingKeeperMendsDamageThatNobodyHasMetBeforeItDropsItsCopy() {
    SegmentWorld w = new SegmentWorld(12, 2);
    List<SegmentId> ids = w.fill(5);
    ids.forEach(id -> flip(w, "s0", id, 50));
    w.admin.drain("s1");
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(w.admin.list().named("s1")).isEmpty();
    w.checkPlacement();
    ids.forEach(id -> w.check(w.client, id));
  }

  @Test
  void aCopyIsKeptWhileAnOwnerCannotReadItsOwn() {
    SegmentWorld w = new SegmentWorld(13, 2);
    List<SegmentId> ids = w.fill(5);
    try (var _ = w.world.network().drop(message -> message.rpc().equals("segments.check"))) {
      w.admin.drain("s1");
      w.world.runFor(Duration.ofMinutes(2));
      assertThat(ids).allSatisfy(id -> assertThat(w.holders(id)).contains("s1"));
    }
    w.world.runFor(Duration.ofMinutes(1));
    w.checkPlacement();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aKeeperIsRefilledWhileShortReadsSaturateTheOthers(long seed) {
    SegmentWorld w = new SegmentWorld(seed, 3, SegmentWorld.reading(2000, 1, 2048, 1 << 20));
    w.hosts.get("s0").kill();
    List<SegmentId> ids = w.fill(20);
    List.of("s1", "s2").forEach(name -> w.world.disk(name).slow(500));
    for (SegmentId id : ids) {
      readForEver(w.staleReader("reader-" + id.shard()), id);
    }
    w.world.runFor(Duration.ofSeconds(1));
    w.start("s0");
    w.world.runFor(Duration.ofSeconds(20));
    w.checkPlacement();
  }

  private static void readForEver(SegmentClient reader, SegmentId id) {
    reader
        .read(List.of(SegmentWorld.whole(id)), SegmentReader.Priority.SHORT)
        .whenComplete((_, _) -> readForEver(reader, id));
  }
}
