package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.model.BuiltIns;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
  @ValueSource(ints = {0, 300, 9000})
  void aLateCopyOfARefusedRequestSavesNothingThoughAHigherAttemptDoes(int laterRefusals) {
    assertThat(rig.a.relay("k", SWAP, 5)).isEqualTo("cas");
    assertThat(rig.a.relay("k", SWAP.replace("2]", "3]"), 0)).isEqualTo("cas");
    refuseOthers(laterRefusals);
    rig.a.commit("undo", UNDO);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("cas");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("k", SWAP, 0)).isEqualTo("cas");
    assertThat(rig.b.relay("k", SWAP, 4)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", SWAP, 5)).isEqualTo("cas");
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

  @ParameterizedTest
  @ValueSource(ints = {0, 9000})
  void anotherRequestUnderTheKeyNeedsAHigherAttemptToo(int laterRefusals) {
    String other = SWAP.replace("1 2]", "0 2]");
    refuseOthers(laterRefusals);
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("k", other, 0)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", other, 1)).isEqualTo("t=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, "[:db/add :made/later :db/doc \"a\"]"})
  void aCopyIsToldWhatTheFirstWasThoughTheRulesWouldNowSayOtherwise(String request) {
    TxProtocol.Refusal first = told(rig.a.forward("copied", request, 0, Duration.ZERO));
    rig.a.commit("change", "{:claim/number \"C\" :claim/count 7} {:db/ident :made/later}");
    refuseOthers(9000);
    rig.run(11_000);
    refuseOthers(600);
    rig.a.host.kill();
    rig.failOver();
    assertThat(told(rig.b.forward("copied", request, 0, Duration.ZERO))).isEqualTo(first);
  }

  @Test
  void aRefusalThatIsTooLongToKeepIsFinalToo() {
    String text = "\"" + "x".repeat(5000) + "\"";
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text " + text + " \"y\"]";
    assertThat(rig.a.relay("long", swap, 0)).isEqualTo("cas");
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text " + text + "}");
    assertThat(rig.a.relay("long", swap, 0)).isEqualTo("refused-before");
  }

  @Test
  void aFloodIsOverloadedBeforeAnyRefusalIsForgottenEarly() {
    assertThat(rig.a.relay("held", SWAP, 0)).isEqualTo("cas");
    rig.a.commit("undo", UNDO);
    assertThat(flood(rig.a, "first")).contains("cas", "overloaded");
    rig.a.host.kill();
    rig.failOver();
    assertThat(flood(rig.b, "second")).contains("overloaded");
    rig.run(1000);
    assertThat(rig.b.relay("held", SWAP, 0)).isIn("cas", "overloaded");
    assertThat(rig.b.relay("fresh", UNDO, 0)).isEqualTo("t=4");

    rig.run(TxProtocol.REFUSALS_KEPT.toMillis());
    assertThat(flood(rig.b, "third")).contains("cas");
    assertThat(rig.outcome(rig.b.forward("k", UNDO, 0, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.b.forward("new", SWAP, 0, TxProtocol.REFUSALS_KEPT)))
        .isEqualTo("t=5");
  }

  @Test
  @ExpectedToFail("W18: a copy on a new connection commits once its refusal has been forgotten")
  void aCopyOnANewConnectionSavesNothingHoweverLongItWasHeldUp() {
    assertThat(rig.a.relay("held", SWAP, 0)).isEqualTo("cas");
    rig.a.commit("undo", UNDO);
    flood(rig.a, "first");
    rig.run(TxProtocol.REFUSALS_KEPT.toMillis() + 1000);
    for (String name : List.of("second", "third", "fourth")) {
      flood(rig.a, name);
      rig.run(TxProtocol.REFUSALS_KEPT.toMillis() + 1000);
    }
    rig.a.relay("held", SWAP, 0);
    assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotContain("held");
  }

  @Test
  void aFloodThatIsOverTakesNoRoomFromASuccessor() {
    assertThat(flood(rig.a, "first")).contains("overloaded");
    rig.run(TxProtocol.REFUSALS_KEPT.toMillis() + 5000);
    rig.a.host.kill();
    rig.failOver();
    assertThat(
            IntStream.range(0, 3000)
                .mapToObj(i -> rig.b.offer("later-" + i, SWAP, Duration.ZERO))
                .toList())
        .extracting(rig::outcome)
        .containsOnly("cas");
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

  /** Sends more refusals than there is room for, each with a value that does not compress. */
  private Set<String> flood(Rig.Node writer, String name) {
    Random random = new Random(name.hashCode());
    Set<String> outcomes = new HashSet<>();
    for (int round = 0; round < 20; round++) {
      List<CompletableFuture<TxResult>> calls = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        byte[] noise = new byte[2400];
        random.nextBytes(noise);
        String swap =
            "[:db/cas [:claim/number \"C\"] :claim/text \"%s\" \"\"]"
                .formatted(Base64.getEncoder().encodeToString(noise));
        calls.add(writer.offer(name + round + "-" + i, swap, Duration.ZERO));
      }
      calls.forEach(call -> outcomes.add(rig.outcome(call)));
    }
    return outcomes;
  }

  private TxProtocol.Refusal told(CompletableFuture<TxResult> call) {
    return TxProtocol.Refusal.of(
        catchThrowableOfType(VarveException.class, () -> rig.world.await(call)));
  }

  private Duration waited() {
    return Duration.ofNanos(rig.peer.nowNs() - begunNs);
  }
}
