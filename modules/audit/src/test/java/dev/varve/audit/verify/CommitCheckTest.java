package dev.varve.audit.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.audit.Rig;
import dev.varve.segments.KeeperAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitCheckTest {
  private final Rig rig = Rig.withClaims(1, 3);
  private final CommitCheck writes = new CommitCheck(rig.admin, rig.cluster);

  private List<String> objections(String node) {
    return rig.world.run(() -> writes.objections(Set.of(node)));
  }

  private void cut(String one, String other) {
    rig.world.network().drop(m -> m.from().equals(one) && m.to().equals(other));
  }

  @Test
  void besideADiskThatHasJustHungOnlyItsOwnNodeMayGo() {
    assertThat(objections("storage-1")).isEmpty();
    rig.world.disk("storage-2").hang(true);
    assertThat(objections("storage-1"))
        .singleElement()
        .asString()
        .contains("storage-2: its disk has not answered");
    assertThat(objections("storage-2")).isEmpty();
    assertThat(rig.host("storage-2").metrics().troubles()).isNotEmpty();
    rig.world.disk("storage-2").hang(false);
    assertThat(objections("storage-1")).isEmpty();
  }

  @Test
  void theMemberThatAloneJoinsTheOthersStays() {
    cut("storage-1", "storage-2");
    assertThat(objections("storage-3")).singleElement().asString().contains("no quorum");
    assertThat(objections("storage-1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"transactor-1", "indexer-1"})
  void aMemberStaysIfTheLastOfARoleNeedsIt(String node) {
    rig.host("indexer-2").kill();
    cut(node, "storage-2");
    assertThat(objections("storage-3"))
        .singleElement()
        .asString()
        .contains(node + " reaches no quorum");
    assertThat(objections("storage-2")).isEmpty();
  }

  @Test
  void aStandbyThatReachesTheLogAndTooFewKeepersFailsAndIsNotCountedOn() {
    rig.world.run(
        () -> new KeeperAdmin(rig.admin, rig.cluster, rig.quorum.refs()).drain("storage-1"));
    cut("indexer-2", "storage-2");
    assertThat(objections("indexer-1"))
        .singleElement()
        .asString()
        .contains("indexer-2 reaches too few keepers");
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.host("indexer-2").metrics().troubles())
        .anyMatch(why -> why.contains("too few storage nodes"));
  }

  @Test
  void aTransactorWhoseDatesTheMembersThatStayWouldRefuseIsNotCountedOn() {
    rig.host("storage-2").jumpClock(Duration.ofMinutes(-1));
    assertThat(objections("storage-2")).isEmpty();
    assertThat(objections("storage-1")).singleElement().asString().contains("clock");
    assertThatThrownBy(() -> rig.world.await(rig.quorum.exchangeMembers("storage-1", null)))
        .hasMessageContaining("clock");
    rig.host("transactor-1").jumpClock(Duration.ofSeconds(30));
    assertThat(objections("storage-2")).singleElement().asString().contains("clock");
  }

  @Test
  void aDeadMemberIsNotRemovedBesideASlowClock() {
    rig.host("storage-2").jumpClock(Duration.ofMinutes(-1));
    rig.host("storage-3").kill();
    rig.write(1);
    assertThatThrownBy(() -> rig.world.await(rig.quorum.exchangeMembers("storage-3", null)))
        .hasMessageContaining("clock");
  }
}
