package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.PeerStatus;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a peer says that it may be serving old data. */
class FreshnessTest {
  private static final Duration LONG_ENOUGH = PeerStatus.MAX_BASIS_AGE.plusSeconds(2);

  @Test
  void aPeerIsCurrentWhileOnlyTheWritersAreAway() {
    Stage.play(
        1,
        stage -> {
          stage.rig.setup.names(Role.TRANSACTOR).forEach(stage.network::isolate);
          stage.world.runFor(LONG_ENOUGH);
          assertThat(status(stage).isStale()).isFalse();
          assertThat(status(stage).basisAge()).isLessThan(Duration.ofSeconds(3));
          assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();

          stage.rig.start("p1");
          stage.until(() -> stage.rig.isConnected("p1"));
          assertThat(status(stage).isStale()).as("one that starts meanwhile").isFalse();
        });
  }

  @Test
  void aPeerThatIsCutOffIsStaleUntilItIsBack() {
    Stage.play(
        1,
        stage -> {
          stage.network.isolate("p1");
          stage.world.runFor(LONG_ENOUGH);
          assertThat(status(stage).isStale()).isTrue();
          assertThat(stage.rig.figure("p1", "basis_age_seconds")).isGreaterThan(10);
          stage.network.heal();
          stage.until(() -> !status(stage).isStale());
        });
  }

  @Test
  void aMemberThatIsCutOffWithItDoesNotReassureIt() {
    Stage.play(
        1,
        stage -> {
          List<String> minority = List.of("p1", stage.rig.setup.names(Role.STORAGE).getFirst());
          List<String> rest = new ArrayList<>();
          for (Role role : List.of(Role.STORAGE, Role.TRANSACTOR, Role.RELAY)) {
            rest.addAll(stage.rig.setup.names(role));
          }
          rest.removeAll(minority);
          stage.network.partition(minority, rest);
          stage.world.runFor(LONG_ENOUGH);
          assertThat(status(stage).staleBecause()).contains("majority");
        });
  }

  @Test
  void aPeerThatReachesStorageButGetsNoTransactionsIsStale() {
    Stage.play(
        1,
        stage -> {
          try (var _ =
              stage.network.drop(
                  message -> message.from().equals("p1") && !message.rpc().equals("log.glance"))) {
            stage.world.runFor(Duration.ofSeconds(1));
            stage.changeClaims(3);
            stage.world.runFor(LONG_ENOUGH);
            assertThat(status(stage).staleBecause()).contains("The log has reached");
          }
        });
  }

  @Test
  void aPeerThatLacksItsOwnLatestWriteStillReadsTheLogBeforeIt() {
    Stage.play(
        1,
        stage -> {
          stage.until(() -> status(stage).position().t() == stage.rig.ledger.shownT());
          long heldT = stage.rig.ledger.shownT();
          try (var _ =
              stage.network.drop(message ->
                  message.from().equals("p1") && message.rpc().matches("(relay|feed)\\..*"))) {
            stage.world.runFor(Duration.ofMillis(60));
            assertThat(stage.world.await(stage.send("p1", stage.setReserve(7)))).isTrue();
            assertThat(stage.rig.client("p1").peer().log(1, heldT)).hasSize((int) heldT);
            assertThat(status(stage).position().t()).isEqualTo(heldT);
          }
        });
  }

  private static PeerStatus status(Stage stage) {
    return stage.rig.client("p1").peer().status();
  }
}
