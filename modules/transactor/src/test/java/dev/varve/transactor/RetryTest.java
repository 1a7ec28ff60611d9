package dev.varve.transactor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryTest {
  private static final String NEW_CLAIM = "{:db/id \"c\" :claim/text \"hail\" :claim/count 1}";

  private final Rig rig = new Rig();

  @Test
  void aKeyGetsItsFirstReplyFromAnyPeerInAnyMapOrder() {
    TxResult first = rig.a.commit("k", NEW_CLAIM);
    Host other = rig.world.host("peer-2", Role.PEER);
    String reordered = "{:claim/count 1 :claim/text \"hail\" :db/id \"c\"}";
    assertThat(rig.world.await(rig.a.send(other, "k", reordered, "bo"))).isEqualTo(first);
    assertThat(rig.outcome(rig.a.send("k", "{:claim/count 2}"))).isEqualTo("key-reused");
    assertThat(rig.outcome(rig.a.send("k", "{:no/such 2}"))).isEqualTo("key-reused");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "k");
  }

  @Test
  void aKeyInFlightCommitsOnce() {
    rig.a.link.calls.hold();
    List<CompletableFuture<TxResult>> replies =
        List.of(rig.a.send("k", NEW_CLAIM), rig.a.send("k", NEW_CLAIM), rig.a.send("k", ""));
    rig.run(100);
    assertThat(replies).noneMatch(CompletableFuture::isDone);
    rig.a.link.calls.release();
    assertThat(replies.stream().map(rig::outcome)).containsExactly("t=2", "t=2", "key-reused");
  }

  @Test
  void resendsThatQueuedBehindAKeyDoNotEachWaitForTheLog() {
    rig.a.link.calls.hold();
    List<CompletableFuture<TxResult>> replies =
        IntStream.range(0, 200).mapToObj(_ -> rig.a.send("k", NEW_CLAIM)).toList();
    rig.run(100);
    rig.a.link.calls.release();
    rig.run(100);
    assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().t() == 2);
  }

  @Test
  void anAcknowledgmentIsLostAndTheSuccessorRepeatsIt() {
    rig.a.link.answers.hold();
    CompletableFuture<TxResult> lost = rig.a.send("k", NEW_CLAIM);
    rig.world.runUntil(() -> rig.log.end().t() == 2);
    rig.a.host.kill();
    assertThat(rig.outcome(lost)).isEqualTo("unknown-outcome");
    rig.failOver();
    assertThat(rig.b.commit("k", NEW_CLAIM))
        .isEqualTo(
            new TxResult(2, rig.log.frames().get(1).instantMicros(), Map.of("c", Ids.of(1, 0))));
  }

  @Test
  void aKeyIsRememberedAfterIndexingAndARestart() {
    TxResult first = rig.a.commit("k", NEW_CLAIM);
    rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2 && rig.log.trimmedT() == 2);
    rig.b.host.kill();
    rig.a.host.kill();
    rig.log.expireLease();
    Rig.Node again = rig.restart("a");
    again.awaitWriting();
    assertThat(again.commit("k", NEW_CLAIM)).isEqualTo(first);
    assertThat(again.commit("next", NEW_CLAIM).tempids()).isEqualTo(Map.of("c", Ids.of(2, 0)));
  }

  @Test
  void thousandsOfRetriesShareAFewReadsOfTheSealedLog() {
    List<String> keys = IntStream.range(0, 3000).mapToObj(i -> "k" + i).toList();
    List<CompletableFuture<TxResult>> first =
        keys.stream().map(key -> rig.a.send(key, NEW_CLAIM)).toList();
    rig.world.await(Unit.all(first));
    rig.startIndexer();
    rig.world.runUntil(() -> rig.log.trimmedT() == 3001);
    rig.a.host.kill();
    rig.failOver();
    for (int round = 0; round < 2; round++) {
      List<CompletableFuture<TxResult>> again =
          keys.stream().map(key -> rig.b.send(key, NEW_CLAIM)).toList();
      assertThat(again.stream().map(rig.world::await).toList())
          .isEqualTo(first.stream().map(CompletableFuture::join).toList());
    }
    assertThat(rig.b.figure("transactor_retry_reads")).isLessThan(30);
  }

  @Test
  void aLongRequestThatIsSavedFetchesOnlyItsKey() {
    String idents =
        IntStream.range(0, 2000).mapToObj(i -> "{:db/ident :code/n" + i + "}").collect(joining());
    TxResult first = rig.a.commit("k", idents);
    rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2 && rig.log.trimmedT() == 2);
    rig.b.host.kill();
    rig.a.host.kill();
    rig.log.expireLease();
    Rig.Node again = rig.restart("a");
    again.awaitWriting();
    assertThat(again.commit("k", idents)).isEqualTo(first);
    assertThat(again.figure("db_fetched_keys")).isLessThan(10);
  }

  @Test
  void aWideRequestIsFetchedForInSlices() {
    String claims =
        IntStream.range(0, 2000).mapToObj(i -> "{:claim/number \"C" + i + "\"}").collect(joining());
    rig.a.commit("k", claims);
    rig.startIndexer();
    rig.world.runUntil(() -> rig.a.figure("indexed_t") == 2 && rig.log.trimmedT() == 2);
    rig.b.host.kill();
    rig.a.host.kill();
    rig.log.expireLease();
    Rig.Node again = rig.restart("a");
    again.awaitWriting();
    again.commit("wide", claims.replace("{", "[:db/retractEntity [").replace("}", "]]"));
    assertThat(again.figure("db_fetched_keys")).isGreaterThan(2000);
    assertThat(again.figure("db_fetches")).isGreaterThan(2000 / 40);
  }

  @Test
  void aDeposedWriterDoesNotCallAKeyThatItHadInFlightUnsaved() {
    rig.a.link.calls.hold();
    CompletableFuture<TxResult> first = rig.a.send("k", NEW_CLAIM);
    rig.run(10);
    rig.failOver();
    rig.a.link.calls.release();
    assertThat(rig.outcome(first)).isEqualTo("unknown-outcome");
    assertThat(rig.outcome(rig.a.send("k", NEW_CLAIM))).isEqualTo("unknown-outcome");
    assertThat(rig.outcome(rig.a.send("other", NEW_CLAIM))).isEqualTo("unavailable");
  }
}
