package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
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
    assertThat(dead()).anyMatch(job -> IndexerTerm.Kind.of(job) == IndexerTerm.Kind.RUN);
    rig.world.network().drop(SimNetwork.requests("ref"));
    rig.start("a");
    rig.world.runFor(Duration.ofSeconds(15));
    assertThat(dead()).noneMatch(job -> IndexerTerm.Kind.of(job) == IndexerTerm.Kind.RUN);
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

  @Test
  void theTailStaysUntilKeepersHaveReadWhatTakesItsPlace() {
    rig.sound = false;
    rig.start("a");
    rig.write(20);
    rig.awaitIndexed();
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(rig.log.trimmedT()).isZero();
    rig.sound = true;
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(rig.log.trimmedT()).isEqualTo(20);
  }

  @Test
  void mergedStretchesStayUntilKeepersHaveReadWhatTakesTheirPlace() {
    rig.config = IndexerConfig.tiny();
    rig.sound = false;
    Rig.Node first = rig.start("a");
    rig.write(200);
    rig.awaitIndexed();
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(dead()).anyMatch(job -> IndexerTerm.Kind.of(job) == IndexerTerm.Kind.STRETCH);
    rig.sound = true;
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(dead()).isEmpty();

    first.host().kill();
    rig.checked.clear();
    rig.start("a");
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.checked).as("what a successor has read with nothing to drop").isEmpty();
  }

  @Test
  void anIndexerThatMissedARecoveryDropsNothingByTheCatalogThatWasLost() {
    rig.config = IndexerConfig.tiny();
    rig.copying = false;
    rig.start("a");
    rig.write(5);
    rig.awaitIndexed();
    Catalog earlier = rig.catalog();
    rig.write(200);
    rig.awaitIndexed();
    rig.world.network().drop(SimNetwork.requests("swap"));
    rig.world.network().drop(SimNetwork.requests("ref"));
    rig.world.runFor(Duration.ofSeconds(1));
    rig.lose(earlier.root().runs().stream().map(run -> new SegmentId(run.job(), 0, 0)).toList());
    rig.recover(earlier);
    rig.copying = true;
    rig.world.runFor(Duration.ofSeconds(20));
    assertThat(rig.log.trimmedT()).isLessThanOrEqualTo(5);
    assertThat(rig.segments.jobs().join())
        .containsAll(earlier.log().stretches().stream().map(Stretch::job).toList());
  }
}
