package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.segment.SegmentProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/**
 * A peer leaves a relay that has stopped, and stays with one that is slow. Peer p1 is beside r1.
 */
class RelayLossTest {
  private static final Duration STARVED = Duration.ofMillis(900);
  private static final Duration RUNNING = Duration.ofMillis(40);

  @Test
  void aPeerReadsNoStorageWhileEveryRelayIsStarved() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      for (int round = 0; round < 10; round++) {
        assertThat(starve(stage, round, "r1", "r2")).isLessThan(2);
      }
      assertThat(direct.caught()).isZero();
      direct.close();
    });
  }

  @Test
  void aPeerOnAStarvedMachineReadsNoStorageAndIsSoonBackWithItsRelay() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      for (int round = 0; round < 10; round++) {
        // The peer gets the processor back before its relay does.
        SimHost peer = stage.rig.host("p1");
        peer.pause();
        stage.world.schedule(STARVED.dividedBy(3), peer::resume);
        assertThat(starve(stage, round, "r1")).isLessThan(2);
      }
      assertSoonBack(stage, direct);
      direct.close();
    });
  }

  @Test
  void aRelayThatKeepsStallingIsLeftForAnotherAndThenGetsItsPeerBack() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      assertThat(starve(stage, 0, "r1")).isEqualTo(1);
      for (int round = 1; round < 10; round++) {
        assertThat(starve(stage, round, "r1")).isLessThan(2);
      }
      assertSoonBack(stage, direct);
      direct.close();
    });
  }

  @Test
  void aReadWaitsForRelaysThatAreASecondBehind() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().startsWith("r") && message.reply());
      stage.world.schedule(Duration.ofMillis(1100), feed::close);
      CompletableFuture<Boolean> written = stage.send("p3", stage.setReserve(5));
      stage.world.runFor(Duration.ofMillis(100));
      assertThat(stage.answers("p1", Basis.NEWEST.synced(), Question.claim(0))).isTrue();
      assertThat(stage.world.await(written)).isTrue();
      assertThat(direct.caught()).isZero();
      direct.close();
    });
  }

  @Test
  void aReadWaitsForARelayThatIsASecondBehind() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().equals("r2") && message.reply());
      stage.trial.write("p1", Claims.setReserve(0, 5));
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(0))).isTrue();
      stage.rig.host("r1").kill();
      stage.world.schedule(Duration.ofSeconds(1), feed::close);
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(4))).isTrue();
      stage.rig.start("r1");
      assertThat(direct.caught()).isZero();
      direct.close();
    });
  }

  @Test
  void aPeerDoesNotTurnToACutOffRelayThatAnswersAnOldReadFirst() {
    Stage.play(stage -> {
      settle(stage).close();
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().equals("r2") && message.reply());
      SimNetwork.Trap slow =
          stage.network.hold(
              Stage.from("p1", Timed.READ.name()).and(message -> message.to().equals("r1")));
      CompletableFuture<Boolean> answered = read(stage, 3);
      stage.trial.write("p1", Claims.setReserve(0, 5));
      stage.world.runFor(Duration.ofMillis(2500));
      assertThat(slow.caught()).isPositive();
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
      slow.close();
      feed.close();
      assertThat(stage.world.await(answered)).isTrue();
    });
  }

  @Test
  void aReadThatWaitsInAQueueMovesNoPeerToAnotherQueue() {
    Stage.play(stage -> {
      for (String name : List.of("r1", "r2")) {
        SimHost relay = stage.rig.host(name);
        relay
            .network()
            .serve(
                RelayLoad.ASK,
                (_, _) ->
                    CompletableFuture.completedFuture(
                        new RelayLoad(relay.nowNs(), true, true, false, RUNNING.toNanos())));
      }
      settle(stage).close();
      try (var _ =
          stage.network.hold(Stage.from("p1", Timed.READ.name()).and(m -> m.to().equals("r1")))) {
        assertThat(stage.world.await(read(stage, 3))).isTrue();
        assertThat(stage.rig.figure("p1", "peer_relay_hedges")).isPositive();
        assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
      }
      List.of("r1", "r2").forEach(stage.rig::start);
    });
  }

  @Test
  void aReadDoesNotSpendAllItsTimeOnARelayThatLacksItsTransaction() {
    Stage.play(stage -> {
      settle(stage).close();
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().equals("r2") && message.reply());
      stage.trial.write("p1", Claims.setReserve(0, 5));
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(0))).isTrue();
      makePatient(stage);
      stage.rig.host("r1").kill();
      Question claim = Question.claim(4);
      Question brief =
          new Question(
              claim.name(),
              db -> claim.ask().apply(db.within(Duration.ofSeconds(3))),
              claim.expect());
      assertThat(stage.answers("p1", Basis.NEWEST, brief)).isTrue();
      feed.close();
      stage.rig.start("r1");
    });
  }

  @Test
  void aPeerThatWasLateReadsItsOwnWriteWhileItsRelaysAreBehind() {
    Stage.play(stage -> {
      settle(stage).close();
      makePatient(stage);
      stage.world.runFor(Duration.ofMillis(200));
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().startsWith("r") && message.reply());
      stage.trial.write("p1", Claims.setReserve(0, 5));
      assertThat(stage.answers("p1", Basis.NEWEST)).as("its own write is read").isTrue();
      feed.close();
    });
  }

  @Test
  void aPeerReadsItsOwnWriteWhileEveryRelayIsCutOff() {
    Stage.play(stage -> {
      settle(stage).close();
      SimNetwork.Trap feed =
          stage.network.hold(message -> message.to().startsWith("r") && message.reply());
      stage.trial.write("p1", Claims.setReserve(0, 5));
      assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
      feed.close();
    });
  }

  @Test
  void aRelayThatIsUpToDateButGetsNoNewsOutIsLeft() {
    Stage.play(stage -> {
      settle(stage).close();
      try (var _ =
          stage.network.drop(
              Stage.from("p1", RelayProtocol.NEWS.name()).and(m -> m.to().equals("r1")))) {
        stage.world.runFor(Duration.ofMillis(100));
        stage.trial.write("p1", Claims.setReserve(0, 5));
        assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
      }
    });
  }

  @Test
  void aPausedRelayDelaysReadsForAFifthOfASecond() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = settle(stage);
      stage.rig.host("r1").pause();
      long startNs = stage.rig.host("p3").nowNs();
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(3))).isTrue();
      assertThat(Duration.ofNanos(stage.rig.host("p3").nowNs() - startNs))
          .isLessThan(Duration.ofMillis(250));
      stage.rig.host("r1").resume();
      direct.close();
    });
  }

  @Test
  void aPeerReadsStorageOnceEveryRelayHasStayedSilent() {
    Stage.play(stage -> {
      settle(stage).close();
      List<SimHost> relays = List.of(stage.rig.host("r1"), stage.rig.host("r2"));
      relays.forEach(SimHost::pause);
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(3))).isTrue();
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(2);
      relays.forEach(SimHost::resume);
    });
  }

  @Test
  void aPeerThatIsBackWithItsRelayKeepsStorageOpenForAReadThatWaitsForIt() {
    Stage.play(stage -> {
      settle(stage).close();
      List<SimHost> relays = List.of(stage.rig.host("r1"), stage.rig.host("r2"));
      relays.forEach(SimHost::pause);
      assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(3))).isTrue();
      stage.world.runFor(Duration.ofMillis(500));
      SimNetwork.Trap slow =
          stage.network.hold(m ->
              m.to().equals("p1") && (m.rpc().equals("feed.poll") || !m.from().startsWith("r")));
      relays.forEach(SimHost::resume);
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") < 2);
      stage.world.runFor(Duration.ofMillis(300));
      // The second scan needs more than the read of the log that the first has begun.
      List<CompletableFuture<Boolean>> scans = new ArrayList<>();
      for (int reserve = 5; reserve < 7; reserve++) {
        stage.trial.write("p3", Claims.setReserve(0, reserve));
        Basis written = Basis.NEWEST.atLeast(stage.rig.ledger.shownT());
        scans.add(
            stage.rig.host("p1").spawn(() -> stage.answers("p1", written, Question.everything())));
        stage.world.runFor(Duration.ofMillis(100));
      }
      stage.world.schedule(Duration.ofSeconds(2), slow::close);
      scans.forEach(scan -> assertThat(stage.world.await(scan)).isTrue());
      assertThat(slow.caught()).isPositive();
    });
  }

  @Test
  void aConnectionThatIsSlowToOpenCountsAsSilence() {
    Stage.play(
        1,
        stage -> {
          settle(stage).close();
          AtomicBoolean polled = new AtomicBoolean();
          for (String name : List.of("r1", "r2")) {
            SimHost relay = stage.rig.host(name);
            relay.network().serve(RelayLoad.ASK, (_, _) -> failToConnect(relay));
            relay
                .network()
                .serve(
                    RelayProtocol.NEWS,
                    (caller, _) -> {
                      polled.compareAndSet(false, caller.name().equals("p1"));
                      return failToConnect(relay);
                    });
          }
          stage.until(polled::get);
          stage.world.runFor(Duration.ofMillis(1900));
          assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
          stage.world.runFor(Duration.ofSeconds(1));
          assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(2);
          List.of("r1", "r2").forEach(stage.rig::start);
        });
  }

  private static <T> CompletableFuture<T> failToConnect(SimHost relay) {
    return relay.within(
        STARVED,
        new CompletableFuture<>(),
        () -> new VarveException(ErrorCode.UNAVAILABLE, "no connection came in time"));
  }

  @Test
  void aReadThatStorageShedsIsTriedAgain() {
    Stage.play(stage -> {
      stage.rig.setup.names(Role.RELAY).forEach(name -> stage.rig.host(name).kill());
      stage.restart("p1");
      List<String> keepers = stage.rig.setup.names(Role.STORAGE);
      for (String keeper : keepers) {
        stage
            .rig
            .host(keeper)
            .network()
            .serve(
                SegmentProtocol.READ,
                (_, _) -> {
                  throw new VarveException(ErrorCode.OVERLOADED, "too many reads are waiting");
                });
      }
      CompletableFuture<Boolean> answered = read(stage, 3);
      stage.world.runFor(Duration.ofSeconds(2));
      assertThat(stage.rig.figure("p1", "segment_client_refusals")).isPositive();
      keepers.forEach(stage.rig::start);
      assertThat(stage.world.await(answered)).isTrue();
      stage.rig.setup.names(Role.RELAY).forEach(stage.rig::start);
    });
  }

  /**
   * Leaves p1 reading through r1 with nothing cached, and traps the feed that it would follow to
   * read storage itself.
   */
  private static SimNetwork.Trap settle(Stage stage) {
    stage.restart("p1");
    stage.world.runFor(Duration.ofMillis(200));
    return stage.network.hold(Stage.from("p1", "feed.poll"));
  }

  /**
   * Stops relays for a while during a read, which must be answered, and returns the most relays
   * that p1 passed meanwhile.
   */
  private static double starve(Stage stage, int round, String... relays) {
    List<SimHost> hosts = new ArrayList<>();
    for (String relay : relays) {
      hosts.add(stage.rig.host(relay));
    }
    hosts.forEach(SimHost::pause);
    CompletableFuture<Boolean> answered = read(stage, round % Claims.CLAIMS);
    double passed = 0;
    for (int step = 0; step < STARVED.dividedBy(RUNNING); step++) {
      stage.world.runFor(RUNNING);
      passed = Math.max(passed, stage.rig.figure("p1", "peer_relays_passed"));
    }
    hosts.forEach(SimHost::resume);
    stage.world.runFor(RUNNING);
    assertThat(stage.world.await(answered)).isTrue();
    return passed;
  }

  private static void assertSoonBack(Stage stage, SimNetwork.Trap direct) {
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
    assertThat(direct.caught()).isZero();
  }

  /** One late timer makes p1 as patient as it can be. */
  private static void makePatient(Stage stage) {
    stage.rig.host("p1").pause();
    stage.world.runFor(STARVED);
    stage.rig.host("p1").resume();
  }

  private static CompletableFuture<Boolean> read(Stage stage, int claim) {
    Basis known = Basis.NEWEST.asOf(stage.rig.ledger.shownT());
    return stage.rig.host("p1").spawn(() -> stage.answers("p1", known, Question.claim(claim)));
  }
}
