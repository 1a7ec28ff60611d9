package dev.varve.quorum;

import static dev.varve.quorum.Rig.batch;
import static dev.varve.quorum.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.journal.GivenUp;
import dev.varve.quorum.journal.JournalFormat;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.LogWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
  private static Rig filled(int members, int transactions) {
    Rig rig = Rig.of(members);
    rig.await(rig.admin().refs().compareAndSet("r", 0, bytes("value")));
    try (LogWriter writer = rig.writer("a")) {
      rig.write(writer, 1, transactions);
    }
    rig.run(300);
    return rig;
  }

  /** Flips the first byte of some content, in each file that holds it. */
  private static void damage(Rig rig, String node, byte[] content) {
    String wanted = new String(content, StandardCharsets.ISO_8859_1);
    rig.world
        .disk(node)
        .copy()
        .files()
        .forEach((path, bytes) -> {
          int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(wanted);
          if (at >= 0) {
            rig.world.disk(node).flipByte(path, at);
          }
        });
  }

  private static void damage(Rig rig, String node, long t) {
    damage(rig, node, Rig.frame(t, t, "x").bytes());
  }

  @Test
  void noFlippedByteOnALoneNodeLosesAnythingUnnoticed() {
    Rig rig = filled(1, 3);
    SimDisk.Image sound = rig.world.disk("s1").copy();
    String path = List.copyOf(sound.files().keySet()).getLast();
    int refusals = 0;
    for (int at = 0; at < Objects.requireNonNull(sound.files().get(path)).length; at++) {
      rig.startFrom("s1", sound);
      rig.world.disk("s1").flipByte(path, at);
      rig.run(60);
      if (rig.votes("s1")) {
        assertThat(rig.read(0)).as("byte %d", at).hasSize(3);
        assertThat(rig.figure("s1", "log_epoch")).isEqualTo(1);
        assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:value");
      } else {
        refusals++;
        assertThat(rig.await(rig.admin().status()).nodes().getFirst().state())
            .isEqualTo(LogStatus.State.DAMAGED);
      }
    }
    assertThat(refusals).isPositive();
  }

  @Test
  void aLoneNodeDoesNotTakeADamagedWriteThatItHasJustAcknowledgedForATornOne() {
    Rig rig = Rig.of(1);
    rig.write(rig.writer("a"), 1, 3);
    rig.host("a").kill();
    rig.host("s1").powerLoss();
    damage(rig, "s1", 3);
    rig.start("s1");
    rig.run(500);
    assertThat(rig.await(rig.admin().status()).nodes().getFirst().state())
        .isEqualTo(LogStatus.State.DAMAGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void givingUpDamageIsARecoveryLikeAnyOther(int members) {
    Rig rig = filled(members, 20);
    rig.cluster.nodes().forEach(node -> damage(rig, node.name(), 20));
    rig.restartAll();
    rig.run(500);
    assertThatThrownBy(() -> rig.await(rig.admin().recoverWithout("s1", Map.of("p1", 20L))))
        .hasMessageContaining("transactions 20 to 20");
    for (Cluster.Node node : rig.cluster.nodes()) {
      rig.await(rig.admin().recoverWithout(node.name()));
      rig.run(500);
    }
    assertThat(rig.writer("b").start().t()).isEqualTo(19);
    assertThat(rig.await(rig.admin().status()).group().recoveries()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 20})
  void damageToWhatHasBeenSealedCostsNothing(int sealedT) {
    Rig rig = filled(1, 22);
    rig.await(rig.admin().log().trim(sealedT));
    rig.run(300);
    damage(rig, "s1", sealedT);
    rig.restartAll();
    rig.run(500);
    assertThat(rig.votes("s1")).isTrue();
    rig.write(rig.writer("b"), 23, 23);
    rig.restartAll();
    rig.run(500);
    assertThat(rig.read(sealedT)).hasSize(23 - sealedT);
  }

  @Test
  void aTornWriteIsCutOffWithNoOperator() {
    for (int micros = 0; micros < 2500; micros += 100) {
      Rig rig = new Rig(micros, 1, 0);
      rig.run(100);
      LogWriter writer = rig.writer("a");
      rig.write(writer, 1, 2);
      LongStream.rangeClosed(3, 9).forEach(t -> writer.append(batch(t, "x".repeat(600))));
      rig.world.runFor(Duration.ofNanos(micros * 1000L));
      rig.host("a").kill();
      rig.restartAll();
      rig.run(100);
      assertThat(rig.writer("b").start().t()).isBetween(2L, 9L);
    }
  }

  @Test
  void membersDamagedInDifferentPlacesHealEachOther() {
    Rig rig = filled(3, 100);
    damage(rig, "s1", 10);
    damage(rig, "s2", 50);
    damage(rig, "s3", 90);
    rig.restartAll();
    rig.run(1000);
    assertThat(rig.writer("b").start().t()).isEqualTo(100);
    rig.run(200);
    rig.restartAll();
    rig.host("s2").kill();
    rig.host("s3").kill();
    rig.run(200);
    assertThat(rig.read(0)).hasSize(100);
  }

  @Test
  void aRecordDamagedOnEveryMemberStopsWrites() {
    Rig rig = filled(3, 20);
    List.of("s1", "s2", "s3").forEach(node -> damage(rig, node, 20));
    rig.restartAll();
    rig.run(2000);
    rig.restartAll();
    rig.run(2000);
    assertThat(rig.await(rig.admin().status()).nodes())
        .allMatch(node -> node.state() == LogStatus.State.DAMAGED);
  }

  @Test
  void damageOnARunningMemberIsFoundAndHealedWithNoReader() {
    Rig rig = filled(3, 100);
    damage(rig, "s1", 50);
    damage(rig, "s1", bytes("value"));
    rig.run(4000);
    assertThat(rig.figure("s1", "log_disk_failures")).isEqualTo(1);
    rig.host("s2").kill();
    rig.host("s3").kill();
    assertThat(rig.read(0)).hasSize(100);
    assertThat(Rig.text(rig.await(rig.admin().refs().peek("r")))).isEqualTo("1:value");
  }

  @Test
  void aMemberWithAnUnreadableSectorAnywhereMendsAndVotes() {
    filled(3, 40)
        .world
        .disk("s1")
        .files()
        .forEach((path, size) -> {
          for (int at : List.of(0, size / 2, size - 1)) {
            Rig rig = filled(3, 40);
            rig.world.disk("s1").setReadable(path, at, false);
            rig.restartAll();
            rig.run(8000);
            assertThat(rig.votes("s1")).as("%s at %d", path, at).isTrue();
            rig.host("s2").kill();
            rig.write(rig.writer("b"), 41, 42);
            rig.run(300);
            rig.host("s3").kill();
            assertThat(rig.read(0)).hasSize(42);
            assertThat(Rig.text(rig.await(rig.admin().refs().peek("r")))).isEqualTo("1:value");
          }
        });
  }

  @Test
  void aSalvageThatWasCutShortIsFinished() {
    Rig rig = filled(1, 20);
    Map<String, byte[]> files = new TreeMap<>();
    rig.world
        .disk("s1")
        .copy()
        .files()
        .forEach((path, bytes) -> files.put(path + ".salvaged", bytes));
    rig.startFrom("s1", new SimDisk.Image(files));
    rig.run(1000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @Test
  void filesThatAreGivenUpDoNotReplaceEarlierOnes() throws IOException {
    Disk disk = Rig.of(1).world.host("other", Role.STORAGE).disk();
    for (String content : List.of("first", "second")) {
      disk.replace(JournalFormat.path(1), bytes(content));
      GivenUp.everything(disk);
    }
    assertThat(disk.list("log"))
        .containsExactly("000000000001.2.given-up", "000000000001.given-up");
  }

  @Test
  void aRunningMemberMendsAnUnreadableSectorWithNoReader() {
    Rig rig = filled(3, 100);
    SimDisk disk = rig.world.disk("s1");
    String path = List.copyOf(disk.files().keySet()).get(disk.files().size() / 2);
    disk.setReadable(path, disk.files().get(path) / 2, false);
    rig.run(15_000);
    assertThat(rig.figure("s1", "log_disk_failures")).isPositive();
    assertThat(rig.votes("s1")).isTrue();
    rig.host("s2").kill();
    rig.host("s3").kill();
    assertThat(rig.read(0)).hasSize(100);
  }

  @Test
  void membersThatCanReadNothingWaitForTheirDisks() {
    Rig rig = filled(3, 20);
    rig.cluster.nodes().forEach(node -> setAllReadable(rig.world.disk(node.name()), false));
    rig.restartAll();
    rig.run(20_000);
    rig.cluster.nodes().forEach(node -> setAllReadable(rig.world.disk(node.name()), true));
    rig.run(3000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @Test
  void anEndThatNoMemberCanReadIsNotTakenForATornWrite() {
    Rig rig = filled(3, 100);
    List.of("s1", "s2", "s3").forEach(node -> setEndReadable(rig, node, false));
    rig.restartAll();
    rig.run(8000);
    assertThat(rig.await(rig.admin().status()).nodes())
        .allMatch(node -> node.state() == LogStatus.State.DAMAGED);
  }

  @Test
  void aLoneNodeGivesUpNothingThatItCannotRead() {
    Rig rig = filled(1, 20);
    setEndReadable(rig, "s1", false);
    rig.restartAll();
    rig.run(20_000);
    assertThat(rig.await(rig.admin().status()).nodes().getFirst().detail())
        .contains("has a sector that cannot be read");
    setEndReadable(rig, "s1", true);
    rig.run(2000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @Test
  void norDoesALoneMemberBesideOtherStorageNodes() {
    Rig rig = new Rig(1, 1, 1);
    rig.run(500);
    rig.write(rig.writer("a"), 1, 20);
    rig.host("a").kill();
    rig.run(300);
    setEndReadable(rig, "s1", false);
    Map.Entry<String, Integer> last =
        List.copyOf(rig.world.disk("s1").files().entrySet()).getLast();
    rig.restartAll();
    rig.run(20_000);
    assertThat(rig.world.disk("s1").files()).contains(last);
    setEndReadable(rig, "s1", true);
    rig.run(2000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void norDoesALoneMemberThatCannotReadItsGroup(int founders, boolean othersRun) {
    Rig rig = changed(founders, "s2");
    if (!othersRun) {
      List.of("s1", "s3").forEach(node -> rig.host(node).kill());
    }
    rig.host("s2").kill();
    SimDisk disk = rig.world.disk("s2");
    Map<String, Integer> before = disk.files();
    setAllReadable(disk, false);
    rig.start("s2");
    rig.run(20_000);
    assertThat(disk.files()).isEqualTo(before);
    setAllReadable(disk, true);
    List.of("s1", "s3").forEach(rig::start);
    rig.run(3000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2"})
  void aMemberOfAGrownGroupThatCannotReadItsGroupMendsAndVotes(String node) {
    Rig rig = changed(1, "s1", "s2", "s3");
    rig.host(node).kill();
    setAllReadable(rig.world.disk(node), false);
    rig.start(node);
    rig.run(20_000);
    assertThat(rig.votes(node)).isTrue();
    rig.host("s3").kill();
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerMembersThatKnowNothingDoNotMisleadALoneMember(boolean stillReading) {
    Rig rig = changed(3, "s2");
    rig.cluster.nodes().forEach(node -> rig.host(node.name()).kill());
    SimDisk disk = rig.world.disk("s2");
    Map<String, Integer> before = disk.files();
    setAllReadable(disk, false);
    for (String former : List.of("s1", "s3")) {
      if (stillReading) {
        rig.world.disk(former).slow(10_000_000);
        rig.start(former);
      } else {
        rig.startEmpty(former);
      }
    }
    rig.start("s2");
    rig.run(20_000);
    assertThat(disk.files()).isEqualTo(before);

    setAllReadable(disk, true);
    rig.run(3000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @Test
  void aLoneMemberThatOldDisksMisleadKeepsItsJournal() {
    Rig rig = Rig.of(3);
    Map<String, SimDisk.Image> old = new TreeMap<>();
    List.of("s1", "s3").forEach(node -> old.put(node, rig.world.disk(node).copy()));
    rig.await(rig.admin().changeGroup(rig.members("s2")));
    rig.write(rig.writer("a"), 1, 20);
    List.of("a", "s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    SimDisk disk = rig.world.disk("s2");
    // A member that 0.5.0 last ran has no marker.
    SimDisk.Image unmarked = disk.copy();
    unmarked.files().remove("alone");
    disk.restore(unmarked);
    setAllReadable(disk, false);
    old.forEach(rig::startFrom);
    rig.start("s2");
    rig.run(20_000);

    List.of("s1", "s2", "s3").forEach(node -> rig.host(node).kill());
    Map<String, byte[]> putBack = new TreeMap<>();
    disk.copy()
        .files()
        .forEach((path, bytes) -> {
          if (path.endsWith(".given-up")) {
            putBack.put(path.replace(".given-up", ""), bytes);
          }
        });
    assertThat(putBack).isNotEmpty();
    rig.startFrom("s2", new SimDisk.Image(putBack));
    rig.run(3000);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  @Test
  void formerMembersOnOldDisksDoNotMisleadALoneMember() {
    Rig rig = Rig.of(3);
    Map<String, SimDisk.Image> old = new TreeMap<>();
    List.of("s1", "s3").forEach(node -> old.put(node, rig.world.disk(node).copy()));
    rig.await(rig.admin().changeGroup(rig.members("s2")));
    rig.write(rig.writer("a"), 1, 20);
    List.of("a", "s2").forEach(node -> rig.host(node).kill());
    setAllReadable(rig.world.disk("s2"), false);
    old.forEach(rig::startFrom);
    rig.start("s2");
    rig.run(20_000);

    setAllReadable(rig.world.disk("s2"), true);
    rig.run(3000);
    old.keySet().forEach(node -> rig.host(node).kill());
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
  }

  /** Returns three nodes, of which some have taken the log over and then written to it. */
  private static Rig changed(int founders, String... members) {
    Rig rig = new Rig(1, founders, 3 - founders);
    rig.run(500);
    rig.await(rig.changeAsBefore(rig.members(members)));
    rig.run(1000);
    try (LogWriter writer = rig.writer("a")) {
      rig.write(writer, 1, 20);
    }
    rig.run(300);
    return rig;
  }

  private static void setAllReadable(SimDisk disk, boolean readable) {
    disk.files()
        .forEach((path, size) -> {
          for (int at = 0; at < size; at += 512) {
            disk.setReadable(path, at, readable);
          }
        });
  }

  private static void setEndReadable(Rig rig, String node, boolean readable) {
    SimDisk disk = rig.world.disk(node);
    Map.Entry<String, Integer> last = List.copyOf(disk.files().entrySet()).getLast();
    disk.setReadable(last.getKey(), last.getValue() - 1, readable);
  }

  @Test
  void aFullDiskOrAFailedSyncMakesAMemberStandAsideAndComeBack() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    rig.world.disk("s1").capacity(rig.world.disk("s1").usedBytes() + 500);
    rig.write(writer, 1, 50);
    rig.run(2500);
    assertThat(rig.await(rig.admin().status()).nodes().getFirst().detail()).contains("No space");
    rig.world.disk("s1").capacity(Long.MAX_VALUE);
    rig.run(1500);
    rig.world.disk("s2").failSyncs(1);
    rig.write(writer, 51, 100);
    assertThat(rig.votes("s2")).isFalse();
    rig.run(1500);
    rig.host("s3").kill();
    rig.write(writer, 101, 110);
  }

  @Test
  void aFullDiskIsNamedToAWriterAndByTheNodeUntilThereIsRoom() {
    Rig rig = filled(1, 3);
    assertThat(rig.host("s1").metrics().troubles()).isEmpty();
    rig.world.disk("s1").capacity(0);
    assertThatThrownBy(() -> rig.write(rig.writer("b"), 4, 4)).isInstanceOf(VarveException.class);
    for (int i = 0; i < 30; i++) {
      rig.run(100);
      assertThat(rig.host("s1").metrics().troubles())
          .singleElement()
          .asString()
          .contains("No space");
    }
    for (int asked = 0; asked < 10_000; asked++) {
      CompletableFuture<?> tenure = rig.admin().log().tenure();
      assertThatThrownBy(() -> rig.await(tenure)).hasMessageContaining("No space left on device");
    }
    assertThatThrownBy(() -> rig.writer("c")).hasMessageContaining("No space left on device");
    rig.world.disk("s1").capacity(Long.MAX_VALUE);
    rig.run(1500);
    assertThat(rig.host("s1").metrics().troubles()).isEmpty();
  }

  @Test
  void aMemberWhoseOwnTailFilledItsDiskComesBackOnceTheOthersTrim() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    rig.world.disk("s1").capacity(40_000);
    rig.write(writer, 1, 500);
    rig.run(2500);
    assertThat(rig.votes("s1")).isFalse();
    rig.await(rig.admin().log().trim(490));
    rig.run(3000);
    rig.host("s2").kill();
    rig.write(writer, 501, 510);
  }

  @Test
  void theDiskOfAnotherDatabaseIsRefusedAndLeftAlone() {
    Rig rig = filled(1, 3);
    Map<String, Integer> before = rig.world.disk("s1").files();
    Cluster other = new Cluster(new UUID(3, 4), rig.cluster.nodes());
    LogNode.start(rig.world.host(other.node("s1")), other, Rig.SMALL);
    rig.run(3000);
    assertThat(rig.await(rig.admin().status()).nodes().getFirst().detail())
        .contains("belongs to database " + rig.cluster.database());
    assertThat(rig.world.disk("s1").files()).isEqualTo(before);
  }

  @Test
  void aMemberWhoseFilesAreRemovedUnderItCatchesUp() throws IOException {
    Rig rig = sealed(3);
    removeLog(rig, "s1");
    rig.run(300);
    assertThat(rig.votes("s1")).isFalse();
    rig.run(2000);
    assertThat(rig.votes("s1")).isTrue();
    removeLog(rig, "s2");
    rig.run(2500);
    removeLog(rig, "s3");
    rig.restartAll();
    rig.run(500);
    assertThat(rig.writer("b").start().t()).isEqualTo(20);
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:value");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersWhoseFilesAreAllRemovedFoundNoNewDatabase(int members) throws IOException {
    Rig rig = sealed(members);
    for (Cluster.Node node : rig.cluster.nodes()) {
      removeLog(rig, node.name());
    }
    rig.run(3000);
    rig.restartAll();
    rig.run(3000);
    assertThat(rig.await(rig.admin().status()).nodes())
        .allMatch(node -> node.state() == LogStatus.State.DAMAGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void foundersThatAllStartOnEmptyDisksDoNotVote(int members) {
    Rig rig = filled(members, 20);
    rig.cluster.nodes().forEach(node -> rig.host(node.name()).kill());
    rig.cluster.nodes().forEach(node -> rig.startEmpty(node.name()));
    rig.run(3000);
    assertThat(rig.cluster.nodes()).noneMatch(node -> rig.votes(node.name()));
    assertThat(rig.await(rig.admin().status()).nodes())
        .allMatch(node -> node.detail().contains("waits for varve create"));
  }

  @Test
  void aStartWithNoDiskMountedDoesNotMakeALaggingLogTheTruth() {
    Rig rig = filled(3, 1);
    rig.host("s3").kill();
    rig.write(rig.writer("b"), 2, 20);
    List.of("b", "s1", "s2").forEach(node -> rig.host(node).kill());
    SimDisk.Image whole = rig.world.disk("s1").copy();
    SimDisk.Image lagging = rig.world.disk("s3").copy();
    rig.cluster.nodes().forEach(node -> rig.startEmpty(node.name()));
    rig.run(3000);

    rig.startFrom("s3", lagging);
    rig.run(3000);
    assertThatThrownBy(() -> rig.writer("c")).isInstanceOf(VarveException.class);
    rig.startFrom("s1", whole);
    rig.run(3000);
    assertThat(rig.writer("d").start().t()).isEqualTo(20);
  }

  private static Rig sealed(int members) {
    Rig rig = filled(members, 20);
    rig.await(rig.admin().log().trim(20));
    rig.run(1000);
    return rig;
  }

  private static void removeLog(Rig rig, String node) throws IOException {
    Disk disk = rig.host(node).disk();
    for (long file : JournalFormat.files(disk)) {
      disk.delete(JournalFormat.path(file));
    }
    disk.syncDirectory(JournalFormat.DIRECTORY);
  }

  @Test
  void aLogThatIsOverwrittenInPlaceAcknowledgesNothingMore() throws IOException {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    SimDisk.Image earlier = rig.world.disk("s1").copy();
    rig.write(writer, 1, 5);
    rig.run(500);
    rig.host("s3").pause();
    for (var file : earlier.files().entrySet()) {
      try (var same = rig.host("s1").disk().open(file.getKey())) {
        same.truncate(file.getValue().length);
      }
    }
    assertThat(rig.failure(writer.append(Rig.batch(6, "x")))).isNotNull();
    assertThat(rig.votes("s1")).isFalse();
  }

  @Test
  void aMemberWhoseDiskHangsSaysSoAndQueuesNothingMore() {
    Rig rig = Rig.of(3);
    var refs = rig.client("indexer", Role.INDEXER).refs();
    SimDisk disk = rig.world.disk("s1");
    disk.hang(true);
    for (int version = 0; version < 300; version++) {
      rig.await(refs.compareAndSet("r", version, new byte[10_000]));
      rig.run(200);
    }
    assertThat(rig.await(rig.admin().status()).nodes().getFirst().state())
        .isEqualTo(LogStatus.State.DISK_FAILED);

    LongAdder queued = new LongAdder();
    disk.watch((_, bytes) -> queued.add(bytes.length));
    disk.hang(false);
    rig.run(2000);
    assertThat(queued.sum()).isLessThan(1_000_000);
    rig.host("s2").kill();
    assertThat(rig.await(refs.read("r")).version()).isEqualTo(300);
  }
}
