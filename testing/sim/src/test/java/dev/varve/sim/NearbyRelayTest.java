package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.api.Transaction;
import dev.varve.model.Keyword;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A peer, p1, reads through the relay on its machine, r1. */
class NearbyRelayTest {
  @Test
  void aPausedOrRestartedRelayGivesNoOldAnswer() {
    Stage.playWithSmallRelays(stage -> {
      awaitWarm(stage);
      stage.rig.host("r1").pause();
      stage.changeClaims(2);
      askEveryClaim(stage);

      stage.rig.start("r1");
      stage.changeClaims(Claims.CLAIMS);
      awaitWarm(stage);
      stage.changeClaims(Claims.CLAIMS);
      askEveryClaim(stage);
    });
  }

  @Test
  void datesFromBeforeTheRelayAndThePeerStartedAreRight() {
    Stage.playWithSmallRelays(stage -> {
      for (int i = 0; i < 1020; i++) {
        stage.trial.write("p3", Claims.setReserve(0, 5000L + i));
      }
      stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
      stage.rig.start("r1");
      awaitWarm(stage);
      Rig.Client client = stage.restart("p1");
      List<Transaction> log = new ArrayList<>();
      client.peer().log(1, 1020).forEach(log::add);

      assertThat(log).hasSize(1020);
      for (Transaction transaction : log) {
        Instant instant = transaction.provenance().instant();
        assertThat(client.peer().db().asOf(instant).t()).isEqualTo(transaction.t());
      }
    });
  }

  @Test
  void aRelayThatIsFullOfClaimsSendsTheOlderPartiesThatTheyName() {
    Stage.playWithSmallRelays(stage -> {
      for (long party = 100; party < 140; party++) {
        stage.trial.write(
            "p3", List.of(Map.of("db/id", "party", "party/id", party, "party/name", "P" + party)));
      }
      for (long claim = 100; claim < 300; claim++) {
        stage.trial.write(
            "p3",
            List.of(
                Map.of("db/id", "claim", "claim/number", "C-" + claim),
                List.of("db/add", "claim", "claim/party", List.of("party/id", 100 + claim % 40)),
                List.of("db/add", "claim", "note/body", "x".repeat(8000))));
      }
      stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      assertThat(stage.rig.figure("r1", "relay_families")).isLessThan(200);
      stage.restart("p1");
      awaitWarm(stage);

      double calls = stage.rig.figure("p1", "peer_relay_calls");
      for (int claim = 260; claim < 300; claim++) {
        assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(claim))).isTrue();
      }
      assertThat(stage.rig.figure("p1", "peer_relay_calls")).isLessThanOrEqualTo(calls + 40);
    });
  }

  @Test
  void aUniqueValueMovesWhileItsAttributeHasNoIndex() {
    Stage.playWithSmallRelays(stage -> {
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "old", "party/id", 77L, "party/name", "Old")));
      stage.restart("p1");
      awaitWarm(stage);
      assertThat(nameOf77(stage)).isEqualTo("Old");
      long old =
          (Long) newest(stage).pull("[:db/id]", List.of("party/id", 77L)).get(Keyword.of("db/id"));

      stage.trial.write(
          "p3", List.of(List.of("db/retract", ":party/id", "db/unique", ":db.unique/identity")));
      stage.trial.write("p3", List.of(List.of("db/retract", old, "party/id", 77L)));
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "new", "party/id", 77L, "party/name", "New")));
      stage.trial.write(
          "p3", List.of(List.of("db/add", ":party/id", "db/unique", ":db.unique/identity")));

      assertThat(nameOf77(stage)).isEqualTo("New");
    });
  }

  @Test
  void aHintIsOfNoAccountAtATimeWhenAnotherHeldTheValue() {
    Stage.playWithSmallRelays(stage -> {
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "old", "party/id", 77L, "party/name", "Old")));
      long oldT = stage.rig.ledger.shownT();
      stage.trial.write(
          "p3", List.of(List.of("db/retract", List.of("party/id", 77L), "party/id", 77L)));
      long noneT = stage.rig.ledger.shownT();
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "new", "party/id", 77L, "party/name", "New")));
      stage.restart("p1");
      awaitWarm(stage);

      List<Object> party = List.of("party/id", 77L);
      assertThat(nameOf77(stage)).isEqualTo("New");
      assertThat(newest(stage).asOf(noneT).pull("[:party/name]", party)).isNull();
      assertThat(newest(stage).asOf(oldT).pull("[:party/name]", party)).containsValue("Old");
    });
  }

  private static Object nameOf77(Stage stage) {
    return newest(stage)
        .pull("[:party/name]", List.of("party/id", 77L))
        .get(Keyword.of("party/name"));
  }

  private static Database newest(Stage stage) {
    return stage.rig.client("p1").peer().db(Basis.NEWEST.synced());
  }

  private static void awaitWarm(Stage stage) {
    stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
    stage.world.runFor(Duration.ofSeconds(1));
  }

  private static void askEveryClaim(Stage stage) {
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      assertThat(stage.answers("p1", Basis.NEWEST.synced(), Question.claim(claim))).isTrue();
    }
  }
}
