package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads through relays, on the whole cluster. Peers p1 and p2 are beside r1 and r2. */
class RelayRaceTest {
  /** Enough for a party's list to get a roster, and for all of them together to get a sieve. */
  private static final int CLAIMS_A_PARTY = 300;

  private static final Duration ADOPTION = Duration.ofSeconds(3);

  @Test
  void aPeerBesideARelayCallsNoKeeperUntilTheRelayIsGone() {
    Stage.play(stage -> {
      SimNetwork.Trap direct = stage.network.drop(Stage.from("p1", "segments.read"));
      stage.restart("p1");
      ask(stage, "p1", Basis.NEWEST, Question.claim(0));
      assertThat(direct.caught()).isZero();
      direct.close();

      stage.rig.host("r1").kill();
      stage.restart("p1");
      ask(stage, "p1", Basis.NEWEST, Question.claim(0));
      stage.rig.start("r1");
    });
  }

  @Test
  void aClaimChangesWhileTheRelayFetchesIt() {
    Stage.play(stage -> {
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).pause());
      stage.rig.start("r1");
      stage.restart("p1");
      // A relay follows the feed from its first order on. This one reads no family.
      stage.trial.write("p3", Claims.setReserve(0, 0));
      ask(stage, "p1", Basis.NEWEST.synced(), Question.claim(-1));
      stage.world.runFor(Duration.ofMillis(500));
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
      assertThat(stage.rig.figure("p1", "relayed_read_failures")).isZero();
      stage.rig.setup.names(Role.INDEXER).forEach(name -> stage.rig.host(name).resume());
    });
  }

  @Test
  void aClaimOfALongListIsReopenedWhileOnePeerHasAnOlderRoot() {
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

  /** The lists of other parties bring the home's spans past the change, and leave this roster. */
  private static void reopen(Stage stage, int party) {
    Question list = Question.claimsOfParty(party, "open");
    stage.world.runFor(ADOPTION);
    for (int pass = 0; pass < 6; pass++) {
      ask(stage, "p1", Basis.NEWEST, list);
    }
    SimNetwork.Trap roots = stage.network.drop(Stage.from("p1", "ref.peek"));
    stage.trial.write("p3", Claims.file(claimsOf(party).limit(1), party, "open"));
    stage.world.runFor(ADOPTION);
    IntStream.range(0, Claims.PARTIES)
        .filter(other -> other != party)
        .forEach(other -> ask(stage, "p2", Basis.NEWEST, Question.claimsOfParty(other, "open")));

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
