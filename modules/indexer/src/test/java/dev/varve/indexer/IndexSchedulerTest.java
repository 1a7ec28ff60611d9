package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Standbys take on part of a backlog, and losing one costs only time. */
class IndexSchedulerTest {
  @Test
  void standbysFlushAndMergeAnImportAndGoingLiveLeavesNoSmallRunsBehind() {
    Rig rig = new Rig(1, true);
    List<SimHost> hosts = startThree(rig);
    rig.putTime = () -> Duration.ofMillis(20);
    rig.write(3000);
    rig.awaitIndexed();
    rig.watermark(1, true);
    rig.settleAndCheck();

    assertThat(hosts.getFirst().metrics().values()).containsEntry("indexer_failures", 0.0);
    assertThat(hosts.subList(1, 3))
        .allMatch(host -> host.metrics().values().get("indexer_helped") > 10);
    assertThat(rig.catalog().root().runs())
        .filteredOn(run -> run.datoms() < rig.config.runTiers().largeSize())
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void standbysThatFreezeDieOrRestartWithTasksInHandLoseNothing() {
    for (int seed = 0; seed < 12; seed++) {
      Rig rig = new Rig(seed, true);
      List<SimHost> hosts = startThree(rig);
      rig.putTime = () -> Duration.ofMillis(rig.world.random().nextInt(50));
      rig.write(1500);
      rig.world.runFor(Duration.ofMillis(200 + rig.world.random().nextInt(1000)));
      hosts.get(1).pause();
      hosts.get(2).kill();
      if (seed % 2 == 0) {
        rig.start("c");
      }
      rig.awaitIndexed();
      hosts.get(1).resume();
      rig.settleAndCheck();
    }
  }

  @Test
  void aStandbyThatAnswersButHardlyWorksHoldsNoFlushUp() {
    Rig rig = new Rig(1, true);
    startThree(rig);
    rig.putTime = () -> Duration.ofMillis(20);
    rig.extraPutTime = Map.of("b", Duration.ofMinutes(10));
    rig.write(500);
    rig.awaitIndexed();
    assertThat(rig.readLog(rig.reader)).isEqualTo(rig.log.frames());
  }

  private static List<SimHost> startThree(Rig rig) {
    rig.crew = List.of("a", "b", "c");
    SimHost active = rig.start("a").host();
    rig.world.runFor(Duration.ofMillis(300));
    return List.of(active, rig.start("b").host(), rig.start("c").host());
  }
}
