package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.simhost.Parts;
import dev.varve.storage.tail.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Clusters in three zones. Times are simulated. */
class ZoneLossTest {
  /** The members s1 and s4 are in the zone a, s2 and s5 in b, and s3 and the spare in c. */
  private static Setup twoTwoOne() {
    return Setup.plain().inZones(5, 5, 2, 0);
  }

  @Test
  void noInvariantBreaksAndEveryLossComesUp() {
    Lab lab = new Lab(Plant.NONE);
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 16).parallel().mapToObj(lab::runInZones).toList();

    assertThat(outcomes).filteredOn(outcome -> outcome.broken() != null).isEmpty();
    assertThat(outcomes.stream().flatMap(outcome -> outcome.coverage().keySet().stream()))
        .contains("zone killed", "zone powerless", "zone cut off", "zone emptied");
  }

  @Test
  void placementThatIgnoresZonesIsCaughtByWhatItLoses() {
    assertThat(emptyAZone(Plant.IGNORING_ZONES))
        .allSatisfy(outcome -> {
          assertThat(outcome.coverage().get(EmptiedZone.LOST)).as("%s", outcome).isPositive();
          assertThat(outcome.broken()).as("%s", outcome).isEqualTo(Invariant.READS_KEEP_WORKING);
        });
  }

  @Test
  void theRandomSimulationNoticesPlacementThatIgnoresZones() {
    Lab lab = new Lab(Plant.IGNORING_ZONES);

    assertThat(LongStream.rangeClosed(1, 2).parallel().mapToObj(lab::runInZones))
        .allMatch(outcome -> outcome.broken() != null);
  }

  @Test
  void aZoneWithMostOfTheKeepersLosesNothingWithItsDisks() {
    assertThat(emptyAZone(Plant.NONE))
        .allSatisfy(outcome -> {
          assertThat(outcome.broken()).as("%s", outcome).isNull();
          assertThat(outcome.coverage()).containsEntry(EmptiedZone.LOST, 0L);
        });
  }

  @Test
  void fiveMembersOutlastAZoneAndThenARestartOnceOneIsReplaced() {
    Stage.play(
        2,
        ZoneLossTest::twoTwoOne,
        stage -> {
          Rig rig = stage.rig;
          rig.setup.inZone("a").forEach(rig::powerLoss);
          stage.changeClaims(3);
          stage.world.await(
              rig.quorum.exchangeMembers(
                  "s1",
                  new Group.Member(Setup.SPARE, rig.setup.cluster().node(Setup.SPARE).address())));
          stage.until(() -> rig.figure(Setup.SPARE, "log_voting") == 1);
          for (String member : List.of("s2", "s5", "s3")) {
            rig.start(member);
            stage.changeClaims(3);
            stage.until(() -> rig.figure(member, "log_voting") == 1);
          }
          rig.setup.inZone("a").forEach(rig::start);
        });
  }

  @Test
  void aRestartedMemberDoesNotVoteOnTheWordOfTwoOfFive() {
    Stage.play(
        2,
        ZoneLossTest::twoTwoOne,
        stage -> {
          stage.rig.setup.inZone("a").forEach(stage.rig::powerLoss);
          stage.rig.start("s2");
          stage.world.runFor(Duration.ofSeconds(20));
          assertThat(stage.rig.figure("s2", "log_voting")).isZero();
          stage.rig.setup.inZone("a").forEach(stage.rig::start);
        });
  }

  @Test
  void commitsDoNotWaitForTheFarZoneAndATakeoverThatNeedsItTakesUnderTwoSeconds() {
    Stage.play(
        8,
        ZoneLossTest::twoTwoOne,
        stage -> {
          ZoneSimulation.spreadOut(stage.rig);
          stage.trial.operator.handOver("t1");
          stage.until(() -> stage.rig.active(Role.TRANSACTOR).equals(List.of("t1")));
          Duration near = medianCommit(stage);
          stage.rig.setup.inZone("a").forEach(stage.rig::powerLoss);
          Duration takeover = commit(stage);
          Duration far = medianCommit(stage);
          long epochs = stage.rig.ledger.epochs();
          stage.changeClaims(100);
          System.out.printf(
              "A commit took %s, the takeover %s, and then a commit %s%n", near, takeover, far);

          assertThat(near).isLessThan(Duration.ofMillis(15));
          assertThat(takeover).isLessThan(Duration.ofSeconds(2));
          // A writer in the far zone is a round trip from the peer, and another from its quorum.
          int trips = stage.active(Role.TRANSACTOR).equals("t3") ? 2 : 1;
          assertThat(far.toMillis()).isBetween(30L * trips, 30L * trips + 15);
          assertThat((long) stage.rig.ledger.epochs()).isEqualTo(epochs);
          stage.rig.setup.inZone("a").forEach(stage.rig::start);
        });
  }

  @Test
  void theTailIsTrimmedLongBeforeKeepersThatAreDownGetStandIns() {
    Setup setup =
        Parts.with(
            Setup.plain().inZones(12, 3, 1, 0),
            "nodes.segments.standInAfter",
            Duration.ofMinutes(10));
    Stage.play(
        8,
        () -> setup,
        stage -> {
          List<String> down = List.of("s7", "s8", stage.active(Role.INDEXER));
          try (var _ = stage.network.drop(Stage.from(down.getLast(), "log.trim"))) {
            stage.changeClaims(20);
            stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
            down.forEach(name -> stage.rig.host(name).kill());
          }
          stage.changeClaims(1);
          stage.until(() -> stage.rig.figure("s1", "log_trimmed_t") == stage.rig.ledger.shownT());
          down.forEach(stage.rig::start);
        });
  }

  private static List<Outcome> emptyAZone(Plant plant) {
    Lab lab = new Lab(plant);
    return LongStream.rangeClosed(1, 4)
        .parallel()
        .mapToObj(seed -> lab.play(EmptiedZone.class, seed))
        .toList();
  }

  private static Duration commit(Stage stage) {
    Duration start = stage.world.elapsed();
    stage.trial.write("p3", Claims.setReserve(0, stage.rig.model.t()));
    return stage.world.elapsed().minus(start);
  }

  private static Duration medianCommit(Stage stage) {
    List<Duration> times = new ArrayList<>();
    while (times.size() < 21) {
      times.add(commit(stage));
      stage.world.runFor(Duration.ofMillis(100));
    }
    return times.stream().sorted().toList().get(10);
  }
}
