package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogWriter;
import org.junit.jupiter.api.Test;

/** What the members must get over with neither a writer nor an operator. */
class UnattendedTest {
  private final Rig rig = Rig.of(3);
  private final SimNetwork network = rig.world.network();

  @Test
  void theLastCommitIsReadableAfterTheWriterAndAForcingStandbyAreLost() {
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 3);
    rig.host("a").kill();
    SimNetwork.Trap appends = network.drop(SimNetwork.requests("log.append"));
    rig.client("b", Role.TRANSACTOR).log().acquire("b", true);
    rig.world.runUntil(() -> appends.caught() > 0);
    rig.host("b").kill();
    appends.close();
    rig.run(30_000);
    assertThat(rig.read(0)).as("three were acknowledged").hasSize(3);
  }

  @Test
  void oneFailedSyncWhileAnotherMemberIsDownStopsWritesOnlyForAWhile() {
    LogWriter writer = rig.writer("a");
    rig.host("s3").kill();
    rig.write(writer, 1, 3);
    rig.run(500);
    rig.world.disk("s2").failSyncs(1);
    rig.failure(writer.append(Rig.batch(4, "x")));
    rig.run(60_000);
    assertThat(rig.figure("s2", "log_disk_failures")).isEqualTo(1);
    assertThat(rig.votes("s2")).as("s2 never restarted, and kept all that it had synced").isTrue();
    assertThat(rig.writer("b").start().t()).isBetween(3L, 4L);
  }

  @Test
  void aMemberWhoseDiskGoesBackWhileItStandsAsideDoesNotVote() {
    LogWriter writer = rig.writer("a");
    rig.host("s3").kill();
    rig.write(writer, 1, 3);
    rig.run(500);
    rig.world.disk("s2").failSyncs(1);
    writer.append(Rig.batch(4, "x"));
    rig.run(100);
    for (String file : rig.world.disk("s2").files().keySet()) {
      rig.await(
          rig.host("s2")
              .spawn(() -> {
                rig.host("s2").disk().delete(file);
                return Unit.UNIT;
              }));
    }
    rig.run(10_000);
    assertThat(rig.votes("s2")).isFalse();
  }

  @Test
  void storageThatWinsAnEpochAppendsNoTransaction() {
    LogWriter writer = rig.await(rig.client("x", Role.STORAGE).log().acquire("x", true));
    assertThat(rig.failure(writer.append(Rig.batch(1, "x")))).isNotNull();
    assertThat(rig.writer("a").start().t()).isZero();
  }
}
