package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.Viewer;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Peer p1 has no relay left, and nobody has read it for a while. */
class IdlePeerTest {
  @Test
  @ExpectedToFail("C304: without a relay, it can keep up only by following the whole feed")
  void itKeepsUpWithoutFetchingATransaction() {
    withoutRelays(stage -> {
      SimNetwork.Trap polls = stage.network.drop(Stage.from("p1", "feed.poll"));
      double logReads = stage.rig.figure("p1", "feed_log_reads");

      writeWhileItStaysFresh(stage);
      stage.until(() -> peer(stage).status().position().t() == stage.rig.ledger.shownT());

      assertThat(polls.caught()).isZero();
      polls.close();
      assertThat(stage.rig.figure("p1", "feed_log_reads")).isEqualTo(logReads);
    });
  }

  @Test
  void itsNextReadIsOfTheNewestTransaction() {
    withoutRoots(stage -> {
      stage.changeClaims(3);
      stage.world.runFor(Duration.ofMillis(300));
      assertThat(peer(stage).db().t()).isEqualTo(stage.rig.ledger.shownT());
    });
  }

  @Test
  void aViewerOfThePastIsJudgedByTheNewestTransaction() {
    withoutRoots(stage -> {
      stage.changeClaims(3);
      stage.world.runFor(Duration.ofMillis(300));
      var _ = peer(stage).as(Viewer.of("ann", "clerks")).db(Basis.NEWEST.asOf(2));
      assertThat(stage.rig.figure("p1", "t")).isEqualTo((double) stage.rig.ledger.shownT());
    });
  }

  @Test
  void aSubscriberWaitsForNoRoot() {
    withoutRoots(stage -> {
      List<Long> heard = new ArrayList<>();
      try (var _ = peer(stage).subscribe(stage.rig.ledger.shownT(), tx -> heard.add(tx.t()))) {
        stage.changeClaims(3);
        stage.world.runFor(Duration.ofMillis(500));
        assertThat(heard).hasSize(3);
      }
    });
  }

  @Test
  void itStaysFreshWhileNoRootComes() {
    withoutRoots(IdlePeerTest::writeWhileItStaysFresh);
  }

  @Test
  @ExpectedToFail("C304: without a relay, it can keep up only by following the whole feed")
  void itTakesNoFeedWhileNoRootComes() {
    withoutRoots(stage -> {
      try (var polls = stage.network.drop(Stage.from("p1", "feed.poll"))) {
        stage.changeClaims(1);
        stage.world.runFor(Duration.ofSeconds(10));
        assertThat(polls.caught()).isZero();
      }
    });
  }

  @Test
  void onlyItsFirstReadsWaitOnceItIsCutOff() {
    withoutRelays(stage -> {
      stage.network.isolate("p1");
      long startNs = stage.rig.host("p1").nowNs();
      for (int i = 0; i < 10; i++) {
        assertThat(peer(stage).db().t()).isEqualTo(stage.rig.ledger.shownT());
      }
      assertThat(Duration.ofNanos(stage.rig.host("p1").nowNs() - startNs))
          .isLessThan(Duration.ofSeconds(3));
    });
  }

  private static void writeWhileItStaysFresh(Stage stage) {
    for (int i = 0; i < 30; i++) {
      stage.changeClaims(1);
      stage.world.runFor(Duration.ofMillis(400));
      assertThat(peer(stage).status().staleBecause()).isNull();
    }
  }

  private static void withoutRoots(Consumer<Stage> race) {
    withoutRelays(stage -> {
      stage.rig.setup.names(Role.INDEXER).forEach(stage.network::isolate);
      race.accept(stage);
    });
  }

  private static void withoutRelays(Consumer<Stage> race) {
    Stage.play(
        1,
        stage -> {
          List<String> relays = stage.rig.setup.names(Role.RELAY);
          relays.forEach(relay -> stage.rig.host(relay).kill());
          assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
          stage.world.runFor(Duration.ofSeconds(32));
          race.accept(stage);
          relays.forEach(stage.rig::start);
        });
  }

  private static Connection peer(Stage stage) {
    return stage.rig.client("p1").peer();
  }
}
