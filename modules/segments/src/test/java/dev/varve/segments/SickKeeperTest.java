package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.simhost.SimDisk;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A keeper that answers and stores nothing holds up no more than a dead one. */
class SickKeeperTest {
  enum Sickness {
    FULL,
    HUNG,
    DEAD;

    void strike(SimDisk disk) {
      switch (this) {
        case FULL -> disk.capacity(disk.usedBytes() + 10);
        case HUNG -> disk.hang(true);
        case DEAD -> disk.failSyncs(Integer.MAX_VALUE);
      }
    }
  }

  private static List<SegmentId> fillBeside(Sickness sickness, SegmentWorld w) {
    w.world.runFor(Duration.ofSeconds(3));
    sickness.strike(w.world.disk("s0"));
    List<SegmentId> ids = w.fill(6);
    w.world.runFor(Duration.ofSeconds(8));
    w.world.await(w.client.jobs());
    return ids;
  }

  @ParameterizedTest
  @EnumSource
  void theOtherZonesCopiesAreAllThatTheLogWaitsFor(Sickness sickness) {
    SegmentWorld w = new SegmentWorld(1, 3);
    w.giveZones(3);
    assertThat(w.world.await(w.client.fullyCopied(fillBeside(sickness, w)))).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void twoCopiesDoOnceTheOtherDisksFill(Sickness sickness) {
    SegmentWorld w = new SegmentWorld(1, 3);
    List<SegmentId> ids = fillBeside(sickness, w);
    w.world.disk("s1").capacity(w.world.disk("s1").usedBytes() * 3 / 2);
    assertThat(w.world.await(w.client.mustDoWithTwoCopies(ids))).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aStandInGetsTheCopiesThatItCannotTake(Sickness sickness) {
    SegmentWorld w = new SegmentWorld(1, 4);
    w.hosts.get("s3").kill();
    List<SegmentId> ids = fillBeside(sickness, w);
    w.start("s3");
    w.world.runFor(Duration.ofMinutes(13));
    assertThat(ids).allSatisfy(id -> assertThat(w.holders(id)).containsExactly("s1", "s2", "s3"));
  }

  @ParameterizedTest
  @EnumSource
  void itLeavesTheListThoughItFallsSickAsItDrains(Sickness sickness) {
    SegmentWorld w = new SegmentWorld(1, 4);
    w.fill(6);
    sickness.strike(w.world.disk("s0"));
    w.admin.release("s0", () -> {});
    assertThat(w.admin.awaitDrain("s0", () -> {}).named("s0")).isEmpty();
    assertThat(w.world.elapsed()).isLessThan(Duration.ofMinutes(1));
  }

  @Test
  void oneThatCannotOpenItsSegmentsFailsItsHealthUntilItCan() {
    SegmentWorld w = new SegmentWorld(1, 3);
    w.fill(1);
    w.world.disk("s0").setReadable(DeletedJobs.PATH, 0, false);
    w.start("s0");
    w.world.runFor(Duration.ofSeconds(3));
    assertThat(w.hosts.get("s0").metrics().troubles())
        .singleElement()
        .asString()
        .contains("cannot open");
    w.world.disk("s0").setReadable(DeletedJobs.PATH, 0, true);
    w.world.runFor(Duration.ofSeconds(3));
    assertThat(w.hosts.get("s0").metrics().troubles()).isEmpty();
  }

  @Test
  void oneWhoseDiskWasLatelyFullIsDrainedAndNotStruckOff() {
    SegmentWorld w = new SegmentWorld(1, 4);
    fillBeside(Sickness.FULL, w);
    w.world.disk("s0").capacity(1L << 40);
    w.world.runFor(Duration.ofSeconds(3));
    assertThat(w.admin.release("s0", () -> {}).named("s0")).isPresent();
  }
}
