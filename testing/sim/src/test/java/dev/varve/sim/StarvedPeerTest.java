package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Computing takes no simulated time, so pauses stand for a peer's waits for a core. */
class StarvedPeerTest {
  private static final Duration SHORT = Duration.ofMillis(60);

  @Test
  void aKilledRelayIsLeftForTheOtherAndNotForStorage() {
    Stage.play(stage -> {
      Database db = stage.restart("p1").peer().db().within(Duration.ofMinutes(1));
      SimHost host = stage.rig.host("p1");
      stage.world.runFor(Duration.ofSeconds(2));
      stage.rig.host("r1").kill();
      List<CompletableFuture<?>> reads = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        Object absent = Claims.claim(100_000 + i);
        reads.add(host.spawn(() -> assertThat(db.pull("[*]", absent) == null).isTrue()));
        stage.world.runFor(Duration.ofNanos(500_000));
        host.pause();
        stage.world.runFor(Duration.ofMillis(1100));
        host.resume();
      }
      reads.forEach(stage.world::await);
      stage.world.runFor(Duration.ofMillis(200));
      assertThat(stage.rig.figure("p1", "segment_client_requests"))
          .as("requests to storage")
          .isZero();
      stage.rig.start("r1");
    });
  }

  @Test
  void shortWaitsForACoreBringNoHedges() {
    Stage.play(stage -> {
      starve(stage, 20, SHORT).forEach(stage.world::await);
      double hedges = stage.rig.figure("p1", "peer_relay_hedges");
      starve(stage, 200, SHORT).forEach(stage.world::await);
      assertThat(stage.rig.figure("p1", "peer_relay_hedges") - hedges).as("hedges").isZero();
    });
  }

  @Test
  void longWaitsForACoreSendNoReadElsewhere() {
    Stage.play(stage -> {
      stage.restart("p1");
      stage.world.runFor(Duration.ofSeconds(2));
      starve(stage, 20, Duration.ofMillis(1600)).forEach(stage.world::await);
      assertThat(stage.rig.figure("p1", "segment_client_requests")).as("to storage").isZero();
      assertThat(stage.rig.figure("p1", "peer_relay_hedges")).as("hedges").isZero();
    });
  }

  @Test
  void aPausedRelayIsStillGoneRound() {
    Stage.play(stage -> {
      stage.restart("p1");
      stage.world.runFor(Duration.ofSeconds(2));
      starve(stage, 10, SHORT);
      stage.rig.host("r1").pause();
      double hedges = stage.rig.figure("p1", "peer_relay_hedges");
      List<CompletableFuture<?>> reads = starve(stage, 40, SHORT);
      assertThat(stage.rig.figure("p1", "peer_relay_hedges") - hedges).isGreaterThanOrEqualTo(15);
      // A peer takes this long to see what came during a pause, so any slice may miss an answer.
      stage.world.runFor(Duration.ofMillis(1));
      assertThat(reads.subList(0, 15)).allMatch(CompletableFuture::isDone);
      reads.forEach(stage.world::await);
      assertThat(stage.rig.figure("p1", "segment_client_requests")).as("to storage").isZero();
      stage.rig.host("r1").resume();
    });
  }

  /** Runs p1 in slices that are shorter than a round trip, and starts one call in each. */
  private static List<CompletableFuture<?>> starve(Stage stage, int slices, Duration wait) {
    Database db = stage.rig.client("p1").peer().db().within(Duration.ofMinutes(1));
    SimHost host = stage.rig.host("p1");
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < slices; i++) {
      Object absent = Claims.claim(100_000 * slices + i);
      reads.add(host.spawn(() -> assertThat(db.pull("[*]", absent) == null).isTrue()));
      stage.world.runFor(Duration.ofNanos(500_000));
      host.pause();
      stage.world.runFor(wait);
      host.resume();
    }
    return reads;
  }
}
