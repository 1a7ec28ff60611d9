package dev.varve.transactor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Sender;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import dev.varve.storage.SegmentId;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Once a key has been told of a conflict, no call that began before commits. */
class FinalRefusalTest {
  private static final String SWAP = "[:db/cas [:claim/number \"C\"] :claim/count 1 2]";
  private static final String LONG_SWAP =
      "[:db/cas [:claim/number \"C\"] :claim/text \"" + "x".repeat(5000) + "\" \"y\"]";
  private static final String UNDO = "{:claim/number \"C\" :claim/count 1}";

  private final Rig rig = new Rig();
  private final long begunNs;

  FinalRefusalTest() {
    rig.a.commit("open", "{:claim/number \"C\" :claim/count 0}");
    begunNs = rig.peer.nowNs();
    rig.run(50);
    assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
  }

  /** The refusal is then in the head of the journal, in a page, and in a table. */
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
  void theConflictOfARepeatedRequestIsAsFinalAsAnyOther() {
    rig.a.commit("undo", UNDO);
    long sentAnewNs = rig.peer.nowNs();
    rig.run(50);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("cas");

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
  void aRefusalIsRepeatedThoughItsWritersClockWasBehind() {
    rig.a.host.kill();
    rig.b.host.jumpClock(Duration.ofDays(-365));
    rig.failOver();
    String first = rig.b.relay("late", SWAP, 0);
    rig.b.commit("undo", UNDO);
    rig.b.host.kill();
    rig.log.expireLease();
    Rig.Node third = rig.restart("a");
    third.awaitWriting();
    String again = third.relay("late", SWAP, 0);
    if (!first.equals("cas") || !Set.of("cas", "refused-before").contains(again)) {
      throw new IllegalStateException("C186 only changes the reason: " + first + ", then " + again);
    }
    assertThat(again).isEqualTo(first);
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
    rig.a.offer("sound", sound, Duration.ZERO);
    rig.run(5);
    rig.a.link.answers.release();
    assertThat(rig.outcome(confirmed)).isEqualTo("cas");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("sound", sound, 0)).isEqualTo("t=3");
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
    TxProtocol.Refusal first = told(rig.a.forward("copied", request, 0));
    rig.a.commit("change", "{:claim/number \"C\" :claim/count 7} {:db/ident :made/later}");
    refuseOthers(9000);
    rig.run(11_000);
    refuseOthers(600);
    rig.a.host.kill();
    rig.failOver();
    assertThat(told(rig.b.forward("copied", request, 0))).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 1_000_000})
  void aLongRefusalIsRepeatedWholeUntilItIsErased(int length) {
    String text = "\"" + "x".repeat(length) + "\"";
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text " + text + " \"y\"]";
    TxProtocol.Refusal first = told(rig.a.forward("long", swap, 0));
    assertThat(first.conflict().expected()).isEqualTo("x".repeat(length));
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text " + text + "}");
    assertThat(told(rig.a.forward("long", swap, 0))).isEqualTo(first);
    rig.a.host.kill();
    rig.failOver();
    rig.run(580_000);
    assertThat(told(rig.b.forward("long", swap, 0))).isEqualTo(first);
    rig.run(80_000);
    // What is left is the secret of the copy's own period.
    assertThat(temporaryJobs()).hasSize(1);
    assertThat(rig.b.relay("long", swap, 0)).isEqualTo("refused-before");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 5000})
  void anotherCallerIsToldTheSameIfNothingIsHiddenFromThem(int length) {
    Rig.Client client = rig.new Client(rig.peer);
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    BiFunction<String, String, TxProtocol.Refusal> send =
        (name, key) -> {
          Sender sender =
              name == null
                  ? Sender.SELF
                  : Rig.sender(null, 0L).withViewer(new Viewer(name, List.of(name), false));
          return told(client.send(sender, key, swap, Duration.ofMinutes(1)));
        };
    Consumer<String> administer =
        operation -> rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"" + "x".repeat(length) + "\"}");
    TxProtocol.Refusal first = told(rig.a.forward("early", swap, 0));
    administer.accept("[:db/enableRights]");
    assertThat(send.apply("ann", "late")).isEqualTo(first);
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text \"a\"}");
    List<String> keys = List.of("early", "late");
    assertThat(keys).map(key -> send.apply("bob", key)).containsOnly(first);

    administer.accept(
        "[:db/setPolicy [{:group \"bob\" :write [\"*\"]} {:group \"nia\" :write [\"claim/number\"]}]]");
    assertThat(keys)
        .map(key -> send.apply("nia", key).toString())
        .noneMatch(s -> s.contains("xxx"));
    assertThat(keys).map(key -> send.apply("bob", key)).containsOnly(first);
    administer.accept("[:db/withhold [:claim/number \"C\"] :claim/text 3]");
    assertThat(keys)
        .map(key -> send.apply("bob", key).toString())
        .noneMatch(s -> s.contains("xxx"));
  }

  @Test
  void andIfOnlyAnUnrelatedFactIsWithheld() {
    assertRepeatedBesideAWithheldFact(_ -> List.of());
  }

  @Test
  void evenIfTheyAreInOtherGroups() {
    assertRepeatedBesideAWithheldFact(List::of);
  }

  /** The first caller sees every fact, and one of D's is withheld after the refusal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [:db/cas [:claim/number "C"] :claim/count 1 2]              | :claim/text   | true
          [:db/add [:claim/number "F"] :claim/count 1]                | :claim/text   | true
          [:db/cas [:claim/number "D"] :claim/text "a" "b"]           | :claim/text   | false
          [:db/cas [:claim/number "D"] :claim/count 1 2]              | :claim/number | false
          {:db/id "d" :claim/number "D"} [:db/cas "d" :claim/count 1 2] | :claim/number | false
          [:db/unchangedSince 2097152 1] | :claim/number | false
          """)
  void anAdminHearsItUnlessItMayRestOnAWithheldFact(
      String request, String withheld, boolean isRepeated) {
    rig.a.commit("text", "{:claim/number \"D\" :claim/text \"x\"}");
    rig.world.await(rig.a.send(rig.admin, "enable", "[:db/enableRights]", null));
    TxProtocol.Refusal first = told(rig.a.offer("copied", request, Duration.ZERO));
    assertThat(first.code()).isEqualTo(ErrorCode.CONFLICT);
    rig.a.commit("cause", UNDO + " {:claim/number \"F\"}");
    String withhold = "[:db/withhold [:claim/number \"D\"] " + withheld + " 3]";
    rig.world.await(rig.a.send(rig.admin, "withhold", withhold, null));

    TxProtocol.Refusal again = toldTo(new Viewer("boss", List.of(), true), "copied", request);
    assertThat(again.equals(first)).as("%s", again).isEqualTo(isRepeated);
  }

  @Test
  void norIfItCallsAFunction() {
    assertThat(toldOfASwapInAFunction(":claim/count").conflict().reason())
        .isNotEqualTo(ConflictException.Reason.CAS);
  }

  @Test
  @ExpectedToFail("W258: any withheld fact keeps a function's refusal from other callers")
  void thoughThatFunctionMetNoWithheldFact() {
    assertThat(toldOfASwapInAFunction(":claim/text").conflict().reason())
        .isEqualTo(ConflictException.Reason.CAS);
  }

  private TxProtocol.Refusal toldOfASwapInAFunction(String withheld) {
    rig.a.commit("text", "{:claim/number \"D\" :claim/text \"x\" :claim/count 7}");
    rig.world.await(rig.a.send(rig.admin, "enable", "[:db/enableRights]", null));
    AtomicReference<String> swapped = new AtomicReference<>(SWAP.replace("\"C\"", "\"D\""));
    String request = Scripted.call(_ -> Edn.parseAll(swapped.get()));
    assertThat(rig.outcome(rig.a.offer("copied", request, Duration.ZERO))).isEqualTo("cas");
    swapped.set("");
    String withhold = "[:db/withhold [:claim/number \"D\"] " + withheld + " 3]";
    rig.world.await(rig.a.send(rig.admin, "withhold", withhold, null));
    return toldTo(new Viewer("boss", List.of(), true), "copied", request);
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, "[:db/add :claim/count :db/index true]", "[:db/setPolicy []]"})
  void aRefusalNamesNobodySinceOthersMayHearIt(String request) {
    String policy = "{:group \"few\" :write [\"claim/number\"]} {:group \"all\" :write [\"*\"]}";
    for (String operation : List.of("[:db/enableRights]", "[:db/setPolicy [" + policy + "]]")) {
      rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    }
    String group = request.equals(SWAP) ? "few" : "all";
    TxProtocol.Refusal first = toldTo(Viewer.of("ann@example.com", group), "copied", request);

    assertThat(first.code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(toldTo(Viewer.of("bob@example.com", group), "copied", request))
        .isEqualTo(first)
        .asString()
        .doesNotContain("ann@", "client");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameDoesNotMakeItTheSameCaller(boolean wasAdmin) {
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"xxx\"}");
    String policy = "[:db/setPolicy [{:group \"all\" :write [\"claim/*\"]}]]";
    for (String operation : List.of("[:db/enableRights]", policy)) {
      rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    }
    Viewer former = new Viewer("desk", wasAdmin ? List.of("x") : List.of("x", "all"), wasAdmin);
    TxProtocol.Refusal first = toldTo(former, "copied", swap);

    assertThat(first.toString()).contains("xxx");
    assertThat(toldTo(Viewer.of("desk", "x"), "copied", swap).toString()).doesNotContain("xxx");
    assertThat(toldTo(former, "copied", swap)).isEqualTo(first);
  }

  @Test
  @ExpectedToFail("S104: a caller's own refusal is repeated whatever has been withheld since")
  void aValueThatHasBeenWithheldSinceIsNotQuotedAgain() {
    assertThat(toldAgainAfterWithholdingFrom("C").toString()).doesNotContain("xxx");
  }

  @Test
  void butOneThatHasNotIs() {
    assertThat(toldAgainAfterWithholdingFrom("D").toString()).contains("xxx");
  }

  private TxProtocol.Refusal toldAgainAfterWithholdingFrom(String claim) {
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    Viewer desk = Viewer.of("desk", "all");
    Consumer<String> administer =
        operation -> rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    rig.a.commit(
        "text",
        "{:claim/number \"C\" :claim/text \"xxx\"} {:claim/number \"D\" :claim/text \"d\"}");
    administer.accept("[:db/enableRights]");
    administer.accept("[:db/setPolicy [{:group \"all\" :write [\"*\"]}]]");
    toldTo(desk, "swap", swap);
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text \"a\"}");
    administer.accept("[:db/withhold [:claim/number \"" + claim + "\"] :claim/text 3]");
    return toldTo(desk, "swap", swap);
  }

  private TxProtocol.Refusal toldTo(Viewer viewer, String key, String request) {
    Sender sender = Rig.sender(null, 0L).withViewer(viewer);
    return told(rig.new Client(rig.peer).send(sender, key, request, Duration.ofMinutes(1)));
  }

  private void assertRepeatedBesideAWithheldFact(Function<String, List<String>> groups) {
    Rig.Client client = rig.new Client(rig.peer);
    rig.a.commit("text", "{:claim/number \"D\" :claim/text \"x\"}");
    for (String operation :
        List.of("[:db/enableRights]", "[:db/withhold [:claim/number \"D\"] :claim/text 3]")) {
      rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    }
    assertThat(List.of("ann", "bob"))
        .map(name -> Rig.sender(null, 0L).withViewer(new Viewer(name, groups.apply(name), true)))
        .map(sender -> {
          String outcome = rig.outcome(client.send(sender, "swap", SWAP, Duration.ofMinutes(1)));
          rig.world.await(rig.a.send(rig.admin, "undo", UNDO, null));
          return outcome;
        })
        .containsExactly("cas", "cas");
  }

  @Test
  void butNotIfTheirGroupsDifferOrMoreHasBeenWithheldSince() {
    Rig.Client client = rig.new Client(rig.peer);
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    BiFunction<String, String, String> send =
        (name, group) -> {
          Sender sender = Rig.sender(null, 0L).withViewer(Viewer.of(name, group));
          return told(client.send(sender, "swap", swap, Duration.ofMinutes(1))).toString();
        };
    Consumer<String> administer =
        operation -> rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    rig.a.commit(
        "text",
        "{:claim/number \"C\" :claim/text \"xxx\"} {:claim/number \"D\" :claim/text \"d\"}");
    administer.accept("[:db/enableRights]");
    administer.accept(
        "[:db/setPolicy [{:group \"all\" :write [\"*\"]} {:group \"few\" :write [\"claim/number\"]}]]");
    administer.accept("[:db/withhold [:claim/number \"D\"] :claim/text 3]");
    String first = send.apply("ann", "all");
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text \"a\"}");

    assertThat(send.apply("bob", "all")).isEqualTo(first).contains("xxx");
    assertThat(send.apply("nia", "few")).doesNotContain("xxx");
    administer.accept("[:db/withhold [:claim/number \"C\"] :claim/text 3]");
    assertThat(send.apply("cy", "all")).doesNotContain("xxx");
  }

  @Test
  void norThroughAPeerThatHasNotHeardOfThePolicy() {
    Rig.Client client = rig.new Client(rig.peer);
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    Sender bare = Rig.sender(null, 0L);
    Duration limit = Duration.ofSeconds(5);
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"xxx\"}");
    assertThat(told(client.send(bare, "swap", swap, limit)).toString()).contains("xxx");
    for (String operation :
        List.of("[:db/enableRights]", "[:db/setPolicy [{:group \"all\" :write [\"*\"]}]]")) {
      rig.world.await(rig.a.send(rig.admin, operation, operation, null));
    }

    assertThat(told(client.send(bare, "swap", swap, limit)).toString())
        .doesNotContain("xxx")
        .contains("not yet heard of the policy");
  }

  @Test
  void longRefusalsInTurnEachMeetAShortLimit() {
    Rig.Client client = rig.new Client(rig.peer);
    for (int i = 0; i < 100; i++) {
      var call = client.send(Rig.sender(null, 0L), "long" + i, LONG_SWAP, Duration.ofMillis(300));
      assertThat(rig.outcome(call)).as("call %d", i).isEqualTo("cas");
    }
  }

  @Test
  void aFewOfThemAreStoredWholeWithinThatLimit() {
    Rig.Client client = rig.new Client(rig.peer);
    Sender sender = new Sender(null, null, null, Duration.ZERO, 0L, Rig.TOKEN);
    List<String> keys = IntStream.range(0, 10).mapToObj(i -> "long" + i).toList();
    List<TxProtocol.Refusal> first =
        keys.stream()
            .map(key -> told(client.send(sender, key, LONG_SWAP, Duration.ofMillis(300))))
            .toList();
    rig.a.host.kill();
    rig.failOver();
    assertThat(keys).map(key -> told(rig.b.forward(key, LONG_SWAP, 0))).isEqualTo(first);
  }

  @Test
  void aCallsLongRefusalIsRepeatedWholeToANumberedCopy() {
    TxProtocol.Refusal first = told(rig.a.offer("long", LONG_SWAP, Duration.ZERO));
    rig.a.host.kill();
    rig.failOver();
    assertThat(told(rig.b.forward("long", LONG_SWAP, 0))).isEqualTo(first);
  }

  @Test
  void aFloodOfLongRefusalsHoldsUpNoShortOne() {
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"" + "x".repeat(1_000_000) + "\"}");
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    List<CompletableFuture<TxResult>> flood =
        IntStream.range(0, 40).mapToObj(i -> rig.a.forward("long" + i, swap, 0)).toList();
    rig.run(100);
    long startNs = rig.peer.nowNs();
    assertThat(rig.a.relay("short", SWAP, 0)).isEqualTo("cas");
    assertThat(Duration.ofNanos(rig.peer.nowNs() - startNs)).isLessThan(Duration.ofMillis(100));
    assertThat(flood).map(rig::outcome).containsOnly("cas", "overloaded");
    rig.run(30_000);
    assertThat(rig.a.relay("long39", swap, 0)).isEqualTo("cas");
  }

  @Test
  void aFloodIsAnsweredInFullAndCostsNoCopyItsReply() {
    rig.a.commit("undo", UNDO);
    assertThat(flood(rig.a, "first")).containsOnly("cas");
    rig.a.host.kill();
    rig.failOver();
    assertThat(flood(rig.b, "second")).containsOnly("cas");
    assertThat(rig.b.relay("k", SWAP, 0)).isEqualTo("cas");
  }

  @Test
  void aBacklogOfRefusalsLeavesRoomForOtherWrites() {
    List<CompletableFuture<TxResult>> swaps =
        IntStream.range(0, 20_000).mapToObj(i -> rig.a.send("swap-" + i, SWAP)).toList();
    rig.run(500);
    assertThat(rig.a.relay("other", UNDO, 0)).isEqualTo("t=3");
    assertThat(swaps).anyMatch(swap -> !swap.isDone());
    assertThat(swaps.stream().map(rig::outcome).distinct()).containsOnly("cas", "overloaded");
  }

  @Test
  void aCallWithAnotherKeyOutlastsAnyNumberOfRefusals() {
    for (int round = 0; round < 8; round++) {
      refuse("round-" + round + "-", 9000);
    }
    assertThat(rig.outcome(rig.a.offer("k", UNDO, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer("patient", UNDO, waited()))).isEqualTo("t=3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9000})
  void valuesAreErasedAfterTenMinutesHoweverManyCopiesCome(int laterRefusals) {
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"Ada Lovelace\" \"\"]";
    assertThat(rig.a.relay("name", swap, 0)).isEqualTo("cas");
    assertThat(new String(rig.refs.read(RefusalRefs.HEAD.name()).join().bytes(), ISO_8859_1))
        .doesNotContain("Lovelace");
    refuseOthers(laterRefusals);
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text \"Ada Lovelace\"}");
    rig.run(300_000);
    rig.a.host.kill();
    rig.failOver();
    rig.run(290_000);
    assertThat(rig.b.relay("name", swap, 0)).isEqualTo("cas");
    List<SegmentId.Job> holders = temporaryJobs();

    rig.run(60_000);
    // What is left is the secret of the copy's own period, under which it stored no reply.
    assertThat(temporaryJobs()).hasSize(1).hasSizeLessThan(holders.size());
    assertThat(rig.b.relay("name", swap, 0)).isEqualTo("refused-before");
    rig.run(660_000);
    assertThat(temporaryJobs()).isEmpty();
  }

  @Test
  void aKeyThatWasNeverRefusedCostsNoFetchEvenAfterAFailover() {
    refuse("first-", 15_000);
    refuse("second-", 15_000);
    rig.run(5000);
    rig.a.host.kill();
    rig.failOver();
    for (int i = 0; i < 500; i++) {
      assertThat(rig.b.relay("fresh-" + i, UNDO, 0)).startsWith("t=");
    }
    assertThat(rig.b.figure("transactor_refusal_fetches")).isZero();
    assertThat(rig.b.relay("k", UNDO, 0)).isEqualTo("refused-before");
    assertThat(rig.b.figure("transactor_refusal_fetches")).isOne();
  }

  @Test
  void anInquiryGivesTheHighestRefusedAttemptAndChangesNothing() {
    assertThat(rig.a.relay("k", SWAP, 5)).isEqualTo("cas");
    assertThat(told(rig.a.forward("k", SWAP, -1)).conflict().actual()).isEqualTo(5L);
    assertThat(told(rig.a.forward("new", UNDO, -1)).conflict().actual()).isEqualTo(-1L);
    assertThat(rig.a.relay("new", UNDO, -2)).isEqualTo("invalid");
    assertThat(rig.a.relay("new", UNDO, Long.MAX_VALUE)).isEqualTo("invalid");
    assertThat(rig.a.relay("new", UNDO, 0)).isEqualTo("t=3");
    assertThat(rig.a.relay("new", UNDO, -1)).isEqualTo("t=3");
  }

  @Test
  void aCopyOfAForbiddenRequestSavesNothingOnceItWouldBeAllowed() {
    String index = "[:db/add :claim/count :db/index true]";
    assertThat(rig.a.relay("index", index + UNDO, 0)).isEqualTo("forbidden");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "own", index, Duration.ZERO))).isEqualTo("t=3");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("index", index + UNDO, 0)).isEqualTo("forbidden");
    assertThat(rig.b.relay("index", index + UNDO, 1)).isEqualTo("t=4");
  }

  @Test
  void aCopyOfAnAdminsForbiddenRequestSavesNothingOnceItWouldBeAllowed() {
    String guarded =
        Scripted.call(db -> {
          if (Scripted.count(db) == 0) {
            throw new VarveException(ErrorCode.FORBIDDEN, "not yet");
          }
          return List.of();
        });
    assertThat(rig.outcome(rig.a.forward(rig.admin, "g", guarded, 0))).isEqualTo("forbidden");
    rig.a.commit("cause", UNDO);

    assertThat(rig.outcome(rig.a.forward(rig.admin, "g", guarded, 0))).isEqualTo("forbidden");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "g", guarded, waited())))
        .isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.forward(rig.admin, "g", guarded, 1))).isEqualTo("t=4");
  }

  @Test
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

  private List<SegmentId.Job> temporaryJobs() {
    return rig.segments.jobs().join().stream()
        .filter(job -> job.holdsRefusals() && !RefusalJobs.isKeyTable(job))
        .toList();
  }

  private void refuseOthers(int count) {
    refuse("other-", count);
  }

  private void refuse(String prefix, int count) {
    assertThat(
            IntStream.range(0, count)
                .mapToObj(i -> rig.a.offer(prefix + i, SWAP, Duration.ZERO))
                .toList())
        .allSatisfy(reply -> assertThat(rig.outcome(reply)).isEqualTo("cas"));
  }

  /** Sends more refusals than refs have room for, each with a value that does not compress. */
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
