package dev.varve.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.Root;
import dev.varve.simhost.SimNetwork;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexerRaceTest {
  private static final Duration TAKEOVER = Duration.ofSeconds(2);

  private final Rig rig = new Rig(1, false);
  private final SimWorld world = rig.world;
  private final Rig.Node first = rig.start("first");
  private final Rig.Node second;

  IndexerRaceTest() {
    rig.write(20);
    rig.awaitIndexed();
    second = rig.start("second");
  }

  /** Writes until the first indexer sends a call, which is held back, and pauses it there. */
  private SimNetwork.Trap pauseFirstAt(String rpc) {
    SimNetwork.Trap trap =
        world.network().hold(SimNetwork.requests(rpc).and(m -> m.from().equals("first")));
    while (trap.caught() == 0) {
      rig.write(1);
      world.runFor(Duration.ofMillis(20));
    }
    trap.disarm();
    first.host().pause();
    return trap;
  }

  @Test
  void aStandbyLeavesAnIdleIndexerAlone() {
    world.runFor(Duration.ofMinutes(1));
    assertThat(rig.catalog().lease().epoch()).isEqualTo(1);
    assertThat(second.indexer().active()).isFalse();
  }

  @Test
  void aPausedIndexerWakesAndPublishes() {
    pauseFirstAt("put").close();
    world.runUntil(second.indexer()::active, TAKEOVER);
    rig.write(50);
    rig.awaitIndexed();
    world.runFor(Duration.ofSeconds(5));
    Root before = rig.catalog().root();
    first.host().resume();
    world.runFor(TAKEOVER);
    assertThat(rig.catalog().root()).isEqualTo(before);
    assertThat(first.indexer().active()).isFalse();
    rig.settleAndCheck();
  }

  @Test
  void anIndexerThatWasReplacedWhileItCouldNotFlushStandsByAgain() {
    try (var _ =
        world.network().drop(SimNetwork.requests("tail").and(m -> m.from().equals("first")))) {
      rig.write(20);
      rig.awaitIndexed();
      world.runFor(Duration.ofSeconds(5));
    }
    assertThat(first.indexer().active()).isFalse();
    second.host().kill();
    rig.write(20);
    rig.settleAndCheck();
  }

  @Test
  void aPublicationArrivesAfterItsSegmentsWereCollected() {
    SimNetwork.Trap swap = pauseFirstAt("publish");
    double flushed = first.host().metrics().values().get("indexer_flushed_facts");
    List<SegmentId.Job> unpublished = new ArrayList<>(rig.segments.jobs().join());
    unpublished.removeAll(rig.listed());
    rig.settleAndCheck();
    assertThat(rig.segments.jobs().join()).doesNotContainAnyElementsOf(unpublished);
    swap.close();
    first.host().resume();
    rig.settleAndCheck();
    assertThat(rig.catalog().lease().holder()).isEqualTo("second");
    assertThat(first.host().metrics().values()).containsEntry("indexer_flushed_facts", flushed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "delete", "trim"})
  void aPausedIndexerWakesAndCollects(String step) {
    SimNetwork.Trap call = pauseFirstAt(step);
    rig.write(100);
    rig.awaitIndexed();
    call.close();
    first.host().resume();
    rig.write(100);
    rig.settleAndCheck();
    assertThat(rig.catalog().lease().holder()).isEqualTo("second");
  }

  @Test
  void failoverInMidFlushLeavesNoOrphans() {
    SimNetwork.Trap stored = world.network().drop(SimNetwork.replies("put"));
    rig.write(20);
    world.runUntil(() -> stored.caught() > 0);
    first.host().kill();
    stored.close();
    assertThat(rig.segments.jobs().join()).hasSizeGreaterThan(rig.listed().size());
    world.runUntil(second.indexer()::active, TAKEOVER);
    rig.settleAndCheck();
  }

  @Test
  void aSwapOfUnknownOutcomeIsMadeExactlyOnce() {
    for (int i = 0; i < 30; i++) {
      rig.write(8);
      try (SimNetwork.Trap lost =
          i % 2 == 0
              ? world.network().drop(SimNetwork.replies("publish"))
              : world.network().hold(SimNetwork.requests("publish"))) {
        world.runUntil(() -> lost.caught() > 0);
        lost.disarm();
        rig.awaitIndexed();
      }
    }
    rig.settleAndCheck();
    assertThat(rig.catalog().lease().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "tail"})
  void anIndexerThatCannotFlushMakesWay(String rpc) {
    world.network().drop(SimNetwork.requests(rpc).and(m -> m.from().equals("first")));
    rig.write(20);
    rig.settleAndCheck();
    assertThat(second.indexer().active()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneWhoseFlushesAreCorruptOrFailInside(boolean corrupt) {
    rig.damage =
        (id, blocks) ->
            id.job().epoch() > 1 ? blocks : blocks.subList(0, corrupt ? blocks.size() - 1 : -1);
    rig.write(20);
    rig.settleAndCheck();
    assertThat(second.indexer().active()).isTrue();
  }

  @Test
  void aSlowFlushCausesNoFailover() {
    rig.putTime = () -> Duration.ofSeconds(15);
    rig.write(20);
    world.runFor(Duration.ofSeconds(14));
    rig.putTime = () -> Duration.ZERO;
    rig.settleAndCheck();
    assertThat(rig.catalog().lease().epoch()).isEqualTo(1);
  }

  @Test
  void aRestartedIndexerDoesNotWaitForItsOwnLease() {
    world.runUntil(rig.start("first").indexer()::active, Duration.ofMillis(100));
    assertThat(rig.catalog().lease().epoch()).isEqualTo(2);
  }

  @Test
  void randomFaultsLoseNothing() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
      shake(seed);
    }
  }

  @Test
  void aSeedReplays() {
    assertThat(shake(3)).isEqualTo(shake(3));
  }

  private static long shake(long seed) {
    Rig rig = new Rig(seed, seed % 3 == 0);
    SimWorld world = rig.world;
    RandomGenerator random = world.random();
    Rig.Node[] nodes = {rig.start("n0"), rig.start("n1"), rig.start("n2")};
    world.network().reorder(true);
    for (int round = 0; round < 40; round++) {
      int i = random.nextInt(nodes.length);
      switch (random.nextInt(10)) {
        case 0 -> nodes[i] = rig.start("n" + i);
        case 1 -> nodes[i].host().pause();
        case 2, 3 -> nodes[i].host().resume();
        case 4 -> world.network().cut("storage", "n" + i);
        case 5 -> world.network().heal();
        case 6 -> world.network().loss(random.nextBoolean() ? 0 : 0.03);
        case 7 -> world.network().delay(Duration.ZERO, Duration.ofMillis(1L << random.nextInt(8)));
        case 8 -> rig.copying = random.nextBoolean();
        default -> rig.watermark(5, rig.position.live() || random.nextInt(3) == 0);
      }
      rig.write(random.nextInt(20));
      world.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    world.network().heal();
    world.network().loss(0);
    world.network().delay(Duration.ZERO, Duration.ofMillis(1));
    Stream.of(nodes).forEach(node -> node.host().resume());
    rig.copying = true;
    rig.settleAndCheck();
    return world.traceHash();
  }
}
