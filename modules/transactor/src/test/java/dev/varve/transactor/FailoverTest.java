package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private final Rig rig = new Rig();

  @Test
  void aPausedWriterWakesWithAppendsInFlightAfterItsSuccessorHasCommitted() {
    rig.a.link.calls.hold();
    CompletableFuture<TxResult> stale = rig.a.send("stale", "{:claim/number \"stale\"}");
    rig.run(10);
    rig.a.host.pause();
    rig.failOver();
    rig.b.commit("fresh", "{:claim/number \"fresh\"}");
    rig.a.host.resume();
    rig.a.link.calls.release();
    assertThat(rig.outcome(stale)).isEqualTo("unknown-outcome");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "fresh");

    assertThat(rig.world.await(rig.a.ask(TxProtocol.TAKE_OVER))).isEqualTo(3);
    String note = "[:db/add [:claim/number \"%s\"] :claim/count 1]";
    assertThat(rig.outcome(rig.a.send("1", note.formatted("stale")))).isEqualTo("lookup");
    assertThat(rig.outcome(rig.a.send("2", note.formatted("fresh")))).isEqualTo("t=3");
  }

  @Test
  void aDeposedWriterGivesNoSyncNoConflictAndNoVerdictOnTheSchema() {
    rig.a.link.calls.hold();
    rig.run(10);
    rig.failOver();
    rig.b.commit(
        "k",
        "{:claim/number \"C-1\"} {:db/ident :claim/new :db/valueType :long :db/cardinality :one}");
    List<CompletableFuture<?>> asked =
        List.of(
            rig.a.ask(TxProtocol.SYNC),
            rig.a.send("1", "[:db/add [:claim/number \"C-1\"] :claim/count 1]"),
            rig.a.send("2", "{:claim/new 1}"));
    rig.run(500);
    assertThat(rig.a.transactor.active()).isTrue();
    rig.a.link.calls.release();
    assertThat(asked.stream().map(rig::outcome))
        .containsExactly("unavailable", "unknown-outcome", "unknown-outcome");
    assertThat(rig.outcome(rig.b.ask(TxProtocol.SYNC))).isEqualTo("t=2");
  }

  @Test
  void aConfirmationThatBeganBeforeASyncArrivedDoesNotAnswerIt() {
    rig.a.link.answers.hold();
    CompletableFuture<Position> early = rig.a.ask(TxProtocol.SYNC);
    rig.run(10);
    rig.a.link.calls.hold();
    rig.failOver();
    rig.b.commit("k", "");
    CompletableFuture<Position> late = rig.a.ask(TxProtocol.SYNC);
    rig.run(10);
    rig.a.link.answers.release();
    assertThat(rig.outcome(early)).isEqualTo("t=1");
    rig.a.link.calls.release();
    assertThat(rig.outcome(late)).isEqualTo("unavailable");
  }

  @Test
  void instantsRisePastEveryWatermarkOnASlowerClock() {
    rig.b.host.jumpClock(Duration.ofMinutes(-10));
    rig.run(300);
    rig.a.host.kill();
    long settled = rig.log.end().settledMicros();
    rig.failOver();
    assertThat(rig.b.commit("1", "").instantMicros()).isEqualTo(settled + 1);
    assertThat(rig.b.commit("2", "").instantMicros()).isEqualTo(settled + 2);
  }

  @Test
  void aWriterWhoseClockIsRefusedLetsTheOtherGoFirst() {
    rig.a.host.jumpClock(Duration.ofDays(400));
    rig.world.runUntil(rig.b.transactor::active, Duration.ofMillis(300));
    rig.run(5000);
    assertThat(rig.b.commit("k", "").instantMicros()).isLessThan(rig.peer.wallMicros());
    assertThat(rig.world.await(rig.b.ask(TxProtocol.TAKE_OVER))).isEqualTo(2);
  }

  @Test
  void aStandbyThatLacksAFunctionOfTheWritersSaysSo() {
    assertThat(rig.b.figure("transactor_missing_functions")).isZero();
    TxProtocol.Standing richer =
        new TxProtocol.Standing(
            rig.a.host.wallMicros(), true, true, false, false, List.of("claims/pay"));
    rig.a
        .host
        .network()
        .serve(TxProtocol.STANDING, (_, _) -> CompletableFuture.completedFuture(richer));
    rig.run(500);
    assertThat(rig.b.figure("transactor_missing_functions")).isOne();
  }

  @Test
  void closingAnswersWhatWasTakenAndHandsOverWithoutWaitingForTheLease() {
    rig.a.link.answers.hold();
    CompletableFuture<TxResult> taken = rig.a.send("k", "");
    rig.run(10);
    rig.world.schedule(Duration.ofMillis(30), rig.a.link.answers::release);
    rig.a.transactor.close();
    assertThat(rig.outcome(taken)).isEqualTo("t=2");
    rig.world.runUntil(rig.b.transactor::active, Duration.ofMillis(150));
    assertThat(rig.outcome(rig.a.send("next", ""))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.b.send("next", ""))).isEqualTo("t=3");
  }

  @Test
  void concurrentSwapsCountExactlyThroughRandomFailovers() {
    for (int seed = 0; seed < 12; seed++) {
      new SwapRace(seed).run();
    }
  }

  /** Clients raise one counter by swaps, resending each key until it has a certain outcome. */
  private static final class SwapRace {
    private final Rig rig;
    private final Rig.Node[] nodes;
    private final Map<Long, Long> tByCount = new TreeMap<>();
    private boolean over;

    SwapRace(long seed) {
      rig = new Rig(seed, false, TransactorConfig.defaults());
      nodes = new Rig.Node[] {rig.a, rig.b};
    }

    void run() {
      rig.a.commit("new", "{:claim/number \"C-1\" :claim/count 0}");
      rig.startIndexer();
      List<CompletableFuture<Unit>> clients =
          IntStream.range(0, 3).mapToObj(i -> rig.world.spawn(() -> client(i))).toList();
      for (int fault = 0; fault < 10; fault++) {
        rig.run(rig.world.random().nextInt(150, 400));
        fault(rig.world.random().nextInt(2));
      }
      over = true;
      rig.world.await(Unit.all(clients));
      assertThat(tByCount).hasSize((int) rig.log.end().t() - 2).hasSizeGreaterThan(50);
      tByCount.forEach((count, t) -> assertThat(t).isEqualTo(count + 2));
      assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotHaveDuplicates();
      assertThat(rig.log.frames().stream().map(Frame::instantMicros).toList())
          .isSorted()
          .doesNotHaveDuplicates();
    }

    private void fault(int which) {
      Rig.Node node = nodes[which];
      switch (rig.world.random().nextInt(4)) {
        case 0 -> {
          node.host.kill();
          nodes[which] = rig.restart(node.host.name());
          rig.log.expireLease();
        }
        case 1 -> {
          node.host.pause();
          rig.log.expireLease();
          rig.run(250);
          node.host.resume();
        }
        case 2 -> {
          node.link.answers.hold();
          node.host.jumpClock(Duration.ofSeconds(-1));
          rig.world.await(nodes[1 - which].ask(TxProtocol.TAKE_OVER).exceptionally(_ -> 0L));
          node.link.answers.release();
        }
        default -> node.ask(TxProtocol.TAKE_OVER);
      }
    }

    private Unit client(int name) {
      long count = 0;
      for (int attempt = 0; !over; attempt++) {
        String swap =
            "[:db/cas [:claim/number \"C-1\"] :claim/count %d %d]".formatted(count, count + 1);
        try {
          long t = settle(name + "-" + attempt, swap).t();
          assertThat(tByCount.put(++count, t)).isNull();
        } catch (ConflictException e) {
          long actual = (Long) e.detail().actual();
          assertThat(actual).isGreaterThan(count).isLessThanOrEqualTo(rig.log.end().t() - 2);
          count = actual;
        }
      }
      return Unit.UNIT;
    }

    private TxResult settle(String key, String operations) {
      while (true) {
        try {
          return nodes[rig.world.random().nextInt(2)].commit(key, operations);
        } catch (ConflictException e) {
          throw e;
        } catch (VarveException e) {
          assertThat(e.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_OUTCOME);
        }
      }
    }
  }

  @Test
  void aWriterMakesWayForItsPredecessorIfItLacksAFunctionOfThats() {
    Rig rig = new Rig();
    rig.a.host.kill();
    List<String> more = new ArrayList<>(new TxRules().extensions());
    more.add("test/extra");
    boolean[] writing = {true};
    Host old = rig.world.host(rig.cluster.node("a"));
    old.network()
        .serve(
            TxProtocol.STANDING,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new TxProtocol.Standing(
                        old.wallMicros(), writing[0], true, false, false, more)));
    rig.world.runUntil(() -> rig.b.figure("transactor_missing_functions") == 1);
    rig.failOver();
    writing[0] = false;
    rig.run(1000);
    assertThat(rig.b.figure("transactor_missing_functions")).isEqualTo(1);
    assertThat(rig.outcome(rig.b.send("typo", "[test/unknown]"))).isEqualTo("invalid");
    assertThat(rig.outcome(rig.b.send("call", "[test/extra]"))).isEqualTo("unavailable");
    rig.run(1000);
    assertThat(rig.b.transactor.active()).isFalse();
  }
}
