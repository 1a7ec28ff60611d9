package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PipelineTest {
  private final Rig rig = new Rig();

  @Test
  void theAuthorIsTheAuthenticatedCaller() {
    rig.world.await(rig.a.send(rig.peer, "k", "", "adjuster-7"));
    assertThat(rig.logged(BuiltIns.TX_AUTHOR)).containsExactly("peer-1", "peer-1/adjuster-7");
    Host relay = rig.world.host("relay", Role.RELAY);
    assertThat(rig.outcome(rig.a.send(relay, "r", "", null))).isEqualTo("forbidden");
  }

  @Test
  void aRefusalTakesNoNumber() {
    assertThat(rig.outcome(rig.a.send("k", "{:no/such 1}"))).isEqualTo("invalid");
    assertThat(rig.outcome(rig.a.send("k", "[:db/retractEntity [:claim/number \"x\"]]")))
        .isEqualTo("lookup");
    assertThat(rig.outcome(rig.a.offer("k", "", Duration.ZERO))).isEqualTo("t=2");
  }

  @Test
  void nothingIsAcknowledgedOrPublishedBeforeItCommits() {
    rig.a.link.calls.hold();
    CompletableFuture<TxResult> reply = rig.a.send("k", "{:claim/number \"C-1\"}");
    rig.run(500);
    assertThat(reply).isNotDone();
    assertThat(List.of(rig.a.figure("t"), rig.b.figure("t"))).containsExactly(1L, 1L);
    rig.a.link.calls.release();
    assertThat(rig.outcome(reply)).isEqualTo("t=2");
    rig.run(100);
    assertThat(List.of(rig.a.figure("t"), rig.b.figure("t"))).containsExactly(2L, 2L);
  }

  @Test
  void transactionsBuildOnThoseInFlightAndShareAnAppend() {
    rig.a.link.answers.hold();
    List<CompletableFuture<TxResult>> replies = new ArrayList<>();
    replies.add(rig.a.send("new", "{:claim/number \"C-1\" :claim/count 0}"));
    for (int i = 0; i < 20; i++) {
      rig.run(10);
      replies.add(rig.a.send("k" + i, "[:db/cas 1048576 :claim/count %d %d]".formatted(i, i + 1)));
    }
    rig.run(10);
    rig.a.link.answers.release();
    assertThat(replies.stream().map(reply -> rig.world.await(reply).t()))
        .containsExactlyElementsOf(LongStream.rangeClosed(2, 22).boxed().toList());
    assertThat(Collections.max(rig.a.link.groupSizes)).isGreaterThanOrEqualTo(17);
  }

  @Test
  void aRequestIsReadAgainstTheSchemaThatItFollows() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 30; seed++) {
      Rig racing = new Rig(seed, false, TransactorConfig.defaults());
      racing.world.await(
          racing.a.send(
              racing.admin, "many", "[:db/add :claim/count :db/cardinality :many]", null));
      racing.world.network().delay(Duration.ZERO, Duration.ofNanos(1000));
      racing.world.network().reorder(true);
      CompletableFuture<TxResult> one =
          racing.a.send(racing.admin, "one", "[:db/add :claim/count :db/cardinality :one]", null);
      CompletableFuture<TxResult> two = racing.a.send("two", "{:claim/count [1 2]}");
      outcomes.add(racing.outcome(one) + " " + racing.outcome(two));
    }
    assertThat(outcomes).containsExactly("contradiction t=3", "t=3 invalid");
  }

  @Test
  void aLookupRefOnAKeySeesOnlyWhatWasSavedBefore() {
    String slow =
        Scripted.call(_ -> {
          rig.a.host.await(rig.a.host.delay(Duration.ofSeconds(1)));
          return List.of();
        });
    CompletableFuture<TxResult> first = rig.a.send("first", slow);
    rig.run(100);
    String naming = "{:db/id [:db/txKey \"first\"]}";
    assertThat(rig.outcome(rig.a.send("second", naming))).isEqualTo("lookup");
    assertThat(first).isNotDone();
    assertThat(rig.outcome(first)).isEqualTo("t=2");
    assertThat(rig.outcome(rig.a.send("second", naming))).isEqualTo("t=3");
  }

  @Test
  void anIdleWriterKeepsSettlingTheClock() {
    rig.run(5000);
    assertThat(rig.peer.wallMicros() - rig.log.end().settledMicros()).isBetween(0L, 60_000L);
    assertThat(List.of(rig.a.figure("active"), rig.b.figure("active"))).containsExactly(1L, 0L);
  }

  @Test
  void aSuccessorRefusesAnUndatedWriteUntilTheImportEnds() {
    Rig importing = new Rig(1, true, TransactorConfig.defaults());
    String claim = "{:claim/number \"C-1\"}";
    importing.a.commit("past", "[:db/add \"db/tx\" :db/txInstant \"2015-03-01T00:00:00Z\"]");
    assertThat(importing.outcome(importing.a.send("first", claim))).isEqualTo("invalid");
    importing.a.host.kill();
    importing.failOver();
    assertThat(importing.outcome(importing.b.send("second", claim))).isEqualTo("invalid");
    importing.world.await(importing.b.ask(TxProtocol.GO_LIVE));
    assertThat(importing.outcome(importing.b.send("third", claim))).isEqualTo("t=3");
  }

  @Test
  void anImportKeepsItsOwnTimeUntilItGoesLiveForGood() {
    Rig importing = new Rig(1, true, TransactorConfig.defaults());
    String past = "[:db/add \"db/tx\" :db/txInstant \"2015-03-01T00:00:00Z\"]";
    long micros = importing.a.commit("past", past).instantMicros();
    int appends = importing.a.link.groupSizes.size();
    importing.run(1000);
    assertThat(importing.log.end()).isEqualTo(new Position(2, micros, false));
    assertThat(importing.a.link.groupSizes.size() - appends).isGreaterThanOrEqualTo(18);
    long asked = importing.peer.wallMicros();
    Position live = importing.world.await(importing.a.ask(TxProtocol.GO_LIVE));
    assertThat(live.live()).isTrue();
    assertThat(live.settledMicros()).isGreaterThan(asked);
    importing.a.host.kill();
    importing.failOver();
    assertThat(importing.outcome(importing.b.send("late", past))).isEqualTo("invalid");
    assertThat(importing.outcome(importing.b.send("past", past))).isEqualTo("t=2");
  }
}
