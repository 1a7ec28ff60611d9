package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.simhost.SimNetwork;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What could fill the disks does not wait for the grace that readers get. */
class GarbageTest {
  private final Rig rig = new Rig(1, false);

  GarbageTest() {
    IndexerConfig tiny = rig.config;
    IndexerConfig.Timing timing = tiny.timing();
    rig.config =
        new IndexerConfig(
            tiny.flushAfterFacts(),
            new IndexerConfig.Timing(
                timing.poll(),
                timing.flush(),
                timing.idle(),
                timing.lease(),
                Duration.ofMinutes(5)),
            tiny.limits(),
            tiny.runTiers(),
            tiny.logTiers(),
            tiny.runs(),
            tiny.stretches());
  }

  private List<SegmentId.Job> dead() {
    return rig.catalog().dead(rig.segments.jobs().join());
  }

  @Test
  void whatAFailedJobWroteIsDeletedAtOnce() {
    rig.start("a");
    rig.world.runFor(Duration.ofSeconds(15));
    try (var _ = rig.world.network().drop(SimNetwork.requests("blocks"))) {
      rig.write(5);
      rig.world.runFor(Duration.ofSeconds(2));
      assertThat(rig.segments.jobs().join()).isNotEmpty();
    }
    rig.awaitIndexed();
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(dead()).isEmpty();
  }

  @Test
  void replacedRunsAreDeletedThoughNoTermCanBegin() {
    Rig.Node first = rig.start("a");
    rig.write(200);
    rig.awaitIndexed();
    first.host().kill();
    assertThat(dead()).anyMatch(job -> Term.Kind.of(job) == Term.Kind.RUN);
    rig.world.network().drop(SimNetwork.requests("ref"));
    rig.start("a");
    rig.world.runFor(Duration.ofSeconds(15));
    assertThat(dead()).noneMatch(job -> Term.Kind.of(job) == Term.Kind.RUN);
  }

  @Test
  void theTailIsTrimmedWithoutAThirdCopyOnceDisksFill() {
    rig.copying = false;
    rig.start("a");
    rig.write(20);
    rig.awaitIndexed();
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(rig.log.trimmedT()).isZero();
    rig.filling = true;
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(rig.log.trimmedT()).isEqualTo(20);
  }
}
