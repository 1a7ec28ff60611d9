package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.storage.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When {@code segments_misplaced} may be zero, under the default settings. */
class RecoveredTest {
  private static final String MISPLACED = "segments_misplaced";

  private static double misplaced(SegmentWorld w, String keeper) {
    return SegmentWorld.metric(w.hosts.get(keeper), MISPLACED);
  }

  private static void awaitSignal(SegmentWorld w, Duration limit) {
    w.world.runUntil(() -> w.total(MISPLACED) == 0, limit);
    w.checkPlacement();
  }

  @Test
  void aWipedKeeperReportsNoZeroOfItsOwnUntilItHasItsSegments() {
    for (int seed = 0; seed < 10; seed++) {
      SegmentWorld w = new SegmentWorld(seed, 3 + seed % 3);
      w.fill(30);
      assertThat(w.total(MISPLACED)).isZero();
      w.hosts.get("s0").kill();
      w.world.disk("s0").wipe();
      w.world.disk("s0").slow(100);
      w.start("s0");

      w.world.runUntil(() -> misplaced(w, "s0") == 0, Duration.ofSeconds(30));
      w.checkPlacement();
    }
  }

  @Test
  void aKeeperThatWasCutOffIsRepairedWithinTwoSecondsOfHealing() {
    SegmentWorld w = new SegmentWorld(1, 3);
    w.fill(5);
    w.world.network().isolate("s2");
    for (int job = 10; job < 19; job++) {
      w.put(job, job);
      assertThat(w.total(MISPLACED)).isPositive();
      w.world.runFor(Duration.ofSeconds(1));
    }
    assertThat(w.hosts.keySet()).allMatch(keeper -> misplaced(w, keeper) > 0);

    w.world.network().heal();
    w.world.runFor(Duration.ofSeconds(2));
    w.checkPlacement();
    awaitSignal(w, Duration.ofSeconds(2));
  }

  @Test
  void aPutThatMissesOneOwnerCountsFromItsFirstMomentAndIsMadeUp() {
    SegmentWorld w = new SegmentWorld(2, 3);
    w.fill(1);
    w.world.network().cut("indexer", "s2");
    w.put(7, 7);
    awaitSignal(w, Duration.ofSeconds(3));
  }

  @Test
  void aKeeperThatWakesReportsNothingFromBeforeItsPause() {
    SegmentWorld w = new SegmentWorld(3, 3);
    w.fill(1);
    w.hosts.get("s1").pause();
    w.world.runFor(Duration.ofSeconds(4));
    assertThat(misplaced(w, "s1")).isPositive();
    w.hosts.get("s1").resume();
    awaitSignal(w, Duration.ofSeconds(3));
  }

  @Test
  void filesThatAreRemovedUnderARunningKeeperComeBack() throws IOException {
    SegmentWorld w = new SegmentWorld(4, 3);
    List<SegmentId> ids = w.fill(5);
    for (SegmentId id : ids) {
      w.world.run(() -> {
        w.hosts.get("s0").disk().delete(LocalSegmentStore.path(id));
        return id;
      });
    }
    w.world.runFor(Duration.ofSeconds(62));
    w.checkPlacement();
  }

  @Test
  void putsThatReachEveryOwnerAreConfirmedSoonAndNeverFetched() {
    SegmentWorld w = new SegmentWorld(5, 5);
    w.fill(1);
    w.world.disk("s1").slow(20);
    IntStream.range(1, 50).forEach(job -> w.put(job, job));
    awaitSignal(w, Duration.ofMillis(500));
    assertThat(w.total("segment_repairs")).isZero();
  }
}
