package dev.varve.segments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Cluster;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keepers in three zones: the keeper sN is in the zone N mod 3. */
class ZoneTest {
  private static final String IN_ONE_ZONE = "segments_in_one_zone";

  private static SegmentWorld zoned(int keepers) {
    SegmentWorld w = new SegmentWorld(1, keepers);
    w.giveZones(3);
    w.world.runFor(Duration.ofSeconds(3));
    return w;
  }

  private static int zone(String keeper) {
    return Integer.parseInt(keeper.substring(1)) % 3;
  }

  private static List<String> keepersOf(SegmentWorld w, int zone) {
    return w.hosts.keySet().stream().filter(name -> zone(name) == zone).toList();
  }

  private static void kill(SegmentWorld w, int zone) {
    keepersOf(w, zone).forEach(name -> w.hosts.get(name).kill());
  }

  private static List<Integer> zonesOfCopies(SegmentWorld w, SegmentId id) {
    return w.holders(id).stream().map(ZoneTest::zone).sorted().toList();
  }

  private static List<SegmentId> putMore(SegmentWorld w, int firstJob) {
    List<SegmentId> ids =
        IntStream.range(firstJob, firstJob + 30).mapToObj(i -> w.put(i, i)).toList();
    w.world.runFor(Duration.ofSeconds(3));
    return ids;
  }

