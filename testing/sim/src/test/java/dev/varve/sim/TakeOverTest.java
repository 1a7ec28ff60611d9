package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.model.Instants;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a standby takes over, and when it must not. */
class TakeOverTest {
  @Test
  void aKilledWriterIsReplacedBeforeItsLeaseWouldEnd() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      stage.rig.host(old).kill();
      assertThat(timeToWrite(stage)).isLessThan(Duration.ofMillis(500));
      stage.rig.start(old);
    });
  }

  @Test
  void aWriterThatNoPeerCanReachIsReplaced() {
    Stage.play(stage -> {
      String next = stage.standby(Role.TRANSACTOR);
      stage.network.partition(List.of(stage.active(Role.TRANSACTOR)), stage.rig.setup.peers());
      assertThat(timeToWrite(stage)).isLessThan(Duration.ofSeconds(2));
      assertThat(stage.active(Role.TRANSACTOR)).isEqualTo(next);
    });
  }

  @Test
  void aWriterThatReachesNoKeeperIsReplacedThoughNothingCommits() {
    Stage.play(stage -> {
      stage.world.runFor(Duration.ofSeconds(30));
      String next = stage.standby(Role.TRANSACTOR);
      String writer = stage.active(Role.TRANSACTOR);
      SimNetwork.Trap cut =
          stage.network.drop(m -> m.from().equals(writer) && m.rpc().startsWith("segments."));
      stage.world.runFor(Duration.ofSeconds(45));
      assertThat(stage.active(Role.TRANSACTOR)).isEqualTo(next);
      cut.close();
    });
  }

  @Test
  void aWriterThatOnlyOnePeerAndItsStandbyCannotReachStays() {
    Stage.play(stage -> {
      String writer = stage.active(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      stage.network.partition(List.of(writer), List.of("p1", stage.standby(Role.TRANSACTOR)));
      CompletableFuture<Boolean> stranded = stage.send("p1", stage.setReserve(1));
      stage.changeClaims(120);
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
      stage.network.heal();
      assertThat(stage.world.await(stranded)).isTrue();
    });
  }

  @ParameterizedTest
  @CsvSource({"false, 1000", "true, 450"})
  void aWriterThatIsOnlySlowStays(boolean unreachable, int pauseMs) {
    Stage.play(stage -> {
      String writer = stage.active(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      if (unreachable) {
        stage.network.partition(List.of(writer), List.of(stage.standby(Role.TRANSACTOR)));
        stage.changeClaims(120);
      }
      pause(stage, writer, Duration.ofMillis(pauseMs));
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
    });
  }

  @Test
  void aStandbyThatIsCutOffFromStorageSaysSo() {
    Stage.play(
        1,
        stage -> {
          String standby = stage.standby(Role.TRANSACTOR);
          Metrics metrics = stage.rig.host(standby).metrics();
          stage.network.partition(List.of(standby), List.of("s1", "s2", "s3"));
          stage.world.runFor(Duration.ofSeconds(11));
          assertThat(metrics.troubles()).singleElement().asString().contains("the log group");
          assertThat(stage.rig.host(stage.active(Role.TRANSACTOR)).metrics().troubles()).isEmpty();

          stage.network.heal();
          stage.world.runFor(Duration.ofSeconds(5));
          assertThat(metrics.troubles()).isEmpty();
        });
  }

  @Test
  void whereEveryAnswerIsLateASilentWriterIsGivenLonger() {
    Stage.play(stage -> {
      double epoch = stage.rig.figure("s1", "log_epoch");
      String writer = stage.active(Role.TRANSACTOR);
      stage.network.delay(Duration.ofMillis(110), Duration.ofMillis(130));
      stage.world.runFor(Duration.ofSeconds(3));
      pause(stage, writer, Duration.ofMillis(2100));
      stage.network.delay(Duration.ofNanos(300_000), Duration.ofNanos(900_000));
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);

      stage.world.runFor(Duration.ofSeconds(11));
      stage.rig.host(writer).pause();
      assertThat(timeToWrite(stage)).isLessThan(Duration.ofSeconds(2));
      stage.rig.host(writer).resume();
    });
  }

  @Test
  void aWriterThatAnswersButRenewsLateStays() {
    Stage.play(stage -> {
      String writer = stage.active(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      try (SimNetwork.Trap _ =
          stage.network.hold(m -> m.from().equals(writer) && m.rpc().startsWith("log."))) {
        stage.world.runFor(Duration.ofMillis(1500));
      }
      stage.world.runFor(Duration.ofMillis(500));
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
    });
  }

  @ParameterizedTest
  @CsvSource({"250, 5", "850, 2"})
  void aWriterThatAloneKeepsStallingIsGivenLonger(int stallMs, int stalls) {
    Stage.play(stage -> {
      double epoch = stage.rig.figure("s1", "log_epoch");
      String writer = stage.active(Role.TRANSACTOR);
      for (int i = 0; i < stalls; i++) {
        pause(stage, writer, Duration.ofMillis(stallMs + 200));
      }
      pause(stage, writer, Duration.ofMillis(1900));
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);

      stage.world.runFor(Duration.ofSeconds(11));
      stage.rig.host(writer).pause();
      assertThat(timeToWrite(stage)).isLessThan(Duration.ofSeconds(2));
      stage.rig.host(writer).resume();
    });
  }

  @Test
  void aWriterThatAnswersButIsCutOffFromStorageIsReplacedInTime() {
    Stage.play(stage -> {
      stage.network.partition(List.of(stage.active(Role.TRANSACTOR)), List.of("s1", "s2", "s3"));
      assertThat(timeToWrite(stage)).isLessThan(Duration.ofSeconds(2));
    });
  }

  @Test
  void aWriterThatAloneCannotReadSegmentsMakesWay() {
    Stage.play(
        1,
        stage -> {
          String next = stage.standby(Role.TRANSACTOR);
          try (SimNetwork.Trap _ =
              stage.network.drop(Stage.from(stage.active(Role.TRANSACTOR), "segments.read"))) {
            for (long t = stage.indexedT(); stage.indexedT() == t; ) {
              stage.send("p1", stage.setReserve(1));
              stage.world.runFor(Duration.ofMillis(100));
            }
            stage.world.runFor(Duration.ofSeconds(20));
            assertThat(stage.rig.active(Role.TRANSACTOR)).containsExactly(next);
          }
        });
  }

  @Test
  void aColdStandbyWaitsLongerForAWarmWriter() {
    Stage.play(stage -> {
      String writer = stage.active(Role.TRANSACTOR);
      String standby = stage.standby(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      stage.rig.host(standby).kill();
      stage.world.disk(standby).wipe();
      stage.network.hold(Stage.from(standby, "tx.present.part"));
      stage.rig.start(standby);
      stage.world.runFor(Duration.ofMillis(500));
      stage.rig.host(writer).pause();
      stage.send("p1", stage.setReserve(1));
      pause(stage, writer, Duration.ofSeconds(3));

      assertThat(stage.rig.figure(standby, "transactor_warm")).isZero();
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
    });
  }

  @Test
  void aStandbyThatLagsDoesNotTakeAWriterForIdle() {
    Stage.play(stage -> {
      String writer = stage.active(Role.TRANSACTOR);
      String standby = stage.standby(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      stage.network.partition(List.of(writer), List.of("p1"));
      stage.network.drop(Stage.from(standby, "feed.poll").or(Stage.from(standby, "log.read")));
      stage.send("p1", stage.setReserve(1));
      stage.changeClaims(120);
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
    });
  }

  @Test
  void aWriterWhoseClockIsFarBehindIsReplaced() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      stage.rig.host(old).jumpClock(Duration.ofHours(-1));
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(stage.rig.active(Role.TRANSACTOR)).containsExactly(next);
      assertThat(
              stage.answers(
                  "p1", Basis.NEWEST.asOf(Instants.ofMicros(stage.rig.admin.wallMicros()))))
          .isTrue();
      stage.rig.host(old).jumpClock(Duration.ofHours(1));
    });
  }

  @Test
  void aStandbyWhoseOwnClockIsAheadDeposesNobody() {
    Stage.play(stage -> {
      String standby = stage.standby(Role.TRANSACTOR);
      double epoch = stage.rig.figure("s1", "log_epoch");
      stage.rig.host(standby).jumpClock(Duration.ofHours(1));
      stage.world.runFor(Duration.ofSeconds(4));
      assertThat(stage.rig.figure("s1", "log_epoch")).isEqualTo(epoch);
      stage.rig.host(standby).jumpClock(Duration.ofHours(-1));
    });
  }

  @Test
  void aStandbyTakesEveryTransactionThroughTheRules() {
    Stage.play(stage -> {
      String standby = stage.standby(Role.TRANSACTOR);
      double before = stage.rig.figure(standby, "transactor_understudied");
      long t = stage.rig.ledger.shownT();
      stage.changeClaims(40);
      stage.world.runFor(Duration.ofMillis(300));
      assertThat(stage.rig.figure(standby, "transactor_understudied") - before)
          .isEqualTo((double) (stage.rig.ledger.shownT() - t));
    });
  }

  private static void pause(Stage stage, String node, Duration length) {
    stage.rig.host(node).pause();
    stage.world.runFor(length);
    stage.rig.host(node).resume();
    stage.world.runFor(Duration.ofMillis(500));
  }

  private static Duration timeToWrite(Stage stage) {
    Duration start = stage.world.elapsed();
    assertThat(stage.world.await(stage.send("p1", stage.setReserve(1)))).isTrue();
    return stage.world.elapsed().minus(start);
  }
}
