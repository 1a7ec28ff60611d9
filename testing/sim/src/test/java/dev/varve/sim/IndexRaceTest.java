package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Index;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Races between indexing, collection and readers, on the whole cluster. */
class IndexRaceTest {
  @Test
  void aPausedIndexerWakesAndPublishes() {
    Stage.play(stage -> {
      String old = stage.active(Role.INDEXER);
      String next = stage.standby(Role.INDEXER);
      SimNetwork.Trap storing = stage.network.hold(Stage.from(old, "segments.put"));
      stage.changeClaims(1);
      stage.until(() -> storing.caught() > 0);
      SimNetwork.Trap publishing = stage.network.hold(Stage.from(old, "ref.vote"));
      storing.close();
      stage.world.runFor(Duration.ofMillis(300));
      assertThat(publishing.caught()).isPositive();

      wakeAfterSuccessorHasCollected(stage, old, next, publishing);
    });
  }

  @Test
  void aPausedIndexerWakesAndCollects() {
    Stage.play(stage -> {
      String old = stage.active(Role.INDEXER);
      String next = stage.standby(Role.INDEXER);
      SimNetwork.Trap deleting = stage.network.hold(Stage.from(old, "segments.delete"));
      stage.changeClaims(30);
      stage.until(() -> deleting.caught() > 0);

      wakeAfterSuccessorHasCollected(stage, old, next, deleting);
    });
  }

  private static void wakeAfterSuccessorHasCollected(
      Stage stage, String old, String next, SimNetwork.Trap held) {
    stage.rig.host(old).pause();
    stage.changeClaimsUntilCollected(next);
    held.close();
    stage.rig.host(old).resume();
    stage.changeClaims(20);
    assertThat(stage.active(Role.INDEXER)).isEqualTo(next);
  }

  @ParameterizedTest
  @EnumSource(names = {"INDEXER", "TRANSACTOR"})
  void failoverInMidFlush(Role role) {
    Stage.play(stage -> {
      String old = stage.active(role);
      String next = stage.standby(role);
      SimNetwork.Trap stored = stage.network.hold(SimNetwork.replies("segments.put"));
      stage.changeClaims(5);
      stage.until(() -> stored.caught() > 0);
      assertThat(stage.indexedT()).isLessThan(stage.rig.ledger.shownT());
      stage.rig.powerLoss(old);
      stage.changeClaims(5);
      stored.close();

      stage.until(() ->
          stage.rig.figure(stage.active(Role.INDEXER), "indexer_indexed_t")
              == stage.rig.ledger.shownT());
      assertThat(stage.active(role)).isEqualTo(next);
      stage.rig.start(old);
    });
  }

  @Test
  void anIndexerThatKeepsRestartingMakesWayForTheStandby() {
    Stage.play(stage -> {
      String flapping = stage.active(Role.INDEXER);
      String standby = stage.standby(Role.INDEXER);
      stage.changeClaims(1);
      // Each life is shorter than the wait before a flush, and each gap shorter than the lease.
      for (int life = 0; life < 30; life++) {
        stage.rig.start(flapping);
        stage.world.runFor(Duration.ofMillis(100));
      }

      assertThat(stage.rig.figure(standby, "indexer_indexed_t"))
          .isEqualTo((double) stage.rig.ledger.shownT());
    });
  }

  @Test
  void aFetchLandsAfterItsNoveltyWasDropped() {
    Stage.playWithoutRelays(stage -> {
      stage.world.runFor(Duration.ofSeconds(2));

      Rig.Client cold = stage.restart("p3");
      Database before = cold.peer().db();
      List<Object> claim = Claims.claim(0);
      // Looks up the claim's number, so that the fetch which is held is that of its family.
      assertThat(before.datoms(Index.AVET, claim.toArray())).hasSize(1);
      SimNetwork.Trap late =
          stage.network.hold(SimNetwork.replies("segments.read").and(m -> m.to().equals("p3")));
      CompletableFuture<Unit> read =
          stage.rig.spawn(
              cold.host(), () -> stage.trial.readers.check(cold, before, Question.claim(0)));
      stage.world.runFor(Duration.ofMillis(700));
      late.disarm();

      stage.trial.write("p2", Claims.setReserve(0, 1));
      stage.until(() -> cold.peer().status().indexedT() > before.t());
      assertThat(cold.peer().status().unindexedFacts()).isZero();
      assertThat(read).isNotDone();
      late.close();
      stage.world.await(read);

      assertThat(cold.peer().db().pull("[:claim/reserve]", claim)).containsValue(1L);
    });
  }

  @Test
  void collectionUnderALongRead() {
    Stage.play(stage -> {
      stage.changeClaims(180);
      stage.until(() -> stage.indexedT() == stage.rig.ledger.shownT());
      Database db = stage.restart("p1").peer().db();
      Iterator<Fact> scan = db.history().datoms(Index.EAVT).iterator();
      List<Fact> facts = new ArrayList<>(List.of(scan.next()));

      stage.changeClaims(200);
      stage.changeClaimsUntilCollected(stage.active(Role.INDEXER));
      scan.forEachRemaining(facts::add);

      assertThat(stage.rig.figure("p1", "db_resumed_reads")).isPositive();
      assertThat(Question.ofFacts(facts))
          .isEqualTo(Question.everything().expect().apply(stage.rig.model.reference(), db.t()));
    });
  }

  @Test
  void aPeerIsPausedForLongerThanTheGracePeriod() {
    Stage.playWithoutRelays(stage -> {
      Rig.Client sleeper = stage.restart("p1");
      Database held = sleeper.peer().db();
      sleeper.host().pause();
      stage.changeClaims(60);
      stage.changeClaimsUntilCollected(stage.active(Role.INDEXER));
      assertThat(stage.rig.figure("s1", "log_trimmed_t")).isGreaterThan((double) held.t());

      CompletableFuture<Unit> read =
          stage.rig.spawn(
              sleeper.host(),
              () -> stage.trial.readers.check(sleeper, held, Question.everything()));
      sleeper.host().resume();
      stage.world.await(read);

      assertThat(stage.rig.figure("p1", "db_resumed_reads")).isPositive();
      assertThat(stage.answers("p1", Basis.NEWEST.synced())).isTrue();
    });
  }
}
