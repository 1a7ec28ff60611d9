package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.peer.Peer;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A peer asks for the news only when somebody needs it, and then has it promptly. */
class NewsTest {
  private static final Duration VISIBLE_WITHIN = Duration.ofMillis(50);

  @Test
  void anIdlePeerPollsOnceASecondAndReadsNoLog() {
    Stage.play(stage -> {
      stage.restart("p1");
      AtomicInteger polls = count(stage, "relay.news");
      AtomicInteger logReads = count(stage, "log.read");
      long startNs = stage.rig.host("p1").nowNs();
      stage.changeClaims(100);
      stage.world.runFor(Duration.ofSeconds(10));
      long seconds = Duration.ofNanos(stage.rig.host("p1").nowNs() - startNs).toSeconds();
      assertThat((long) polls.get()).isBetween(seconds - 1, seconds + 1);
      assertThat(logReads).hasValue(0);
    });
  }

  @Test
  void aPeerThatOnlyWritesDoesNotFetchItsWrites() {
    Stage.play(stage -> {
      stage.world.runFor(Duration.ofSeconds(2));
      AtomicInteger polls = count(stage, "relay.news");
      for (int i = 0; i < 30; i++) {
        stage.trial.write("p1", Claims.setReserve(0, i));
      }
      assertThat(polls).hasValueLessThan(3);
      assertThat(newestT(stage)).isEqualTo(stage.rig.ledger.shownT());
    });
  }

  @Test
  void aReaderSeesACommitPromptlyHoweverLongItsPeerWasIdle() {
    Stage.play(stage -> {
      for (int idleMs = 0; idleMs < 1500; idleMs += 1 + idleMs / 3) {
        stage.world.runFor(Duration.ofMillis(idleMs));
        stage.trial.write("p3", Claims.setReserve(0, idleMs));
        stage.world.runFor(VISIBLE_WITHIN);
        assertThat(newestT(stage)).isEqualTo(stage.rig.ledger.shownT());
        assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
      }
    });
  }

  @Test
  void aSubscriberSeesACommitPromptly() {
    Stage.play(stage -> {
      AtomicLong deliveredT = new AtomicLong();
      Peer peer = stage.restart("p1").peer();
      try (var _ = peer.subscribe(stage.rig.ledger.shownT(), saved -> deliveredT.set(saved.t()))) {
        for (int i = 0; i < 10; i++) {
          stage.world.runFor(Duration.ofMillis(170L * i));
          stage.trial.write("p3", Claims.setReserve(0, i));
          stage.world.runFor(VISIBLE_WITHIN);
          assertThat(deliveredT).hasValue(stage.rig.ledger.shownT());
        }
      }
    });
  }

  @Test
  void silentRelaysHoldUpOneReadOfTheNewestBasisBrieflyAndNoOther() {
    Stage.play(stage -> {
      long knownT = newestT(stage);
      assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
      List<SimHost> relays =
          stage.rig.setup.names(Role.RELAY).stream().map(stage.rig::host).toList();
      relays.forEach(SimHost::pause);
      for (int i = 0; i < 10; i++) {
        stage.world.runFor(Duration.ofMillis(100));
        long startNs = stage.rig.host("p1").nowNs();
        assertThat(newestT(stage)).isEqualTo(knownT);
        assertThat(stage.answers("p1", Basis.NEWEST)).isTrue();
        assertThat(Duration.ofNanos(stage.rig.host("p1").nowNs() - startNs))
            .isLessThan(Duration.ofMillis(i == 0 ? 35 : 1));
      }
      relays.forEach(SimHost::resume);
    });
  }

  @Test
  void aReadOfAWriteThatWasMadeOnAnotherPeerIsOneCall() {
    Stage.play(stage -> {
      stage.restart("p1");
      AtomicInteger calls = count(stage, "relay.news", "relay.layers");
      for (int claim = 100; claim < 110; claim++) {
        stage.trial.write("p3", Claims.file(IntStream.of(claim), 1, "open"));
        for (int i = 0; i < 2; i++) {
          stage.trial.write("p3", Claims.setReserve(claim, 5000 + i));
          calls.set(0);
          Basis written = Basis.NEWEST.atLeast(stage.rig.ledger.shownT());
          assertThat(stage.answers("p1", written, Question.claim(claim))).isTrue();
          assertThat(calls).hasValue(1);
        }
      }
    });
  }

  private static long newestT(Stage stage) {
    return stage.rig.client("p1").peer().db().t();
  }

  /** Counts those of p1's calls whose names start so. */
  private static AtomicInteger count(Stage stage, String... rpcs) {
    AtomicInteger calls = new AtomicInteger();
    stage.network.drop(message -> {
      calls.addAndGet(
          message.from().equals("p1") && Stream.of(rpcs).anyMatch(message.rpc()::startsWith)
              ? 1
              : 0);
      return false;
    });
    return calls;
  }
}
