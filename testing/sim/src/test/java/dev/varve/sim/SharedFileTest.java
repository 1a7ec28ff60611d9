package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.api.Transaction;
import dev.varve.feed.CacheFile;
import dev.varve.model.Keyword;
import dev.varve.runtime.Host;
import dev.varve.simhost.SimSharedMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A peer, p1, reads the file of the relay on its machine, r1. */
class SharedFileTest {
  @Test
  void aNewPeerReadsClaimsAndAnotherPeersWritesWithOnePollASecond() {
    Stage.playSharing(stage -> {
      // Every claim must exist, since only a call can prove that nobody holds a number.
      stage.trial.write("p3", Claims.file(IntStream.range(0, Claims.CLAIMS), 1, "open"));
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      stage.restart("p1");
      awaitFile(stage);
      double opening = stage.rig.figure("p1", "peer_relay_calls");
      askEveryClaim(stage);
      assertThat(stage.rig.figure("p1", "peer_shared_hits")).isGreaterThanOrEqualTo(Claims.CLAIMS);
      assertThat(stage.rig.figure("p1", "peer_relay_calls")).isEqualTo(opening);
      stage.changeClaims(2);

      AtomicInteger calls = new AtomicInteger();
      stage.network.drop(message -> {
        calls.addAndGet(Stage.from("p1", "relay.fetch").test(message) ? 1 : 0);
        return false;
      });
      long startNs = stage.rig.host("p1").nowNs();
      for (int i = 0; i < 300; i++) {
        stage.trial.write("p3", Claims.setReserve(0, 5000L + i));
        long t = stage.rig.ledger.shownT();
        stage.until(() -> stage.rig.figure("r1", "t") >= t);
        assertThat(stage.answers("p1", Basis.NEWEST.atLeast(t))).isTrue();
      }
      long seconds = Duration.ofNanos(stage.rig.host("p1").nowNs() - startNs).toSeconds();
      assertThat((long) calls.get()).isBetween(seconds, seconds + 3);
    });
  }

  @Test
  void aPeerThatItsRelayNoLongerAnswersStopsReadingTheFileAlthoughItMovesOn() {
    Stage.playSharing(stage -> {
      awaitFile(stage);
      stage.network.cut("p1", "r1");
      stage.changeClaims(200);

      double reads = stage.rig.figure("p1", "peer_shared_reads");
      stage.changeClaims(10);
      askEveryClaim(stage);
      assertThat(stage.rig.figure("p1", "peer_shared_reads")).isEqualTo(reads);

      stage.network.heal();
      awaitFile(stage);
    });
  }

  @Test
  void aPausedOrRestartedRelaysOldFileGivesNoOldAnswer() {
    Stage.playSharing(stage -> {
      awaitFile(stage);
      stage.rig.host("r1").pause();
      stage.changeClaims(2);
      askEveryClaim(stage);

      stage.rig.start("r1");
      stage.changeClaims(Claims.CLAIMS);
      awaitFile(stage);
      double hits = stage.rig.figure("p1", "peer_shared_hits");
      stage.changeClaims(Claims.CLAIMS);
      askEveryClaim(stage);
      assertThat(stage.rig.figure("p1", "peer_shared_hits")).isGreaterThan(hits);
    });
  }

  @Test
  void aFileThatIsPutBackGivesNoOldAnswer() {
    Stage.playSharing(stage -> {
      putBack(stage, CacheFile.HEADER);
      askEveryClaim(stage);
      stage.changeClaims(20);
      awaitFile(stage);
      askEveryClaim(stage);
    });
  }

  @Test
  void aRelayFindsOldBucketsBehindItsOwnHeader() {
    Stage.playSharing(stage -> {
      putBack(stage, CacheFile.NEWS);
      stage.world.runFor(Duration.ofSeconds(1));
      askEveryClaim(stage);
    });
  }

