package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.model.Instants;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races around a change of writer, on the whole cluster. */
class WriterRaceTest {
  @Test
  void aPausedTransactorWakesAfterItsReplacementHasCommitted() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      long t = stage.rig.ledger.shownT();
      stage.network.partition(List.of(next), List.of("p1", "r1", "r2"));
      SimNetwork.Trap inFlight = stage.network.hold(Stage.from(old, "log.append"));
      Write stranded = stage.setReserve(1);
      CompletableFuture<Boolean> strandedReply = stage.send("p1", stranded);
      stage.until(() -> stage.rig.ledger.proposedT() == t + 1);
      stage.rig.host(old).pause();

      Write replacement = stage.setReserve(2);
      assertThat(stage.world.await(stage.send("p2", replacement))).isTrue();
      inFlight.close();
      stage.rig.host(old).resume();
      stage.world.runFor(Duration.ofSeconds(1));

      assertThat(strandedReply).isNotDone();
      assertThat(stage.rig.active(Role.TRANSACTOR)).containsExactly(next);
      assertThat(stage.answers("p1", Basis.NEWEST.atLeast(t + 1))).isTrue();
      stage.network.heal();
      assertThat(stage.world.await(strandedReply)).isTrue();
      assertThat(stage.answers("p1", Basis.NEWEST.synced())).isTrue();
      assertThat(List.of(replacement.savedT, stranded.savedT)).containsExactly(t + 1, t + 2);
    });
  }

  @Test
  void anAcknowledgmentIsLostAndTheTransactionIsSentAgainToTheSuccessor() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      stage.trial.write("p1", Claims.setReserve(0, 1));
      long t = stage.rig.ledger.shownT();
      SimNetwork.Trap lost = stage.network.drop(Stage.from(old, "tx.send"));
      Write swap = stage.trial.writers.prepare(Claims.swap(0, 1, 2), true);
      CompletableFuture<Boolean> reply = stage.send("p1", swap);
      stage.until(() -> swap.savedT > 0);
      stage.rig.host(old).kill();
      lost.close();

      assertThat(stage.world.await(reply)).isTrue();
      assertThat(stage.rig.figure(next, "transactor_retries")).isPositive();
      assertThat(stage.rig.ledger.shownT()).isEqualTo(t + 1);
      stage.rig.start(old);
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"ended", "waiting", "replaced"})
  void anAttemptArrivesAfterItsKeyWasToldConflictAndTheCauseIsGone(String when) {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      stage.trial.write("p1", Claims.setReserve(0, 1));
      SimNetwork.Trap heldUp = stage.network.hold(Stage.from("p1", "tx.send"));
      Write swap = stage.trial.writers.prepare(Claims.swap(0, 1, 2), true);
      CompletableFuture<Boolean> first = stage.send("p1", swap);
      stage.world.runFor(Duration.ofMillis(100));
      if (when.equals("replaced")) {
        stage.rig.host(old).kill();
      }
      if (!when.equals("waiting")) {
        assertThat(stage.world.await(first)).isFalse();
      }
      stage.trial.write("p2", Claims.setReserve(0, 3));
      assertThat(stage.world.await(stage.send("p2", swap))).isFalse();
      stage.trial.write("p2", Claims.setReserve(0, 1));
      if (when.equals("replaced")) {
        stage.rig.start(stage.active(Role.TRANSACTOR));
        stage.rig.start(old);
        stage.trial.write("p2", Claims.setReserve(1, 1));
      }
      heldUp.close();

      assertThat(stage.world.await(first)).isFalse();
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(swap.savedT).isZero();
      assertThat(stage.world.await(stage.send("p3", swap))).as("sent anew").isTrue();
    });
  }

  @Test
  void aCallIsStillWaitingWhenTheWriterThatRefusedItsKeyIsReplaced() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      stage.trial.write("p1", Claims.setReserve(0, 1));
      SimNetwork.Trap heldUp = stage.network.hold(Stage.from("p1", "tx.send"));
      Write swap = stage.trial.writers.prepare(Claims.swap(0, 1, 2), true);
      CompletableFuture<Boolean> first = stage.send("p1", swap);
      stage.world.runFor(Duration.ofMillis(100));
      stage.trial.write("p2", Claims.setReserve(0, 3));
      assertThat(stage.world.await(stage.send("p2", swap))).isFalse();
      stage.trial.write("p2", Claims.setReserve(0, 1));
      stage.rig.host(old).kill();
      stage.trial.write("p2", Claims.setReserve(1, 1));
      assertThat(first).isNotDone();
      heldUp.close();

      assertThat(stage.world.await(first)).isFalse();
      assertThat(swap.savedT).isZero();
      assertThat(stage.world.await(stage.send("p1", swap))).as("sent anew").isTrue();
      stage.rig.start(old);
    });
  }

  @Test
  void aDateIsReadAcrossAFailoverToASlowerClock() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      stage.rig.host(next).jumpClock(Duration.ofHours(-1));
      Basis date = Basis.NEWEST.asOf(Instants.ofMicros(stage.rig.admin.wallMicros()));
      long t = stage.rig.client("p1").peer().db(date).t();
      stage.rig.host(old).kill();

      stage.trial.write("p2", Claims.setReserve(0, 1));
      stage.rig.start("p1");
      stage.until(() -> stage.rig.isConnected("p1"));

      for (String peer : stage.rig.setup.peers()) {
        assertThat(stage.rig.client(peer).peer().db(date.synced()).t()).isEqualTo(t);
      }
      stage.rig.host(next).jumpClock(Duration.ofHours(1));
      stage.rig.start(old);
    });
  }

  @Test
  void aDeposedWriterIsAskedForSync() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      assertThat(stage.answers("p1", Basis.NEWEST.synced())).isTrue();
      List<String> others =
          stage.rig.setup.everyone().stream()
              .filter(name -> !name.equals(old) && !name.equals("p1"))
              .toList();
      stage.network.partition(List.of(old, "p1"), others);
      stage.trial.write("p2", Claims.setReserve(0, 1));

      assertThat(stage.rig.active(Role.TRANSACTOR)).containsExactlyInAnyOrder(old, next);
      assertThat(stage.answers("p1", Basis.NEWEST.synced())).isFalse();
      stage.network.heal();
      assertThat(stage.answers("p1", Basis.NEWEST.synced())).isTrue();
    });
  }

  @Test
  void aNodeComesBackWithAnOldDiskAndThenTheWriterIsLost() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      SimDisk.Image backup = stage.world.disk("s1").copy();
      stage.network.isolate("s2");
      stage.trial.write("p1", Claims.setReserve(0, 1));
      long t = stage.rig.ledger.shownT();
      stage.rig.host("s1").kill();
      stage.world.disk("s1").restore(backup);
      stage.rig.host(old).kill();
      stage.network.heal();
      stage.network.isolate("s3");
      stage.rig.start("s1");

      Write next = stage.setReserve(2);
      CompletableFuture<Boolean> reply = stage.send("p2", next);
      stage.world.runFor(Duration.ofSeconds(4));
      assertThat(reply).isNotDone();
      stage.network.heal();
      assertThat(stage.world.await(reply)).isTrue();
      stage.until(() -> next.savedT == t + 1);
      stage.rig.start(old);
    });
  }

  @Test
  void aRestartedNodeMeetsADeposedWriter() {
    Stage.play(stage -> {
      String old = stage.active(Role.TRANSACTOR);
      String next = stage.standby(Role.TRANSACTOR);
      stage.trial.write("p1", Claims.setReserve(0, 1));
      SimDisk.Image backup = stage.world.disk("s1").copy();
      stage.network.partition(List.of(old, "s2", "p1"), List.of(next, "s1", "s3"));
      stage.trial.write("p2", Claims.setReserve(0, 2));
      stage.rig.host("s1").kill();
      stage.world.disk("s1").restore(backup);
      stage.network.heal();
      stage.network.partition(List.of(old, "s1", "s2", "p1"), List.of(next, "s3"));
      stage.rig.start("s1");

      assertThat(stage.rig.active(Role.TRANSACTOR)).contains(old);
      CompletableFuture<Boolean> reply = stage.send("p1", stage.setReserve(3));
      stage.world.runFor(Duration.ofSeconds(2));
      assertThat(reply).isNotDone();
      stage.network.heal();
      assertThat(stage.world.await(reply)).isTrue();
    });
  }

  /** The time is simulated, so this shows what the timers allow, and nothing about machines. */
  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off"})
  void writesResumeWithinTwoSecondsAndNoReadFails(String fate) {
    Stage.play(
        7,
        stage -> {
          stage.trial.startLoad();
          stage.trial.readers.expectAnswers(true);
          stage.world.runFor(Chance.upTo(stage.world.random(), 1000));
          String old = stage.active(Role.TRANSACTOR);
          switch (fate) {
            case "killed" -> stage.rig.host(old).kill();
            case "paused" -> stage.rig.host(old).pause();
            default -> stage.network.isolate(old);
          }
          Duration start = stage.world.elapsed();
          stage.trial.write("p1", Claims.setReserve(0, 1));

          assertThat(stage.world.elapsed().minus(start)).isLessThan(Duration.ofSeconds(2));
          stage.rig.start(old);
        });
  }
}