  @Test
  void aZoneThatComesBackEmptyLosesNothing() {
    SegmentWorld w = zoned(12);
    List<SegmentId> ids = w.fill(200);
    kill(w, 0);
    keepersOf(w, 0).forEach(name -> w.world.disk(name).wipe());
    keepersOf(w, 0).forEach(w::start);

    ids.forEach(id -> w.check(w.client, id));
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(ids).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(0, 1, 2));
  }

  @Test
  void oneZoneAloneConfirmsNothing() {
    SegmentWorld w = zoned(12);
    kill(w, 1);
    kill(w, 2);
    SegmentId id = SegmentWorld.id(1, 1);

    assertThat(w.failure(w.client.put(id, SegmentWorld.blocks(w.world.random(), 2, 10))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(w.holders(id)).hasSizeGreaterThanOrEqualTo(3);
    w.world.disk("s0").capacity(w.world.disk("s0").usedBytes() + 1);
    assertThat(w.world.await(w.client.fullyCopied(List.of(id)))).isFalse();
    assertThat(w.world.await(w.client.mustDoWithTwoCopies(List.of(id)))).isFalse();
    assertThat(w.world.await(w.client.checkCopies(List.of(id)))).isFalse();
  }

  @Test
  void aKeepersStandInIsOfItsOwnZone() {
    SegmentWorld w = zoned(12);
    List<SegmentId> old = w.fill(50);
    w.hosts.get("s0").kill();

    assertThat(putMore(w, 100))
        .allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(0, 1, 2));
    w.world.runFor(Duration.ofMinutes(12));
    assertThat(old).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(0, 1, 2));
  }

  @Test
  void aSlowOwnerBesideAZoneThatIsDownGetsAStandIn() {
    SegmentWorld w = zoned(12);
    keepersOf(w, 0).forEach(name -> w.hosts.get(name).powerLoss());
    w.hosts.get("s1").pause();

    assertThat(putMore(w, 0)).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).contains(1, 2));
  }

  /** Calls from before the first zone returned keep timing out meanwhile. */
  @Test
  void aPutTurnsToAZoneThatHasJustReturnedWhenAnotherFallsSilent() {
    for (int gapMs = 0; gapMs < 6000; gapMs += 500) {
      SegmentWorld w = zoned(9);
      keepersOf(w, 0).forEach(name -> w.hosts.get(name).powerLoss());
      for (int call = 0; call < 30; call++) {
        w.client.jobs();
        w.world.runFor(Duration.ofMillis(200));
      }
      keepersOf(w, 0).forEach(w::start);
      w.world.runFor(Duration.ofMillis(gapMs));
      keepersOf(w, 1).forEach(name -> w.hosts.get(name).powerLoss());
      Duration start = w.world.elapsed();

      assertThat(zonesOfCopies(w, w.put(100, 100))).contains(0, 2);
      assertThat(w.world.elapsed().minus(start))
          .as("after %d ms", gapMs)
          .isLessThan(Duration.ofSeconds(3));
    }
  }

  @Test
  void aZoneThatIsDownIsNotMadeUpForAndHoldsNothingUp() {
    for (int keepers : List.of(3, 12)) {
      SegmentWorld w = zoned(keepers);
      List<SegmentId> old = w.fill(50);
      kill(w, 0);
      List<SegmentId> fresh = putMore(w, 100);
      w.world.runFor(Duration.ofMinutes(12));

      assertThat(w.total("segment_repairs")).isZero();
      assertThat(old).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(1, 2));
      assertThat(w.world.await(w.client.fullyCopied(old))).isTrue();
      assertThat(w.world.await(w.client.fullyCopied(fresh))).isTrue();
    }
  }

  @Test
  void aZoneThatIsCutOffDoesNotCopyItsShareAmongItself() {
    SegmentWorld w = zoned(12);
    w.fill(50);
    w.world.network().partition(keepersOf(w, 0), keepersOf(w, 1));
    w.world.network().partition(keepersOf(w, 0), keepersOf(w, 2));
    w.world.runFor(Duration.ofMinutes(12));

    w.checkPlacement();
  }

  @Test
  void spareCopiesStopAtHalfADiskAndGoHomeAfterwards() {
    SegmentWorld w = zoned(9);
    w.fill(300);
    kill(w, 0);
    assertThat(putMore(w, 400))
        .allSatisfy(id -> assertThat(zonesOfCopies(w, id)).hasSize(3).contains(1, 2));

    w.hosts.keySet().stream()
        .map(w.world::disk)
        .forEach(disk -> disk.capacity(disk.usedBytes() * 19 / 10));
    assertThat(putMore(w, 500))
        .allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(1, 2));

    keepersOf(w, 0).forEach(w::start);
    w.world.runFor(Duration.ofMinutes(1));
    w.checkPlacement();
  }

  @Test
  void zonesAreGivenOnlineWithNeverFewerCopies() {
    SegmentWorld w = new SegmentWorld(1, 12);
    List<SegmentId> ids = w.fill(60);
    assertThat(ids).anyMatch(id -> Set.copyOf(zonesOfCopies(w, id)).size() == 1);

    w.giveZones(3);
    for (int ms = 0; ms < 5000; ms += 5) {
      w.world.runFor(Duration.ofMillis(5));
      assertThat(ids).allMatch(id -> w.holders(id).size() >= 3);
    }
    w.world.runFor(Duration.ofSeconds(30));
    assertThat(ids).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(0, 1, 2));
    ids.forEach(id -> w.check(w.staleReader("peer-" + id.shard()), id));
  }

  @Test
  void keepersCountTheSegmentsThatOnlyTheirZoneHas() {
    SegmentWorld w = zoned(9);
    List<SegmentId> ids = w.fill(60);
    kill(w, 0);
    w.world.runFor(Duration.ofSeconds(10));
    assertThat(w.total(IN_ONE_ZONE)).isZero();

    w.hosts.get("s1").kill();
    w.world.runFor(Duration.ofSeconds(10));
    assertThat((long) w.total(IN_ONE_ZONE))
        .isPositive()
        .isEqualTo(ids.stream().filter(id -> w.holders(id).size() == 1).count());

    w.world.runFor(Duration.ofMinutes(12));
    assertThat(w.total(IN_ONE_ZONE)).isZero();
  }

  @Test
  void zonesOutlastARecoveryThatLosesTheList() {
    SegmentWorld w = zoned(9);
    List<SegmentId> ids = w.fill(60);
    w.refs.putBack(Keepers.REF, RefReader.Ref.ABSENT);
    w.world.runFor(Duration.ofMinutes(1));

    assertThat(w.admin.list().hasZones()).isTrue();
    assertThat(ids).allSatisfy(id -> assertThat(zonesOfCopies(w, id)).containsExactly(0, 1, 2));
  }

  @Test
  void theListKeepsTwoZonesAndTakesNoKeeperWithoutOne() {
    SegmentWorld w = zoned(3);
    assertThatThrownBy(() -> w.add("n3")).hasMessageContaining("others none");
    w.admin.drain("s0");
    assertThatThrownBy(() -> w.admin.drain("s1"))
        .hasMessageContaining("every keeper would be in the zone z2");
  }

  @Test
  void theGaugeFollowsTheClusterFile() {
    SegmentWorld w = new SegmentWorld(1, 3);
    w.fill(2);
    LatestCluster file = LatestCluster.of(w.hosts.get("s0"), w.cluster);
    file.set(
        new Cluster(
            w.cluster.database(),
            w.cluster.nodes().stream().map(node -> node.in(node.name())).toList()));
    assertThat(w.total(IN_ONE_ZONE)).isEqualTo(2);
    file.set(w.cluster);
    assertThat(w.total(IN_ONE_ZONE)).isZero();
  }
}
