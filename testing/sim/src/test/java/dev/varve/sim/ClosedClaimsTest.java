package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.simhost.Parts;
import dev.varve.simhost.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The one relay holds no claim in memory, as if all were closed. */
class ClosedClaimsTest {
  @Test
  void itsDiskAndColumnsComeToAnswerAloneAndAnOldDiskMisleadsNobody() {
    Stage.play(
        2,
        ClosedClaimsTest::setup,
        stage -> {
          comesToNeedNoStorage(stage);
          SimDisk.Image old = stage.world.disk("r1").copy();
          stage.changeClaims(3 * Claims.CLAIMS);
          askEverything(stage);

          stage.rig.host("r1").kill();
          stage.world.disk("r1").restore(old);
          stage.rig.start("r1");
          comesToNeedNoStorage(stage);
        });
  }

  private static Setup setup() {
    Setup setup = Parts.with(Setup.plain(1), "nodes.relay.cacheBytes", 0L);
    setup = Parts.with(setup, "nodes.relay.db.cacheBytes", 1L);
    setup = Parts.with(setup, "nodes.relay.runs.blockCacheBytes", 1L);
    return Parts.with(setup, "nodes.relay.runs.diskCacheBytes", 1L << 30);
  }

  private static void comesToNeedNoStorage(Stage stage) {
    stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
    stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
    for (int round = 0; round < 3; round++) {
      stage.world.runFor(Duration.ofSeconds(5));
      askEverything(stage);
    }
    double fetches = stage.rig.figure("r1", "run_fetches");
    double diskReads = stage.rig.figure("r1", "run_disk_reads");

    askEverything(stage);
    assertThat(stage.rig.figure("r1", "run_fetches")).isEqualTo(fetches);
    assertThat(stage.rig.figure("r1", "run_disk_reads")).isGreaterThan(diskReads);
    assertThat(stage.rig.figure("r1", "run_column_bytes")).isPositive();
  }

  /** A list that is long enough to be read by single values. */
  private static Question reserves() {
    List<List<Object>> claims = IntStream.range(0, Claims.CLAIMS).mapToObj(Claims::claim).toList();
    String query = "[:find (sum ?r) . :with ?c :in $ [?c ...] :where [?c :claim/reserve ?r]]";
    return new Question(
        "the sum of the reserves",
        db -> String.valueOf(db.query(query, claims)),
        (model, t) ->
            String.valueOf(
                model.asOf(t).facts().stream()
                    .filter(fact -> fact.a().equals("claim/reserve"))
                    .mapToLong(fact -> ((Number) fact.v()).longValue())
                    .sum()));
  }

  private static void askEverything(Stage stage) {
    stage.restart("p1");
    long t = stage.rig.ledger.shownT();
    for (Basis basis : new Basis[] {Basis.NEWEST.synced(), Basis.NEWEST.asOf(t - Claims.CLAIMS)}) {
      for (int claim = 0; claim < Claims.CLAIMS; claim++) {
        assertThat(stage.answers("p1", basis, Question.claim(claim))).isTrue();
        assertThat(stage.answers("p1", basis, Question.history(Claims.claim(claim)))).isTrue();
      }
      assertThat(stage.answers("p1", basis, reserves())).isTrue();
      for (int party = 0; party < Claims.PARTIES; party++) {
        for (String status : Claims.STATUSES) {
          assertThat(stage.answers("p1", basis, Question.claimsOfParty(party, status))).isTrue();
        }
      }
    }
  }
}
