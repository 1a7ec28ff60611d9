package dev.varve.quorum;

import static dev.varve.quorum.Rig.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.LogWriter;
import dev.varve.storage.tail.TailClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator gives up s1, which alone holds transactions 2 to 6 and is only frozen. */
class RecoveryTest {
  private final Rig rig = new Rig(1, 3, 1);

  private void loseTheEnd() {
    rig.run(500);
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 1);
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("kept")));
    rig.run(500);
    rig.host("s3").kill();
    SimDisk.Image old = rig.world.disk("s2").copy();
    rig.write(writer, 2, 6);
    rig.await(rig.admin().refs().compareAndSet("r", 1, Rig.bytes("lost")));
    rig.run(500);
    rig.host("a").kill();
    rig.host("s1").pause();
    rig.startFrom("s2", old);
    rig.start("s3");
    rig.run(500);
  }

  private LogWriter recover() {
    loseTheEnd();
    rig.await(rig.admin().recoverWithout("s1"));
    rig.run(500);
    LogWriter next = rig.writer("b");
    rig.await(next.append(batch(2, "new")));
    rig.run(100);
    return next;
  }

  @Test
  void theMemberThatWakesChangesNothing() {
    LogWriter writer = recover();
    rig.host("s1").resume();
    rig.run(2000);
    rig.await(writer.append(batch(3, "newer")));
    rig.run(100);
    for (int reader = 0; reader < 20; reader++) {
      assertThat(rig.read(0)).containsExactly("x", "new", "newer");
    }
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:kept");
  }

  @Test
  void aNewPeerDoesNotBelieveItWhileItIsCutOffFromTheOthers() {
    recover();
    rig.world.network().partition(List.of("s1"), List.of("s2", "s3"));
    rig.host("s1").resume();
    for (int reader = 0; reader < 20; reader++) {
      TailClient tail = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
      assertThat(Rig.text(rig.await(tail.peek("r")))).isEqualTo("1:kept");
      assertThat(rig.await(tail.read(2, 1000)).frames()).isEmpty();
    }
  }

  @Test
  void anotherNodeMayTakeItsPlaceButNotItself() {
    recover();
    rig.host("s1").resume();
    assertThat(rig.await(rig.admin().hasBeenMember("s1"))).isTrue();
    assertThat(rig.failure(rig.admin().changeGroup(rig.members("s1", "s2", "s3"))))
        .isEqualTo(ErrorCode.INVALID);
    rig.await(rig.admin().changeGroup(rig.members("s2", "s3", "s4")));
    rig.run(500);
    rig.host("s2").kill();
    assertThat(rig.writer("c").start().t()).isEqualTo(2);
  }

  @Test
  void nothingIsGivenUpThatARunningNodeHolds() {
    loseTheEnd();
    assertThatThrownBy(
            () -> rig.await(rig.admin().recoverWithout("s1", Map.of("p1", 6L, "p2", 1L))))
        .hasMessageContainingAll("transactions 2 to 6", "stop p1, and");
    rig.host("s1").resume();
    rig.run(1000);
    assertThat(rig.writer("b").start().t()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatStayedSetsADiskFromBeforeTheRecoveryAside(boolean allRestart) {
    rig.run(500);
    LogWriter writer = rig.writer("a");
    rig.host("s3").kill();
    rig.write(writer, 1, 6);
    rig.run(500);
    SimDisk.Image volume = rig.world.disk("s2").copy();
    List.of("a", "s1").forEach(name -> rig.host(name).kill());
    rig.startEmpty("s2");
    rig.start("s3");
    rig.run(500);
    rig.await(rig.admin().recoverWithout("s1"));
    rig.run(500);
    rig.await(rig.writer("b").append(batch(1, "new")));
    rig.run(500);
    rig.startFrom("s2", volume);
    if (allRestart) {
      rig.start("s3");
    }
    rig.run(3000);
    assertThat(rig.votes("s2")).isTrue();
    rig.host("s3").kill();
    assertThat(rig.read(0)).containsExactly("new");
  }

  @Test
  void aMinorityGivesNobodyUp() {
    rig.run(500);
    rig.world.network().partition(List.of("s1", "s2"), List.of("s3", "admin"));
    assertThat(rig.failure(rig.admin().recoverWithout("s1"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void twoOfFiveAreGivenUpInTurn() {
    Rig five = Rig.of(5);
    five.write(five.writer("a"), 1, 5);
    List.of("a", "s1", "s2").forEach(name -> five.host(name).kill());
    five.startEmpty("s3");
    five.run(500);
    five.await(five.admin().recoverWithout("s1"));
    five.run(500);
    assertThat(five.votes("s3")).as("s2 may hold what s3 has lost").isFalse();
    five.await(five.admin().recoverWithout("s2"));
    five.run(500);
    assertThat(five.writer("b").start().t()).isEqualTo(5);
  }

  @Test
  void aRecoveryThatNoMemberSavedCanBeRunAgainByTheSameClient() {
    QuorumClient admin = recoverUnsaved();
    assertThat(rig.await(admin.status()).group().includes("s1")).isTrue();
    assertThatThrownBy(() -> rig.await(admin.recoverWithout("s1", Map.of("p1", 6L))))
        .hasMessageContaining("transactions 2 to 6");
    rig.await(admin.recoverWithout("s1"));
    rig.run(500);
    assertThat(rig.votes("s2")).isTrue();
    assertThat(Rig.text(rig.await(admin.refs().read("r")))).isEqualTo("1:kept");
  }

  @Test
  void butNotOnceTheMemberIsBack() {
    QuorumClient admin = recoverUnsaved();
    rig.host("s1").resume();
    rig.run(1000);
    assertThatThrownBy(() -> rig.await(admin.recoverWithout("s1")))
        .hasMessageContaining("s1 is answering");
    assertThat(rig.writer("b").start().t()).isEqualTo(6);
  }

  private QuorumClient recoverUnsaved() {
    loseTheEnd();
    SimDisk.Image second = rig.world.disk("s2").copy();
    SimDisk.Image third = rig.world.disk("s3").copy();
    QuorumClient admin = rig.admin();
    rig.await(admin.recoverWithout("s1"));
    rig.startFrom("s2", second);
    rig.startFrom("s3", third);
    rig.run(500);
    return admin;
  }

  @Test
  void aClientThatHeardOfAnUnsavedRecoveryGoesOnOnceTheMemberIsBack() {
    QuorumClient client = recoverUnsaved();
    rig.host("s1").resume();
    rig.run(10_000);
    assertThat(rig.failure(client.refs().read("r"))).isNull();
  }
}
