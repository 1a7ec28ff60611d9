package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.Timed;
import dev.varve.relay.load.CacheChunk;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Races in which a relay's store, or what a peer has had from relays, could go stale. */
class RelayCacheRaceTest {
  @Test
  void aRelaysLoadLandsAfterItsNoveltyWasDropped() {
    Stage.play(stage -> {
      stage.network.drop(
          Stage.from("r1", CacheChunk.COPY.name()).or(Stage.from("r1", CacheChunk.PICK.name())));
      SimNetwork.Trap late = holdALoad(stage);
      stage.world.runFor(Duration.ofMillis(20));
      late.disarm();
      stage.changeClaims(Claims.CLAIMS);
      stage.world.runFor(Duration.ofMillis(2500));
      late.close();
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);

      stage.restart("p1");
      askEveryClaim(stage);
      assertThat(stage.rig.figure("r1", "relay_families")).isPositive();
      assertThat(stage.rig.figure("p1", "peer_relays_passed")).isZero();
    });
  }

  /** Restarts the relay until its load is caught, since that may be over before its t is seen. */
  private static SimNetwork.Trap holdALoad(Stage stage) {
    for (int start = 0; start < 10; start++) {
      stage.rig.host("r1").kill();
      stage.world.disk("r1").wipe();
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "t") > 0);
      SimNetwork.Trap late =
          stage.network.hold(SimNetwork.replies("segments.read").and(m -> m.to().equals("r1")));
      stage.until(() -> late.caught() > 0 || stage.rig.figure("r1", "relay_warm") == 1);
      if (late.caught() > 0) {
        return late;
      }
      late.close();
    }
    throw new AssertionError("no load was caught");
  }

  @Test
  void aPeerIsPausedUntilItsRelayHasDroppedTheNews() {
    Stage.play(stage -> {
      Rig.Client sleeper = stage.restart("p1");
      askEveryClaim(stage);
      Database held = sleeper.peer().db();
      sleeper.host().pause();
      stage.changeClaims(60);
      stage.changeClaimsUntilCollected(stage.active(Role.INDEXER));
      assertThat(stage.rig.figure("s1", "log_trimmed_t")).isGreaterThan((double) held.t());
      sleeper.host().resume();

      stage.world.await(
          stage.rig.spawn(
              sleeper.host(),
              () -> stage.trial.readers.check(sleeper, held, Question.everything())));
      askEveryClaim(stage);
    });
  }

  @Test
  void aPeerThatMostlyWritesAsksForTheNewsOnlyAsOftenAsItIsRead() {
    Stage.play(
        1,
        stage -> {
          Connection peer = stage.rig.client("p1").peer();
          var _ = peer.db();
          double polls = stage.rig.figure("p1", "peer_news_polls");
          for (int i = 0; i < 20; i++) {
            stage.trial.write("p1", Claims.change(stage.world.random(), 0, 1000 + i));
          }
          assertThat(stage.rig.figure("p1", "peer_news_polls") - polls).isLessThan(5);
          assertThat(peer.db().t()).isEqualTo(stage.rig.ledger.shownT());
        });
  }

  @Test
  void aPartyWithALargeValueIsNotSentWithEachOfItsClaims() {
    Stage.play(
        1,
        stage -> {
          stage.trial.write(
              "p3",
              List.of(
                  Map.of("db/id", "party", "party/id", 9L, "party/name", "x".repeat(10_000)),
                  Map.of("claim/number", "C-0", "claim/party", "party")));
          Database db = stage.restart("p1").peer().db(Basis.NEWEST.synced());
          assertThat(db.pull("[*]", Claims.claim(0))).isNotNull();
          assertThat(stage.rig.figure("p1", "peer_cache_bytes")).isBetween(1.0, 9999.0);
          assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(0))).isTrue();
        });
  }

  @Test
  void aLongClaimComesByItsNumberInOneCallWithOnlyWhatTheReadLacks() {
    Stage.play(
        1,
        stage -> {
          long[] times = new long[100];
          for (int i = 0; i < times.length; i++) {
            Object note =
                Map.of(
                    "db/id",
                    "note",
                    "note/id",
                    70_000L + i,
                    "note/body",
                    ("Note " + i).repeat(100));
            stage.trial.write(
                "p3",
                List.of(
                    Map.of(
                        "db/id", "claim", "claim/number", "C-77", "claim/notes", List.of(note))));
            times[i] = stage.rig.ledger.shownT();
          }
          Rig.Client client = stage.restart("p1");
          Database db = client.peer().db(Basis.NEWEST.synced());
          List<Found> sent = new ArrayList<>();
          stage.network.watch(
              Timed.READ.name(),
              (_, _, reply) -> {
                if (reply instanceof Reply answer) {
                  sent.addAll(answer.found());
                }
              });

          for (int i : new int[] {20, 10, 99, 60}) {
            stage.trial.readers.check(client, db.asOf(times[i]), Question.claim(77));
          }

          assertThat(sent).hasSize(2);
          // A layer is about as large as all before it, so a read gets up to twice its 21 notes.
          assertThat(sent.getFirst().coversT()).isBetween(times[20], times[41]);
          assertThat(sent.getLast().afterT()).isEqualTo(sent.getFirst().history().lastT());
          assertThat(sent.getLast().packed())
              .hasSizeLessThan(sent.getLast().history().heapBytes() / 4);
          assertThat(db.asOf(times[0] - 1).pull("[*]", Claims.claim(77))).isNull();
        });
  }

  private static void askEveryClaim(Stage stage) {
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      assertThat(stage.answers("p1", Basis.NEWEST.synced(), Question.claim(claim))).isTrue();
      assertThat(stage.answers("p1", Basis.NEWEST, Question.history(Claims.claim(claim)))).isTrue();
    }
  }
}