  /** Changes every claim, and then undoes that in each relay's file from some offset on. */
  private static void putBack(Stage stage, long offset) {
    stage.trial.write("p3", Claims.file(IntStream.range(0, Claims.CLAIMS), 1, "open"));
    awaitFile(stage);
    List<MemorySegment> files = ((SimSharedMemory) stage.rig.host("r1").sharedMemory()).files();
    List<byte[]> copies =
        files.stream().map(file -> file.asSlice(offset).toArray(ValueLayout.JAVA_BYTE)).toList();
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      stage.trial.write("p3", Claims.setReserve(claim, 7000L + claim));
    }
    stage.until(() -> stage.rig.client("p1").peer().db().t() >= stage.rig.ledger.shownT());
    for (int i = 0; i < files.size(); i++) {
      files.get(i).asSlice(offset).copyFrom(MemorySegment.ofArray(copies.get(i)));
    }
  }

  @Test
  void aPeerThatComesBackAfterAShortStallHasTheFileAtOnce() {
    Stage.playSharing(stage -> {
      awaitFile(stage);
      Host peer = stage.rig.host("p1");
      stage.rig.host("r1").pause();
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") > 0);
      long leftNs = peer.nowNs();
      stage.until(() -> peer.nowNs() - leftNs > Duration.ofMillis(1200).toNanos());
      assertThat(stage.rig.figure("p1", "peer_shared")).isZero();

      AtomicInteger asked = new AtomicInteger();
      stage.network.watch(CacheFile.OFFER.name(), (_, _, _) -> asked.incrementAndGet());
      stage.rig.host("r1").resume();
      stage.until(() -> stage.rig.figure("p1", "peer_shared") == 1);
      assertThat(asked).hasValue(0);
      askEveryClaim(stage);
    });
  }

  @Test
  void datesFromBeforeTheRelayAndThePeerStartedNeedNoCall() {
    Stage.playSharing(stage -> {
      for (int i = 0; i < 2 * CacheFile.DATE_STRIDE; i++) {
        stage.trial.write("p3", Claims.setReserve(0, 5000L + i));
      }
      stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
      stage.rig.start("r1");
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      Rig.Client client = stage.restart("p1");
      awaitFile(stage);
      List<Transaction> log = new ArrayList<>();
      client.peer().log(1, 2L * CacheFile.DATE_STRIDE).forEach(log::add);

      double calls = stage.rig.figure("p1", "peer_relay_calls");
      for (Transaction transaction : log) {
        Instant instant = transaction.provenance().instant();
        assertThat(client.peer().db().asOf(instant).t()).isEqualTo(transaction.t());
      }
      assertThat(stage.rig.figure("p1", "peer_relay_calls")).isEqualTo(calls);
    });
  }

  @Test
  void aRelayThatIsFullOfClaimsSharesTheOlderPartiesThatTheyName() {
    Stage.playSharing(stage -> {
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
      awaitFile(stage);

      double calls = stage.rig.figure("p1", "peer_relay_calls");
      for (int claim = 260; claim < 300; claim++) {
        assertThat(stage.answers("p1", Basis.NEWEST, Question.claim(claim))).isTrue();
      }
      assertThat(stage.rig.figure("p1", "peer_relay_calls")).isEqualTo(calls);
    });
  }

  @Test
  void aUniqueValueMovesWhileItsAttributeHasNoIndex() {
    Stage.playSharing(stage -> {
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "old", "party/id", 77L, "party/name", "Old")));
      stage.restart("p1");
      awaitFile(stage);
      assertThat(nameOf77(stage)).isEqualTo("Old");
      assertThat(stage.rig.figure("p1", "peer_shared_misses")).isZero();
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
    Stage.playSharing(stage -> {
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "old", "party/id", 77L, "party/name", "Old")));
      long oldT = stage.rig.ledger.shownT();
      stage.trial.write(
          "p3", List.of(List.of("db/retract", List.of("party/id", 77L), "party/id", 77L)));
      long noneT = stage.rig.ledger.shownT();
      stage.trial.write(
          "p3", List.of(Map.of("db/id", "new", "party/id", 77L, "party/name", "New")));
      stage.restart("p1");
      awaitFile(stage);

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

  private static void awaitFile(Stage stage) {
    stage.until(() ->
        stage.rig.figure("r1", "relay_warm") == 1 && stage.rig.figure("p1", "peer_shared") == 1);
    stage.world.runFor(Duration.ofSeconds(1));
  }

  private static void askEveryClaim(Stage stage) {
    for (int claim = 0; claim < Claims.CLAIMS; claim++) {
      assertThat(stage.answers("p1", Basis.NEWEST.synced(), Question.claim(claim))).isTrue();
    }
  }
}
