package dev.varve.segments;

import static dev.varve.segments.SegmentWorld.blocks;
import static dev.varve.segments.SegmentWorld.id;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PutTest {
  @Test
  void aTransactorChangesOnlyTheSegmentsOfRefusals() {
    SegmentWorld w = new SegmentWorld(1, 3);
    SegmentId indexed = w.fill(1).getFirst();
    SegmentId own = new SegmentId(new SegmentId.Job(SegmentId.Job.REFUSALS, 2), 0, 0);
    var blocks = SegmentWorld.blocks(w.world.random(), 1, 10);
    var writer = new SegmentClient(w.world.host("writer", Role.TRANSACTOR), w.cluster, w.refs);

    w.world.await(writer.put(own, blocks));
    assertThat(w.failure(writer.put(SegmentWorld.id(9, 9), blocks))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(w.failure(writer.delete(List.of(own.job(), indexed.job()))))
        .isEqualTo(ErrorCode.FORBIDDEN);
    w.world.await(writer.delete(List.of(own.job())));
    assertThat(w.world.await(writer.jobs())).containsExactly(indexed.job());
  }

  @Test
  void everyCallIsUnavailableWhileAllKeepersAreSilent() {
    SegmentWorld w = new SegmentWorld(1, 3);
    SegmentId id = w.fill(1).getFirst();
    w.hosts.values().forEach(host -> host.pause());

    var put = w.client.put(SegmentWorld.id(9, 9), SegmentWorld.blocks(w.world.random(), 1, 10));
    assertThat(List.of(put, w.client.jobs(), w.client.delete(List.of(id.job()))))
        .allSatisfy(call -> assertThat(w.failure(call)).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aConfirmedPutSurvivesPowerLossEverywhereAndTheLossOfOneDisk() {
    for (int seed = 0; seed < 30; seed++) {
      SegmentWorld w = new SegmentWorld(seed, 3);
      SegmentId id = w.put(1, 1);
      w.hosts.values().forEach(SimHost::powerLoss);
      w.world.disk("s" + seed % 3).wipe();
      List.of("s0", "s1", "s2").forEach(w::start);
      w.check(w.client, id);
    }
  }

  @Test
  void oneCopyOfThreeIsNotConfirmed() {
    SegmentWorld w = new SegmentWorld(10, 3);
    List.of("s0", "s1").forEach(name -> w.hosts.get(name).kill());
    assertThatThrownBy(() -> w.put(1, 1)).hasMessageContaining("needs 2 synced copies and has 1");
  }

  @Test
  void aFlushSharesDirectorySyncs() {
    SegmentWorld w = new SegmentWorld(1, 1);
    w.world.await(
        Unit.all(
            IntStream.range(0, 40)
                .mapToObj(i -> w.client.put(id(1, i), blocks(w.world.random(), 2, 50)))
                .toList()));
    assertThat(w.total("segments_held")).isEqualTo(40);
    assertThat(w.total("segment_directory_syncs")).isLessThanOrEqualTo(13);
  }

  @Test
  void aNameTakesTheSameBlocksAgainButNoOthers() {
    SegmentWorld w = new SegmentWorld(2, 3);
    SegmentId id = w.fill(1).getFirst();
    w.world.await(w.client.put(id, w.model.segments().get(id)));
    assertThat(w.failure(w.client.put(id, blocks(w.world.random(), 20, 100))))
        .isEqualTo(ErrorCode.INVALID);
    w.check(w.client, id);
  }

  @Test
  void standInsTakeThePlaceOfDeadAndFrozenOwnersAndLaterHandOver() {
    SegmentWorld w = new SegmentWorld(3, 6);
    List<String> owners = w.owners(id(1, 1));
    w.hosts.get(owners.get(0)).kill();
    w.hosts.get(owners.get(1)).pause();
    SegmentId first = w.put(1, 1);
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(w.world.await(w.client.fullyCopied(List.of(first)))).isTrue();
    Duration start = w.world.elapsed();
    w.check(w.staleReader("peer"), w.put(2, 1));
    assertThat(w.world.elapsed().minus(start)).isLessThan(Duration.ofMillis(100));
    w.start(owners.get(0));
    w.hosts.get(owners.get(1)).resume();
    w.world.runFor(Duration.ofMinutes(2));
    w.checkPlacement();
  }

  @Test
  void twoCopiesOfThreeAreNotFullyCopiedUntilTheLostKeeperIsRemoved() {
    SegmentWorld w = new SegmentWorld(4, 3);
    w.hosts.get("s2").kill();
    List<SegmentId> ids = w.fill(3);
    assertThat(w.world.await(w.client.fullyCopied(ids))).isFalse();
    w.admin.remove("s2");
    ids = List.of(ids.getFirst(), w.put(9, 9));
    w.world.runFor(Duration.ofSeconds(2));
    w.world.await(w.client.jobs());
    assertThat(w.world.await(w.client.fullyCopied(ids))).isTrue();
  }

  @Test
  void twoCopiesMustDoWhileAKeeperIsDownAndDisksFill() {
    SegmentWorld w = new SegmentWorld(4, 3);
    w.hosts.get("s2").kill();
    List<SegmentId> ids = w.fill(3);
    assertThat(w.world.await(w.client.mustDoWithTwoCopies(ids))).isFalse();
    w.world.disk("s0").capacity(w.world.disk("s0").usedBytes() * 3 / 2);
    assertThat(w.world.await(w.client.mustDoWithTwoCopies(ids))).isTrue();
    w.hosts.get("s1").kill();
    assertThat(w.world.await(w.client.mustDoWithTwoCopies(ids))).isFalse();
  }

  @Test
  void aFrozenKeeperDoesNotHoldUpTheRetryOfAnotherOnesRefusal() {
    SegmentWorld w = new SegmentWorld(8, 3);
    w.fill(1);
    w.hosts.get("s0").pause();
    w.world.disk("s1").failSyncs(1);
    Duration start = w.world.elapsed();
    w.put(2, 2);
    assertThat(w.world.elapsed().minus(start)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void putsSoonStopPilingUpForAFrozenKeeper() {
    SegmentWorld w = new SegmentWorld(9, 3);
    w.hosts.get("s0").pause();
    w.put(1, 1);
    w.world.runFor(Duration.ofSeconds(4));
    w.put(2, 2);
    assertThat(w.world.network().calls().get("segments.put")).isEqualTo(3 + 2);
  }

  @Test
  void aKeeperLeavesRoomForTheLog() {
    SegmentWorld w = new SegmentWorld(5, 1);
    Disk disk = w.hosts.get("s0").disk();
    w.world.await(
        w.hosts
            .get("s0")
            .spawn(() -> {
              disk.replace("filler", new byte[19 << 20]);
              return Unit.UNIT;
            }));
    w.world.disk("s0").capacity(20 << 20);
    assertThatThrownBy(() -> w.put(1, 1)).hasMessageContaining("kept for the log");
    w.world.disk("s0").capacity(21 << 20);
    w.check(w.client, w.put(2, 2));
  }

  @Test
  void aFullDiskIsNamedAndDeletionFreesIt() {
    SegmentWorld w = new SegmentWorld(5, 1);
    SegmentId old = w.fill(1).getFirst();
    w.world.disk("s0").capacity(w.world.disk("s0").usedBytes());
    assertThatThrownBy(() -> w.put(2, 2)).hasMessageContainingAll("s0", "No space left");
    assertThat(w.hosts.get("s0").metrics().troubles())
        .containsExactly("its disk refuses segments: No space left on device");
    w.check(w.client, old);
    w.world.await(w.client.delete(List.of(old.job())));
    w.check(w.client, w.put(2, 2));
    assertThat(w.hosts.get("s0").metrics().troubles()).isEmpty();
  }

  @Test
  void aFailedSyncIsNeverConfirmed() {
    for (int failures = 1; failures < 4; failures++) {
      SegmentWorld w = new SegmentWorld(failures, 1);
      w.fill(1);
      w.world.disk("s0").failSyncs(failures);
      SegmentId id = w.put(2, 2);
      w.hosts.get("s0").powerLoss();
      w.start("s0");
      w.check(w.client, id);
    }
  }

  @Test
  void aKeeperThatWasFrozenThroughADeletionLearnsOfItOnWaking() {
    SegmentWorld w = new SegmentWorld(6, 3);
    SegmentId id = w.fill(1).getFirst();
    w.world.runFor(Duration.ofSeconds(5));
    w.hosts.get("s0").pause();
    w.world
        .network()
        .drop(
            SimNetwork.requests(SegmentProtocol.DELETE.name())
                .and(message -> message.to().equals("s0")));
    w.world.await(w.client.delete(List.of(id.job())));
    w.world.runFor(Duration.ofSeconds(10));
    w.hosts.get("s0").resume();
    w.world.runFor(Duration.ofSeconds(3));
    assertThat(w.holders(id)).isEmpty();
  }

  @Test
  void aDeletedJobStaysDeleted() {
    SegmentWorld w = new SegmentWorld(6, 3);
    List<SegmentId> ids = w.fill(2);
    w.hosts.get("s0").kill();
    w.world.await(w.client.delete(List.of(ids.get(0).job())));
    assertThat(w.failure(w.client.put(id(0, 5), List.of()))).isEqualTo(ErrorCode.GONE);
    w.start("s0");
    w.world.runFor(Duration.ofSeconds(5));
    assertThat(w.holders(ids.get(0))).isEmpty();
    assertThat(w.world.await(w.client.jobs())).containsExactly(ids.get(1).job());
  }

  @Test
  void aNodeLeavesAnotherDatabasesSegmentsAlone() {
    SegmentWorld w = new SegmentWorld(7, 1);
    SegmentId id = w.fill(1).getFirst();
    Cluster other = new Cluster(new UUID(9, 9), w.cluster.nodes());
    SegmentNode.start(w.world.host(other.node("s0")), other, w.refs, SegmentConfig.defaults());
    assertThatThrownBy(() -> w.world.await(w.client.delete(List.of(id.job()))))
        .hasMessageContaining("its segments belong to database " + w.cluster.database());
    w.start("s0");
    w.check(w.client, id);
  }

  @Test
  void segmentsSayWhoseTheyAreWhenTheListOfDeletedJobsIsLost() throws IOException {
    SegmentWorld w = new SegmentWorld(7, 1);
    SegmentId id = w.fill(1).getFirst();
    w.world.disk("s0").flipByte(DeletedJobs.PATH, 7);
    Cluster other = new Cluster(new UUID(9, 9), w.cluster.nodes());
    for (int start = 0; start < 2; start++) {
      var host = w.world.host(other.node("s0"));
      SegmentNode.start(host, other, w.refs, SegmentConfig.defaults());
      assertThatThrownBy(() -> w.world.await(w.client.delete(List.of(id.job()))))
          .hasMessageContaining("its segments belong to database " + w.cluster.database());
      host.disk().delete(DeletedJobs.PATH);
    }
    w.start("s0");
    w.check(w.client, id);
  }
}
