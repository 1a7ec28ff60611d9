package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A peer whose position stands still asks the log how far it has got. */
class LagProbeTest {
  @Test
  void aPeerLeavesARelayThatIsBehindWithoutFetchingATransaction() {
    Stage.playWithSmallRelays(stage -> {
      stage.until(() -> stage.rig.figure("r1", "relay_warm") == 1);
      stage.world.runFor(Duration.ofSeconds(3));
      long t = stage.rig.ledger.shownT();
      List<Batch> replies = new ArrayList<>();
      stage.network.watch(
          TailProtocol.READ.name(),
          (message, _, reply) -> {
            if (message.to().equals("p1")
                && reply instanceof TailProtocol.Frames(_, Batch batch)
                && batch != null
                && batch.end().t() > t) {
              replies.add(batch);
            }
          });
      AtomicBoolean cutOff = new AtomicBoolean(true);
      // Indexers are held back too, so that the transactions stay in the tail.
      stage.network.drop(message ->
          cutOff.get()
              && message.from().matches("[ri][0-9]")
              && message.rpc().matches("feed.poll|log.read"));

      stage.changeClaims(2);
      stage.until(() -> !replies.isEmpty());

      assertThat(replies.getFirst().frames()).isEmpty();
      stage.until(() -> stage.rig.figure("p1", "peer_relays_passed") > 0);
      cutOff.set(false);
    });
  }
}
