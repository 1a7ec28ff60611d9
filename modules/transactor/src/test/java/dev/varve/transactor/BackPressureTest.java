package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.TxResult;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackPressureTest {
  private static final String LARGE = "{:claim/text \"" + "x".repeat(20_000) + "\"}";

  @Test
  void aFullQueueRefusesNewKeysButNotThoseInFlightOrSaved() {
    Rig rig = new Rig(1, false, Rig.withMemory(30_000, 100 << 20));
    rig.a.commit("saved", LARGE);
    rig.a.link.answers.hold();
    List<CompletableFuture<TxResult>> replies = new ArrayList<>();
    for (String key : List.of("first", "second", "first", "saved")) {
      replies.add(rig.a.send(key, LARGE));
      rig.run(5);
    }
    assertThat(rig.a.figure("transactor_queued_bytes")).isLessThan(30_000);
    rig.a.link.answers.release();
    assertThat(replies.stream().map(rig::outcome))
        .containsExactly("t=3", "overloaded", "t=3", "t=2");
    assertThat(rig.outcome(rig.a.send("second", LARGE))).isEqualTo("t=4");
  }

  /** A peer holds back all its writes when it hears that the writer is behind. */
  @Test
  void aWriterWithNoRoomForALargeRequestDoesNotSayThatItIsBehind() {
    String huge = "{:claim/text \"" + "x".repeat(200_000) + "\"}";
    Rig rig = new Rig(1, false, Rig.withMemory(300_000, 100 << 20));
    rig.a.commit("saved", LARGE);
    rig.a.link.answers.hold();
    List<CompletableFuture<TxResult>> replies = new ArrayList<>();
    for (String data : List.of(huge, huge, LARGE)) {
      replies.add(rig.a.send("k" + replies.size(), data));
      rig.run(5);
    }
    rig.a.link.answers.release();
    assertThat(replies.stream().map(rig::outcome)).containsExactly("t=3", "overloaded", "t=4");
    assertThat(replies.get(1).exceptionNow()).hasMessageNotContaining(TxProtocol.WRITER_IS_BEHIND);
  }

  /** The quicker function runs again in its turn, and the slower beside the serial stage. */
  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void aSlowSerialStageRefusesItsOldBacklogAndTakesNewWrites(int millis) {
    String increment = "[:test/slowIncrement \"slow\" " + millis + "]";
    Rig rig = new Rig();
    rig.a.commit("claim", "{:claim/number \"slow\" :claim/count 0}");
    SlowIncrement.HOSTS.put("slow", rig.a.host);
    List<CompletableFuture<TxResult>> backlog = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      backlog.add(rig.a.send("k" + i, increment));
    }
    rig.run(5000);
    Duration sent = rig.world.elapsed();
    long lastT = rig.a.commit("new", LARGE).t();

    assertThat(rig.world.elapsed().minus(sent)).isLessThan(Duration.ofSeconds(1));
    List<String> outcomes = backlog.stream().map(rig::outcome).toList();
    long saved = outcomes.stream().filter(outcome -> outcome.startsWith("t=")).count();
    assertThat(saved).isBetween(3000L / millis, 5000L / millis).isEqualTo(lastT - 3);
    assertThat(outcomes).filteredOn("overloaded"::equals).hasSize((int) (150 - saved));
    String again = "k" + outcomes.indexOf("overloaded");
    assertThat(rig.outcome(rig.a.send(again, increment))).isEqualTo("t=" + (lastT + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void aSerialStageThatStaysOverloadedStillSavesSomeWritesPromptly(int millis) {
    String increment = "[:test/slowIncrement \"busy\" " + millis + "]";
    Rig rig = new Rig();
    rig.a.commit("claim", "{:claim/number \"busy\" :claim/count 0}");
    SlowIncrement.HOSTS.put("busy", rig.a.host);
    List<Duration> lateWaits = new ArrayList<>();
    for (int i = 0; i < 40_000 / millis; i++) {
      Duration sent = rig.world.elapsed();
      CompletableFuture<TxResult> reply = rig.a.send("k" + i, increment);
      if (i >= 20_000 / millis) {
        reply.thenRun(() -> lateWaits.add(rig.world.elapsed().minus(sent)));
      }
      rig.run(millis / 2);
    }

    assertThat(lateWaits).filteredOn(wait -> wait.toMillis() < 3000).hasSizeGreaterThan(10);
  }

  @Test
  void aBusyClaimHoldsUpNoOtherAndGetsNoOtherRefused() {
    Rig rig = new Rig();
    rig.a.commit("claims", "{:claim/number \"hot\" :claim/count 0} {:claim/number \"other\"}");
    SlowIncrement.HOSTS.put("hot", rig.a.host);
    List<CompletableFuture<TxResult>> others = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      for (int j = 0; j < 60; j++) {
        rig.a.send("hot" + i + "-" + j, "[:test/slowIncrement \"hot\" 40]");
      }
      others.add(rig.a.send("other" + i, "{:claim/number \"other\" :claim/count " + i + "}"));
      rig.run(300);
      assertThat(others.getLast()).isCompleted();
    }
    assertThat(rig.log.frames()).hasSizeGreaterThan(30 + 9000 / 40 * 9 / 10);
  }

  @Test
  void aWriteThatOnlyNamesABusyClaimByItsKeyDoesNotWaitInItsLine() {
    Rig rig = new Rig();
    rig.a.commit("claim", "{:claim/number \"named\" :claim/count 0}");
    SlowIncrement.HOSTS.put("named", rig.a.host);
    for (int i = 0; i < 110; i++) {
      rig.a.send("k" + i, "[:test/slowIncrement \"named\" 40]");
      rig.run(i < 100 ? 0 : 10);
    }
    CompletableFuture<TxResult> naming = rig.a.send("naming", LARGE + "{:claim/number \"named\"}");
    rig.run(500);
    assertThat(naming).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"same", "another"})
  void writesWithSlowPredicatesTakeNoPlaceInAClaimsLine(String text) {
    Rig rig = new Rig();
    String slow = Scripted.spec(rig, (_, _) -> pause(rig, 900));
    String claim = "{:claim/number \"C\" :claim/text \"%s\"}";
    rig.a.commit("claim", claim.formatted("same"));
    for (int i = 0; i < 4; i++) {
      rig.a.send("k" + i, claim.formatted(text) + "{:claim/count 1 :db/ensure " + slow + "}");
    }
    rig.run(100);
    CompletableFuture<TxResult> other = rig.a.send("other", LARGE + claim.formatted(text));
    rig.run(100);
    assertThat(other).isCompleted();
  }

  @Test
  void aWriteThatRepeatsAFactOfABusyClaimDoesNotWaitInItsLine() {
    Rig rig = new Rig();
    String repeated = "{:claim/number \"repeated\" :claim/text \"motor\"}";
    rig.a.commit("claim", repeated + "{:claim/number \"repeated\" :claim/count 0}");
    SlowIncrement.HOSTS.put("repeated", rig.a.host);
    for (int i = 0; i < 110; i++) {
      rig.a.send("k" + i, "[:test/slowIncrement \"repeated\" 40]");
      rig.run(i < 100 ? 0 : 10);
    }
    CompletableFuture<TxResult> repeating = rig.a.send("repeating", LARGE + repeated);
    rig.run(500);
    assertThat(repeating).isCompleted();
  }

  @Test
  void costlyTurnsLeaveRoomForOtherWrites() {
    Rig rig = new Rig();
    String costly = slowInTurn(rig, 10, () -> {});
    for (int i = 0; i < 200; i++) {
      rig.a.send("costly" + i, costly);
    }
    for (int i = 0; i < 50; i++) {
      CompletableFuture<TxResult> other = rig.a.send("other" + i, "{:claim/count 1}");
      rig.run(20);
      assertThat(other).isCompleted();
    }
    assertThat(rig.log.frames()).hasSizeGreaterThan(50 + 90);
  }

  @Test
  void aBacklogIsNotPreparedFarAheadOfItsTurns() {
    Rig rig = new Rig();
    Set<Integer> prepared = new HashSet<>();
    for (int i = 0; i < 2000; i++) {
      int number = i;
      rig.a.send("k" + i, slowInTurn(rig, 10, () -> prepared.add(number)));
    }
    rig.run(1000);
    assertThat(prepared).hasSizeBetween(100, 600);
  }

  @Test
  void atThreeTimesItsRateAWriterKeepsThatRateAndRefusesTheRestAtOnce() {
    Rig rig = new Rig();
    String twoMillis = slowInTurn(rig, 2, () -> {});
    List<CompletableFuture<Long>> refusedAfterMs = new ArrayList<>();
    List<CompletableFuture<TxResult>> replies = new ArrayList<>();
    for (int ms = 0; ms < 8000; ms += 2) {
      for (int i = 0; i < 3; i++) {
        Duration sent = rig.world.elapsed();
        CompletableFuture<TxResult> reply = rig.a.send("k" + ms + "-" + i, twoMillis);
        if (ms >= 6000) {
          replies.add(reply);
          refusedAfterMs.add(
              reply.handle(
                  (saved, _) -> saved == null ? rig.world.elapsed().minus(sent).toMillis() : 0));
        }
      }
      rig.run(2);
    }
    rig.run(1500);
    assertThat(replies).allMatch(CompletableFuture::isDone);
    assertThat(refusedAfterMs).allMatch(ms -> ms.join() < 100);
    assertThat(replies)
        .map(rig::outcome)
        .filteredOn(outcome -> !outcome.equals("overloaded"))
        .allMatch(outcome -> outcome.startsWith("t="))
        .hasSizeGreaterThan(900);
  }

  /** Returns a call that takes so long, and has to run again in its turn. */
  private static String slowInTurn(Rig rig, int millis, Runnable onRun) {
    return Scripted.call(db -> {
      onRun.run();
      pause(rig, millis);
      return List.of(Map.of("claim/count", db.t()));
    });
  }

  private static boolean pause(Rig rig, int millis) {
    rig.a.host.await(rig.a.host.delay(Duration.ofMillis(millis)));
    return true;
  }

  @Test
  void aTransactionThatWouldTakeTheBacklogFarPastItsLimitWaitsForTheIndexer() {
    long limit = 8 << 20;
    Rig rig = new Rig(1, false, Rig.withMemory(8 << 20, limit));
    rig.a.commit("long", "{:claim/text \"" + "x".repeat(3 << 20) + "\"}");
    String wide = "{:claim/notes [" + "{:claim/count 1}".repeat(40_000) + "]}";
    assertThat(rig.outcome(rig.a.send("wide", wide))).isEqualTo("overloaded");
    assertThat(rig.outcome(rig.a.send("short", ""))).isEqualTo("t=3");
    rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("unindexed_facts") == 0);
    rig.run(100);
    assertThat(rig.outcome(rig.a.send("wide", wide))).isEqualTo("t=4");
  }

  @Test
  void withoutAnIndexerWritesSlowThenStopAndWithOneTheyResume() {
    long limit = 4 << 20;
    Rig rig = new Rig(1, false, Rig.withMemory(1 << 20, limit));
    List<Long> waitsMs = new ArrayList<>();
    String outcome;
    do {
      Duration sent = rig.world.elapsed();
      outcome = rig.outcome(rig.a.send("k" + waitsMs.size(), LARGE));
      waitsMs.add(rig.world.elapsed().minus(sent).toMillis());
    } while (outcome.startsWith("t="));
    assertThat(outcome).isEqualTo("overloaded");
    int count = waitsMs.size();
    assertThat(waitsMs.get(count / 8)).isLessThan(10);
    assertThat(waitsMs.get(count * 3 / 4)).isBetween(50L, 500L);
    assertThat(waitsMs.get(count - 2)).isBetween(900L, 1100L);
    assertThat(rig.a.figure("db_novelty_bytes")).isLessThan(limit + 100_000);
    assertThat(rig.outcome(rig.a.send("k0", LARGE))).isEqualTo("t=2");

    rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("unindexed_facts") == 0);
    rig.run(100);
    assertThat(rig.outcome(rig.a.send("again", LARGE))).isEqualTo("t=" + (count + 1));
  }
}
