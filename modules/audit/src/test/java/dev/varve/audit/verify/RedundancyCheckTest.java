package dev.varve.audit.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.audit.Rig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.segments.KeeperAdmin;
import dev.varve.segments.SegmentFolder;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedundancyCheckTest {
  private final Rig rig = Rig.withClaims(1, 40);
  private final RedundancyCheck margin = new RedundancyCheck(rig.admin, rig.cluster);

  private List<String> objections(String node) {
    return rig.world.run(() -> margin.objections(node));
  }

  @Test
  void anyOneNodeOfASoundClusterMayGo() {
    assertThat(rig.cluster.nodes(Role.STORAGE))
        .allSatisfy(node -> assertThat(objections(node.name())).isEmpty());
  }

  @Test
  void aFileThatWasRemovedUnderARunningNodeIsNotCounted() throws IOException {
    rig.settle();
    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    rig.world.network().drop(m -> m.rpc().equals("segments.read") && m.from().equals("storage-2"));
    rig.host("storage-2").disk().delete("segments/" + SegmentFolder.fileName(first));
    assertThat(objections("storage-1"))
        .singleElement()
        .asString()
        .contains(SegmentFolder.fileName(first));
  }

  @Test
  void whileOneIsCutOffOnlyThatOneMayGo() {
    rig.world.network().isolate("storage-3");
    assertThat(objections("storage-3")).isEmpty();
    assertThat(objections("storage-1"))
        .satisfiesExactly(
            log -> assertThat(log).contains("no quorum", "storage-3 does not vote"),
            segments -> assertThat(segments).contains("fewer than 2", "no answer from storage-3"));
  }

  @Test
  void aNodeThatVotesAgainButLacksSegmentsHoldsTheOthersBack() {
    try (var _ =
        rig.world
            .network()
            .drop(m ->
                (m.rpc().equals("segments.put") && m.to().equals("storage-3"))
                    || (m.rpc().equals("segments.read") && m.from().equals("storage-3")))) {
      rig.write(10);
      rig.world.runFor(Duration.ofSeconds(3));
      assertThat(objections("storage-1")).singleElement().asString().contains("with 1");
      assertThat(objections("storage-3")).isEmpty();
    }
    rig.world.runFor(Duration.ofSeconds(8));
    assertThat(objections("storage-1")).isEmpty();
  }

  @Test
  void aKeeperThatIsDownIsNotStruckOffWithTheLastCopy() throws IOException {
    rig.settle();
    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    rig.host("storage-1").kill();
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs());
    Runnable check = () -> margin.checkHoldsNoLastCopy("storage-1");
    rig.world.run(() -> {
      check.run();
      return Unit.UNIT;
    });

    for (String other : List.of("storage-2", "storage-3")) {
      rig.host(other).disk().delete("segments/" + SegmentFolder.fileName(first));
    }
    assertThatThrownBy(() -> rig.world.run(() -> keepers.release("storage-1", check)))
        .hasMessageContaining("may hold the last copy")
        .hasMessageContaining(SegmentFolder.fileName(first));
    assertThat(rig.world.run(keepers::list).named("storage-1")).isPresent();
  }

  @Test
  void aLastCopyIsReadBeforeAKeeperIsStruckOff() throws IOException {
    rig.settle();
    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    String path = "segments/" + SegmentFolder.fileName(first);
    rig.host("storage-1").kill();
    rig.world.network().drop(m -> m.rpc().equals("segments.read") && m.from().equals("storage-2"));
    rig.host("storage-2").disk().delete(path);
    rig.world.disk("storage-3").flipByte(path, rig.world.disk("storage-3").files().get(path) - 1);
    assertThatThrownBy(() ->
            rig.world.run(() -> {
              margin.checkHoldsNoLastCopy("storage-1");
              return Unit.UNIT;
            }))
        .hasMessageContaining(SegmentFolder.fileName(first));
  }

  @Test
  void ofTwoKeepersOneMayGoOnlyOnceTheOtherHasReadItsCopies() {
    rig.settle();
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs());
    rig.world.run(() -> keepers.drain("storage-2"));
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(objections("storage-1")).isEmpty();

    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    String path = "segments/" + SegmentFolder.fileName(first);
    rig.world.disk("storage-3").flipByte(path, rig.world.disk("storage-3").files().get(path) - 1);
    try (var _ =
        rig.world
            .network()
            .drop(m -> m.rpc().equals("segments.read") && m.from().equals("storage-3"))) {
      assertThat(objections("storage-1"))
          .singleElement()
          .asString()
          .contains(SegmentFolder.fileName(first));
    }
    rig.world.runFor(Duration.ofSeconds(30));
    assertThat(objections("storage-1")).isEmpty();
  }

  @Test
  void copiesThatAreAboutToBeDroppedAreNotCounted() {
    rig.settle();
    rig.world.network().drop(m -> m.rpc().equals("segments.survey") && m.to().equals("storage-1"));
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs());
    List.of("storage-2", "storage-3").forEach(name -> rig.world.run(() -> keepers.drain(name)));
    assertThat(objections("storage-1")).singleElement().asString().contains("with 0");
  }

  @Test
  void theOnlySoundCopyIsNotGivenUpForTwoDamagedOnes() {
    rig.settle();
    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    damageOnTheOthers(first);
    assertThat(objections("storage-1"))
        .singleElement()
        .asString()
        .contains(SegmentFolder.fileName(first));
  }

  @Test
  void theOnlySoundCopyIsNotStruckOffForTwoDamagedOnes() {
    rig.settle();
    SegmentId first = rig.catalog().log().stretches().getFirst().segments().getFirst();
    rig.host("storage-1").kill();
    damageOnTheOthers(first);
    assertThatThrownBy(() ->
            rig.world.run(() -> {
              margin.checkHoldsNoLastCopy("storage-1");
              return Unit.UNIT;
            }))
        .hasMessageContaining(SegmentFolder.fileName(first));
  }

  private void damageOnTheOthers(SegmentId id) {
    String path = "segments/" + SegmentFolder.fileName(id);
    rig.world.network().drop(m -> m.rpc().equals("segments.read") && m.to().equals("storage-1"));
    for (String other : List.of("storage-2", "storage-3")) {
      rig.world.disk(other).flipByte(path, rig.world.disk(other).files().get(path) - 1);
    }
  }

  @Test
  void theOnlySoundCopyOfTheTailStays() {
    rig.stop(Role.INDEXER);
    rig.write(3);
    for (String other : List.of("storage-2", "storage-3")) {
      SimDisk disk = rig.world.disk(other);
      disk.files()
          .forEach((path, size) -> {
            if (path.startsWith("log/")) {
              disk.flipByteBelowCache(path, size / 2);
            }
          });
    }
    assertThatThrownBy(() -> rig.world.await(rig.quorum.exchangeMembers("storage-1", null)))
        .hasMessageContaining("is damaged");
    assertThat(objections("storage-1"))
        .singleElement()
        .asString()
        .contains("storage-2", "is damaged");
  }

  @Test
  void aFileThatLacksAMemberCannotSayWhatAZoneHolds() {
    List<Cluster.Node> listed =
        rig.cluster.nodes().stream().filter(node -> !node.name().equals("storage-3")).toList();
    var older = new RedundancyCheck(rig.admin, new Cluster(rig.cluster.database(), listed));
    assertThat(rig.world.run(() -> older.objectionsToZone("b")))
        .anyMatch(why -> why.contains("does not list storage-3"));
  }
}
