package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.storage.LogWriter;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a peer is told when it asks whether it is current. */
class GlanceTest {
  @Test
  void membersThatHaveRestartedLeaveOutNothingThatWasAcknowledged() {
    Rig rig = Rig.of(3);
    rig.write(rig.writer("t1"), 1, 3);
    rig.host("t1").kill();
    rig.restartAll();
    TailClient tail = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
    List<Glanced> answers = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      tail.glance(AccessList.REF, Long.MAX_VALUE).thenAccept(answers::addAll);
      rig.run(1);
    }
    assertThat(answers)
        .filteredOn(Glanced::suffices)
        .extracting(Glanced::reachedT)
        .containsOnly(3L);
  }

  @Test
  void aLaggingVoterAndAnEmptyMemberDoNotPassForAQuorum() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("t1");
    rig.world.network().isolate("s3");
    rig.write(writer, 1, 3);
    List.of("t1", "s1", "s2").forEach(name -> rig.host(name).kill());
    rig.run(5000);
    rig.startEmpty("s2");
    rig.world.network().heal();
    rig.run(2000);
    TailClient tail = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
    assertThat(rig.await(tail.glance(AccessList.REF, Long.MAX_VALUE)))
        .isNotEmpty()
        .noneMatch(Glanced::suffices);
  }
}
