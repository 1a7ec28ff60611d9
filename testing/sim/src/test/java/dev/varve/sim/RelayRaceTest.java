package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads through relays, on the whole cluster. Peers p1 and p2 are beside r1 and r2. */
class RelayRaceTest {
  /** Enough for the open claims to get a sieve. */
  private static final int CLAIMS_A_PARTY = 300;

  private static final Duration ADOPTION = Duration.ofSeconds(3);

  @Test
  void aPeerCallsNoKeeperUntilEveryRelayIsGone() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = stage.network.drop(Stage.from("p1", "segments.read"));
      stage.restart("p1");
      ask(stage, "p1", Basis.NEWEST, Question.claim(0));
      stage.rig.host("r1").kill();
      stage.restart("p1");
      ask(stage, "p1", Basis.NEWEST, Question.claim(0));
      assertThat(direct.caught()).isZero();
      direct.close();

      stage.rig.host("r2").kill();
      stage.changeClaims(3);
      ask(stage, "p1", Basis.NEWEST.synced(), Question.claim(1));
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(2);

      stage.rig.start("r1");
      stage.rig.start("r2");
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") == 0);
      ask(stage, "p1", Basis.NEWEST.synced(), Question.claim(1));
    });
  }

  @Test
  void aClaimChangesWhileTheRelayFetchesIt() {
    Stage.play(stage -> {
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).pause());
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "t") > 0);
      stage.restart("p1");

      Question history = Question.history(Claims.claim(0));
      SimNetwork.Trap fetching = stage.network.hold(Stage.from("r1", "segments.read"));
      CompletableFuture<Boolean> answered =
          stage.rig.host("p1").spawn(() -> stage.answers("p1", Basis.NEWEST, history));
      for (long reserve = 1; !answered.isDone(); reserve++) {
        stage.trial.write("p3", Claims.setReserve(0, reserve));
        stage.world.runFor(Duration.ofMillis(60));
        fetching.close();
        fetching = stage.network.hold(Stage.from("r1", "segments.read"));
      }
      fetching.close();

      assertThat(answered).isCompletedWithValue(true);
      ask(stage, "p1", Basis.NEWEST.synced(), history);
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).resume());
    });
  }

  @Test
  void aClaimCostsOneCallAndNoneWhileNothingIsWritten() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      assertThat(callsFor(stage, Question.claim(1))).isEqualTo(1);
      stage.world.runFor(Duration.ofMillis(200));
      assertThat(callsFor(stage, Question.claim(1))).isZero();

      stage.trial.write("p3", Claims.setReserve(2, 77));
      stage.world.runFor(Duration.ofMillis(200));
      assertThat(callsFor(stage, Question.claim(1))).isEqualTo(1);

      stage.trial.write("p3", Claims.setReserve(1, 78));
      stage.world.runFor(Duration.ofMillis(200));
      assertThat(callsFor(stage, Question.claim(1))).isEqualTo(1);
    });
  }

  @Test
  void aListOfCachedClaimsCostsNoCallInThePeerAndOneInTheRelay() {
    Stage.play(
        1,
        stage -> {
          stage.trial.write("p3", Claims.file(claimsOf(0).limit(40), 0, "open"));
          restartRelayAndPeer(stage);
          IntStream.concat(IntStream.range(0, Claims.CLAIMS), claimsOf(0).limit(40))
              .forEach(claim -> ask(stage, "p1", Basis.NEWEST, Question.claim(claim)));
          Question list = Question.claimsOfParty(0, "open", true);
          ask(stage, "p1", Basis.NEWEST, list);

          assertThat(callsFor(stage, list)).isZero();
          assertThat(callsFor(stage, Question.claimsOfParty(0, "open"))).isEqualTo(1);
        });
  }

  @Test
  void aSlowReadIsSentOnceAndMovesNoPeer() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      SimNetwork.Trap storage = stage.network.hold(Stage.from("r1", "segments.read"));
      Rig.Client client = stage.rig.client("p1");
      long oldT = stage.indexedT() / 2;
      double before = stage.rig.figure("p1", "peer_relay_calls");
      CompletableFuture<?> read =
          stage.rig.host("p1").spawn(() -> client.peer().db().pull("[*]", Ids.transaction(oldT)));
      stage.world.runFor(Duration.ofSeconds(2));
      assertThat(read).isNotDone();
      storage.close();
      stage.until(read::isDone);
      assertThat(read).isCompleted();
      assertThat(stage.rig.figure("p1", "peer_relay_calls") - before).isEqualTo(1);
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
    });
  }

  @Test
  void aPausedRelayCostsAReadHalfASecondAndStaysWarm() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      double jumps = stage.rig.figure("r1", "feed_jumps");
      SimNetwork.Trap direct = stage.network.drop(Stage.from("p1", "segments.read"));
      stage.rig.host("r1").pause();
      long startNs = stage.rig.host("p3").nowNs();
      ask(stage, "p1", Basis.NEWEST, Question.claim(3));
      assertThat(Duration.ofNanos(stage.rig.host("p3").nowNs() - startNs))
          .isLessThan(Duration.ofMillis(600));

      stage.changeClaims(100);
      stage.rig.host("r1").resume();
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") == 0);
      ask(stage, "p1", Basis.NEWEST.synced(), Question.claim(3));
      assertThat(stage.rig.figure("r1", "feed_jumps")).isEqualTo(jumps);
      assertThat(direct.caught()).isZero();
      direct.close();
    });
  }

  @Test
  void aRelayThatFallsSilentJustAfterAPeerHasReturnedIsLeft() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      stage.rig.host("r1").pause();
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") > 0);
      stage.rig.host("r1").resume();
      stage.world.runUntil(() -> stage.rig.figure("p1", "peer_relays_passed") == 0);
      // The first poll is lost, and then one read is answered.
      try (var _ = stage.network.drop(m -> m.from().equals("p1") && m.to().equals("r1"))) {
        stage.world.runFor(Duration.ofMillis(300));
      }
      ask(stage, "p1", Basis.NEWEST, Question.claim(3));
      stage.rig.host("r1").pause();
      stage.world.runFor(Duration.ofSeconds(3));
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isPositive();
      stage.rig.host("r1").resume();
    });
  }

  @Test
  void aRelayThatAnswersButHearsNoNewsIsLeft() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      stage.network.partition(
          List.of("r1"),
          stage.rig.setup.cluster().nodes().stream().map(Cluster.Node::name).toList());
      stage.trial.write("p3", Claims.setReserve(4, 79));
      ask(stage, "p1", Basis.NEWEST.synced(), Question.claim(4));
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(1);
    });
  }

  @Test
  void aRelayThatCannotReachTheKeepersIsLeftAfterOneRead() {
    Stage.play(stage -> {
      restartRelayAndPeer(stage);
      SimNetwork.Trap storage = stage.network.drop(Stage.from("r1", "segments.read"));
      ask(stage, "p1", Basis.NEWEST, Question.history(Claims.claim(5)));
      assertThat(storage.caught()).isPositive();
      stage.world.runFor(Duration.ofMillis(10));
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isEqualTo(1);
      storage.close();
    });
  }

  @Test
  void aCrowdThatWantsOneClaimMakesOneCall() {
    Stage.play(
        1,
        stage -> {
          restartRelayAndPeer(stage);
          long claim =
              (Long)
                  stage
                      .rig
                      .client("p2")
                      .peer()
                      .db()
                      .pull("[:db/id]", Claims.claim(1))
                      .get(Keyword.of("db/id"));
          Database db = stage.rig.client("p1").peer().db();
          double before = stage.rig.figure("p1", "peer_relay_calls");

          List<CompletableFuture<Object>> crowd =
              IntStream.range(0, 200)
                  .mapToObj(_ ->
                      stage.rig.host("p1").<Object>spawn(() -> db.pull("[:claim/number]", claim)))
                  .toList();

          assertThat(crowd.stream().map(stage.world::await).distinct()).hasSize(1);
          assertThat(stage.rig.figure("p1", "peer_relay_calls") - before).isEqualTo(1);
        });
  }

  /** Leaves r1 with the claims and no more, and p1 reading through it with nothing cached. */
  private static void restartRelayAndPeer(Stage stage) {
    stage.rig.start("r1");
    stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
    stage.restart("p1");
    stage.world.runFor(Duration.ofMillis(200));
  }

  private static double callsFor(Stage stage, Question question) {
    double before = stage.rig.figure("p1", "peer_relay_calls");
    ask(stage, "p1", Basis.NEWEST, question);
    return stage.rig.figure("p1", "peer_relay_calls") - before;
  }

  @Test
  void aClaimOfALongListIsReopenedWhileItsRelayHasAnOlderRoot() {
    Stage.play(
        1,
        stage -> {
          for (int party = 0; party < Claims.PARTIES; party++) {
            stage.trial.write("p3", Claims.file(claimsOf(party), party, "open"));
          }
          long openT = stage.rig.ledger.shownT();
          for (int party = 0; party < Claims.PARTIES; party++) {
            stage.trial.write("p3", Claims.file(claimsOf(party).limit(50), party, "closed"));
          }
          stage.world.runFor(ADOPTION);
          for (int round = 0; round < 10; round++) {
            for (int party = 0; party < Claims.PARTIES; party++) {
              ask(stage, "p1", Basis.NEWEST.asOf(openT), Question.claimsOfParty(party, "open"));
            }
          }

          for (int party = 0; party < Claims.PARTIES; party++) {
            reopen(stage, party);
          }
        });
  }

  /** The lists of other parties bring the relay's sieve past the change first. */
  private static void reopen(Stage stage, int party) {
    Question list = Question.claimsOfParty(party, "open");
    stage.world.runFor(ADOPTION);
    for (int pass = 0; pass < 6; pass++) {
      ask(stage, "p1", Basis.NEWEST, list);
    }
    SimNetwork.Trap roots = stage.network.drop(Stage.from("r1", "ref.peek"));
    stage.trial.write("p3", Claims.file(claimsOf(party).limit(1), party, "open"));
    stage.world.runFor(ADOPTION);
    IntStream.range(0, Claims.PARTIES)
        .filter(other -> other != party)
        .forEach(other ->
            ask(stage, "p1", Basis.NEWEST.synced(), Question.claimsOfParty(other, "open")));

    ask(stage, "p1", Basis.NEWEST.synced(), list);
    assertThat(roots.caught()).isPositive();
    roots.close();
  }

  private static IntStream claimsOf(int party) {
    return IntStream.range(0, CLAIMS_A_PARTY).map(i -> Claims.CLAIMS + i * Claims.PARTIES + party);
  }

  private static void ask(Stage stage, String peer, Basis basis, Question question) {
    assertThat(stage.answers(peer, basis, question)).isTrue();
  }
}
