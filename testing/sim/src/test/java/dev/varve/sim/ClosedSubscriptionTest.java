package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Once {@code close} has returned, the last transaction that was handled stays the last. */
class ClosedSubscriptionTest {
  @Test
  void aReadThatIsUnderWayDeliversNothing() {
    Stage.play(
        1,
        stage -> {
          List<Long> handled = new ArrayList<>();
          SimNetwork.Trap reads =
              stage.network.hold(
                  Stage.from("p1", "log.read").or(Stage.from("p1", "segments.read")));
          Subscription subscription =
              stage.rig.client("p1").peer().subscribe(0, saved -> handled.add(saved.t()));
          stage.until(() -> reads.caught() > 0);

          subscription.close();
          reads.close();

          assertThat(stage.world.await(subscription.ended())).isZero();
          assertThat(handled).isEmpty();
        });
  }

  @Test
  void whatWasFetchedIsNotDeliveredOnceTheConnectionHasClosed() {
    Stage.play(
        1,
        stage -> {
          stage.changeClaims(5);
          Rig.Client client = stage.rig.client("p1");
          Iterator<Transaction> held =
              stage.world.await(client.host().spawn(() -> client.peer().log(1, 5).iterator()));
          stage.world.await(client.host().spawn(held::next));
          List<Long> handled = new ArrayList<>();
          Subscription subscription =
              client
                  .peer()
                  .subscribe(
                      0,
                      saved -> {
                        handled.add(saved.t());
                        client.peer().close();
                      });

          stage.world.runFor(Duration.ofSeconds(1));

          assertThat(handled).containsExactly(1L);
          assertThat(VarveException.from(subscription.ended().exceptionNow()).code())
              .isEqualTo(ErrorCode.UNAVAILABLE);
          assertThatThrownBy(held::next).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
          stage.restart("p1");
        });
  }

  @Test
  void aListenerClosesItsOwnWithoutWaiting() {
    Stage.play(
        1,
        stage -> {
          CompletableFuture<Subscription> own = new CompletableFuture<>();
          own.complete(stage.rig.client("p1").peer().subscribe(0, _ -> own.resultNow().close()));

          stage.world.runFor(Duration.ofSeconds(1));

          assertThat(own.resultNow().ended()).isCompletedWithValue(1L);
        });
  }
}
