package dev.varve.quorum;

import static dev.varve.quorum.Rig.batch;
import static dev.varve.quorum.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogWriter;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestartTest {
  private final Rig rig = Rig.of(3);
  private final SimNetwork network = rig.world.network();

  @Test
  void anOldDiskAndALaggingMemberMakeNoQuorum() {
    LogWriter writer = rig.writer("a");
    SimDisk.Image old = rig.world.disk("s1").copy();
    network.isolate("s3");
    rig.write(writer, 1, 5);
    rig.await(rig.admin().refs().compareAndSet("r", 0, bytes("kept")));
    rig.host("a").kill();
    rig.host("s2").pause();
    rig.startFrom("s1", old);
    network.heal();
    rig.run(2000);
    assertThat(rig.failure(rig.client("b", Role.TRANSACTOR).log().acquire("b", true)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.failure(rig.admin().refs().read("r"))).isEqualTo(ErrorCode.UNAVAILABLE);
    rig.host("s2").resume();
    rig.run(500);
    rig.host("s2").kill();
    assertThat(rig.writer("b").start().t()).isEqualTo(5);
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:kept");
  }

  @Test
  void aRestartedMemberDoesNotFollowADeposedWriter() {
    LogWriter deposed = rig.writer("a");
    network.partition(List.of("a", "s3"), List.of("b", "s1", "s2"));
    rig.await(rig.writer("b").append(batch(1, "new")));
    network.heal();
    network.partition(List.of("a", "s3", "s1"), List.of("b", "s2"));
    rig.startEmpty("s1");
    assertThat(rig.failure(deposed.append(batch(1, "old")))).isNotNull();
    network.heal();
    rig.run(500);
    assertThat(rig.read(0)).containsExactly("new");
  }

  @Test
  void anAckGivenBeforeARestartIsNotCountedAfterIt() {
    LogWriter writer = rig.writer("a");
    SimNetwork.Trap toS2 = network.hold(m -> m.to().equals("s2") && m.rpc().equals("log.append"));
    network.cut("a", "s3");
    network.drop(SimNetwork.requests("log.copy").and(m -> m.to().equals("s1")));
    CompletableFuture<Unit> append = writer.append(batch(1, "x"));
    rig.run(10);
    network.cut("a", "s1");
    rig.startEmpty("s1");
    rig.world.runUntil(() -> rig.votes("s1"));
    toS2.close();
    rig.run(500);
    assertThat(append).as("only s2 holds the record").isNotDone();
  }

  @Test
  void aPromiseGivenBeforeARestartIsNotCountedAfterIt() {
    LogWriter writer = rig.writer("a");
    network.cut("a", "s1");
    SimNetwork.Trap toS2 = network.hold(m -> m.to().equals("s2") && m.rpc().equals("log.promise"));
    network.cut("b", "s3");
    CompletableFuture<LogWriter> rival = rig.client("b", Role.TRANSACTOR).log().acquire("b", true);
    rig.run(10);
    rig.startEmpty("s1");
    rig.world.runUntil(() -> rig.votes("s1"));
    network.heal();
    network.isolate("s2");
    rig.await(writer.append(batch(1, "x")));
    rig.host("a").kill();
    network.heal();
    network.partition(List.of("s2"), List.of("s1", "s3"));
    toS2.close();
    assertThat(rig.failure(rival)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.figure("s1", "log_epoch")).isEqualTo(writer.epoch());
  }

  @Test
  void allRestartAtOnceAndOneDiskIsEmpty() {
    LogWriter writer = rig.writer("a");
    network.isolate("s3");
    rig.write(writer, 1, 50);
    rig.host("a").kill();
    rig.restartAll();
    rig.startEmpty("s1");
    network.heal();
    rig.run(1000);
    assertThat(rig.read(0)).hasSize(50);
    assertThat(rig.writer("b").epoch()).isGreaterThan(writer.epoch());
  }

  @Test
  void anOperatorGivesUpAMemberThatWentMissingDuringARestart() {
    rig.write(rig.writer("a"), 1, 5);
    rig.restartAll();
    rig.host("s3").kill();
    rig.run(3000);
    QuorumClient admin = rig.admin();
    assertThat(rig.await(admin.status()).nodes().stream().map(node -> node.state().name()))
        .containsExactly("RECOVERING", "RECOVERING", "UNREACHABLE");
    assertThat(rig.failure(admin.recoverWithout("s2"))).isEqualTo(ErrorCode.INVALID);
    rig.await(admin.recoverWithout("s3"));
    rig.run(500);
    LogWriter writer = rig.writer("b");
    LogStatus status = rig.await(admin.status());
    assertThat(List.of(status.hasQuorum(), status.epoch(), status.committedT()))
        .containsExactly(true, writer.epoch(), 5L);
    assertThat(status.writer()).isEqualTo("b");
  }

  @Test
  void twoEmptyDisksDoNotMakeALaggingLogTheTruth() {
    SimDisk.Image volume = loseTwoDisks();
    rig.restartAll();
    rig.run(3000);
    assertThat(List.of("s1", "s2", "s3")).noneMatch(rig::votes);
    rig.startFrom("s1", volume);
    rig.run(1000);
    assertThat(rig.writer("b").start().t()).isEqualTo(5);
  }

  @Test
  void anOperatorGivesUpWhatTwoEmptyDisksHeld() {
    loseTwoDisks();
    assertThat(rig.await(rig.admin().status()).nodes().stream().map(node -> node.state().name()))
        .containsExactly("DAMAGED", "DAMAGED", "RECOVERING");
    assertThat(rig.await(rig.admin().recoverWithout("s1"))).isTrue();
    rig.run(1000);
    assertThat(List.of("s1", "s2", "s3")).allMatch(rig::votes);
    assertThat(rig.writer("b").start().t()).isEqualTo(1);
  }

  @Test
  void disksThatWereGivenUpComeBackOneAtATime() {
    Map<String, SimDisk.Image> volumes = new TreeMap<>();
    rig.write(rig.writer("a"), 1, 5);
    rig.run(500);
    List.of("a", "s1", "s2", "s3").forEach(name -> rig.host(name).kill());
    for (String name : List.of("s1", "s2")) {
      volumes.put(name, rig.world.disk(name).copy());
      rig.startEmpty(name);
    }
    rig.start("s3");
    rig.run(3000);
    rig.await(rig.admin().recoverWithout("s1"));
    rig.run(1000);
    rig.write(rig.writer("b"), 6, 8);
    rig.host("b").kill();
    volumes.forEach((name, volume) -> {
      rig.startFrom(name, volume);
      rig.run(3000);
      assertThat(List.of("s1", "s2", "s3")).allMatch(rig::votes);
    });
    assertThat(rig.writer("c").start().t()).isEqualTo(8);
  }

  @Test
  void aLoneMemberThatOnceHadOthersDoesNotVoteEmpty() {
    Rig lone = new Rig(1, 1, 1);
    lone.run(500);
    lone.write(lone.writer("a"), 1, 5);
    lone.await(lone.admin().changeGroup(lone.members("s2")));
    lone.run(6000);
    lone.host("a").kill();
    lone.startEmpty("s2");
    lone.run(3000);
    assertThat(lone.votes("s2")).isFalse();
  }

  /** Returns the disk that s1 had. */
  private SimDisk.Image loseTwoDisks() {
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 1);
    rig.run(500);
    rig.host("s3").kill();
    rig.write(writer, 2, 5);
    List.of("a", "s1", "s2").forEach(name -> rig.host(name).kill());
    SimDisk.Image volume = rig.world.disk("s1").copy();
    rig.startEmpty("s1");
    rig.startEmpty("s2");
    rig.start("s3");
    rig.run(3000);
    return volume;
  }

  @Test
  void foundersHoldOneAccessListBeforeTheyVoteThoughFoundingWasCutShort() {
    Rig blank = Rig.of(3);
    List.of("s1", "s2", "s3").forEach(blank::startEmpty);
    blank.run(500);
    AccessList first = new AccessList(List.of(), List.of("old admin 00"), List.of());
    try (var _ =
        blank
            .world
            .network()
            .drop(m -> m.rpc().equals("log.first-access") && m.to().equals("s2"))) {
      assertThat(blank.failure(blank.admin().found(first, () -> {}))).isNotNull();
    }
    assertThat(blank.votes("s1")).isFalse();

    blank.await(blank.admin().found(AccessList.EMPTY, () -> {}));
    blank.restartAll();
    blank.run(500);
    assertThat(AccessList.of(blank.await(blank.admin().refs().read(AccessList.REF))))
        .isEqualTo(first);
    assertThat(blank.await(blank.admin().refs().compareAndSet(AccessList.REF, 1, first.encode())))
        .isTrue();
  }

  @Test
  void aMemberThatIsCutOffFailsItsHealth() {
    Rig group = Rig.of(3);
    group.world.network().isolate("s3");
    group.run(12_000);
    assertThat(group.host("s3").metrics().troubles())
        .singleElement()
        .asString()
        .contains("no quorum");
    assertThat(group.host("s1").metrics().troubles()).isEmpty();
    group.world.network().heal();
    group.run(2000);
    assertThat(group.host("s3").metrics().troubles()).isEmpty();
  }

  @Test
  void fiveMembersResumeOnceEveryLostOneRunsOnAnEmptyDisk() {
    Rig group = Rig.of(5);
    group.write(group.writer("a"), 1, 2);
    List.of("s1", "s2").forEach(name -> group.host(name).kill());
    group.start("s3");
    group.startEmpty("s1");
    group.run(2000);
    assertThat(group.votes("s3")).isFalse();
    group.startEmpty("s2");
    group.run(2000);
    assertThat(group.writer("b").start().t()).isEqualTo(2);
  }

  @Test
  void aMemberThatMissedAPurgeKeepsNoValueThatWasReplacedBeforeIt() {
    Rig group = Rig.of(3);
    Refs refs = group.client("a", Role.TRANSACTOR).refs();
    String name = Refs.WRITERS + "verdicts";
    group.await(refs.compareAndSet(name, 0, Rig.bytes("a secret")));
    group.run(500);
    group.host("s3").kill();
    group.await(refs.compareAndSet(name, 1, Rig.bytes("erased")));
    group.await(refs.compareAndSet(Refs.PURGE, 0, Rig.bytes("erased")));
    SimDisk.Image stale = group.world.disk("s3").copy();
    // The copies of the refs arrive in any order.
    for (int start = 0; start < 10; start++) {
      group.startFrom("s3", stale);
      group.run(3000);
      assertThat(group.world.disk("s3").copy().files().values())
          .noneMatch(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("a secret"));
    }
  }
}
