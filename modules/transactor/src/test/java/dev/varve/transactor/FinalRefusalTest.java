package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.BuiltIns;
import dev.varve.model.TxResult;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Once a key has been told of a conflict, no call that began before commits. */
class FinalRefusalTest {
  private static final String SWAP = "[:db/cas [:claim/number \"C\"] :claim/count 1 2]";
  private static final String UNDO = "{:claim/number \"C\" :claim/count 1}";

  private final Rig rig = new Rig();
  private final long begunNs;

  FinalRefusalTest() {
    rig.a.commit("open", "{:claim/number \"C\" :claim/count 0}");
    begunNs = rig.peer.nowNs();
    rig.run(50);
    assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
  }

  /** The refusal is then among the newest, among the older ones, and forgotten. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 9000})
  void aCallThatWaitsAcrossTwoFailoversSavesNothing(int laterRefusals) {
    refuseOthers(laterRefusals);
    rig.a.commit("undo", UNDO);
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.outcome(rig.b.offer("k", SWAP, waited()))).isEqualTo("unavailable");

    rig.b.host.kill();
    rig.log.expireLease();
    Rig.Node third = rig.restart("a");
    third.awaitWriting();
    assertThat(rig.outcome(third.offer("k", SWAP, waited()))).isEqualTo("unavailable");
    assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotContain("k");
    assertThat(rig.outcome(third.offer("k", SWAP, Duration.ZERO))).isEqualTo("t=4");
  }

  @Test
  void aCallWithAnotherKeyOutlastsTheFailover() {
    rig.a.commit("undo", UNDO);
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.outcome(rig.b.offer("other", SWAP, waited()))).isEqualTo("t=4");
  }

  @Test
  void aPeerThatShowsNoTicketCannotRepeatARefusedRequestButMayMendIt() {
    rig.a.commit("undo", UNDO);
    assertThat(rig.outcome(rig.a.send("k", SWAP))).isEqualTo("check");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.outcome(rig.b.send("k", SWAP))).isEqualTo("check");
    assertThat(rig.outcome(rig.b.send("k", SWAP.replace("2]", "3]")))).isEqualTo("t=4");
  }

  @Test
  void theConflictOfARepeatedRequestIsAsFinalAsAnyOther() {
    rig.a.commit("undo", UNDO);
    long sentAnewNs = rig.peer.nowNs();
    rig.run(50);
    assertThat(rig.outcome(rig.a.send("k", SWAP))).isEqualTo("check");

    Duration heldUp = Duration.ofNanos(rig.peer.nowNs() - sentAnewNs);
    assertThat(rig.outcome(rig.a.offer("k", SWAP, heldUp))).isEqualTo("unavailable");
  }

  @Test
  void aCallThatIsForbiddenMayGoOnAsAnAdminsUnlessItsKeyHasHadAConflict() {
    String index = "[:db/add :claim/count :db/index true]";
    assertThat(rig.outcome(rig.a.offer("index", index, waited()))).isEqualTo("forbidden");
    assertThat(rig.outcome(rig.a.offer("index", UNDO, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "k", index, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "index", index, waited()))).isEqualTo("t=3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 8000})
  void aLateCopyOfARefusedRequestSavesNothingThoughAHigherAttemptDoes(int laterRefusals) {
    assertThat(rig.a.relay("k", SWAP, 5)).isEqualTo("cas");
    assertThat(rig.a.relay("k", SWAP.replace("2]", "3]"), 0)).isEqualTo("cas");
    refuseOthers(laterRefusals);
    rig.a.commit("undo", UNDO);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");
    rig.a.host.kill();
    rig.failOver();
    for (long attempt : new long[] {0, 4, 5}) {
      assertThat(rig.b.relay("k", SWAP, attempt)).isEqualTo("refused-before");
    }
    assertThat(rig.b.relay("k", SWAP, 6)).isEqualTo("t=4");
    assertThat(rig.b.relay("k", SWAP, 0)).isEqualTo("t=4");
  }

  @Test
  void aRefusalThatRestsOnWhatNeverCommitsBindsNoSuccessor() {
    String sound = SWAP.replace("1 2]", "0 2]");
    rig.a.link.answers.hold();
    CompletableFuture<TxResult> confirmed = rig.a.send("other", SWAP);
    rig.run(5);
    rig.a.link.calls.hold();
    rig.a.send("lost", UNDO);
    rig.run(5);
    rig.a.send("sound", sound);
    rig.run(5);
    rig.a.link.answers.release();
    assertThat(rig.outcome(confirmed)).isEqualTo("cas");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.outcome(rig.b.send("sound", sound))).isEqualTo("t=3");
  }

  @Test
  void aMendedRequestNeedsNoAttempt() {
    assertThat(rig.a.relay("k", SWAP.replace("1 2]", "0 2]"), 0)).isEqualTo("t=3");
  }

  @Test
  @ExpectedToFail("W17, W18: a late copy commits once the writer has forgotten its refusal")
  void aLateCopyIsKnownAfterAnyNumberOfRefusals() {
    refuseOthers(8300);
    rig.a.commit("undo", UNDO);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");
  }

  /** The first is handed back for its ticket's age, or for its key's refusal. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChainStaysInOrderWhenItsFirstIsHandedBack(boolean expired) {
    TxProtocol.Ticket good = rig.world.await(rig.a.ask(TxProtocol.TICKET));
    assertThat(rig.outcome(rig.a.offer("first", SWAP, Duration.ZERO))).isEqualTo("cas");
    rig.run(50);
    rig.world.network().delay(Duration.ZERO, Duration.ZERO);
    List<CompletableFuture<TxResult>> chain = new ArrayList<>();
    chain.add(rig.a.offer("first", UNDO, expired ? TxProtocol.Ticket.NONE : good));
    String before = "first";
    for (int i = 0; i < 20; i++) {
      chain.add(rig.a.offer("c" + i, "{:db/id [:db/txKey \"" + before + "\"]}", good));
      before = "c" + i;
    }
    assertThat(chain.stream().map(rig::outcome))
        .containsExactlyElementsOf(IntStream.range(3, 24).mapToObj(t -> "t=" + t).toList());
  }

  private void refuseOthers(int count) {
    assertThat(
            IntStream.range(0, count)
                .mapToObj(i -> rig.a.offer("other-" + i, SWAP, Duration.ZERO))
                .toList())
        .allSatisfy(reply -> assertThat(rig.outcome(reply)).isEqualTo("cas"));
  }

  private Duration waited() {
    return Duration.ofNanos(rig.peer.nowNs() - begunNs);
  }
}
