package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Database;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Computing takes no simulated time, so pauses stand for a peer's waits for a core. */
class StarvedPeerTest {
  @Test
  @ExpectedToFail(
      value = "C180: a starved peer reads storage although a relay is healthy",
      withExceptions = AssertionError.class)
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
}
