package dev.varve.transactor;

import static dev.varve.model.ConflictException.Reason.REFUSED_BEFORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Sender;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import dev.varve.peer.imports.ImportQueue;
import dev.varve.peer.imports.Importer;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");

    Duration heldUp = Duration.ofNanos(rig.peer.nowNs() - sentAnewNs);
    assertThat(rig.outcome(rig.a.offer("k", SWAP, heldUp))).isEqualTo("unavailable");
  }

  @Test
  void aCallThatWasForbiddenSavesNothingEvenAsAnAdmins() {
    String index = "[:db/add :claim/count :db/index true]";
    assertThat(rig.outcome(rig.a.offer("index", index, waited()))).isEqualTo("forbidden");
    assertThat(rig.outcome(rig.a.offer("index", UNDO, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "k", index, waited()))).isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "index", index, waited())))
        .isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "index", index, Duration.ZERO))).isEqualTo("t=3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 9000})
  void aLateCopyOfARefusedRequestSavesNothingThoughAHigherAttemptDoes(int laterRefusals) {
    assertThat(rig.a.relay("k", SWAP, 5)).isEqualTo("cas");
    assertThat(rig.a.relay("k", SWAP.replace("2]", "3]"), 0)).isEqualTo("refused-before");
    refuseOthers(laterRefusals);
    rig.a.commit("undo", UNDO);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("k", SWAP, 0)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", SWAP, 4)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", SWAP, 5)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", SWAP, 6)).isEqualTo("t=4");
    assertThat(rig.b.relay("k", SWAP, 0)).isEqualTo("t=4");
  }

  /** The earlier refusal is in memory, and in a table. */
  @ParameterizedTest
  @ValueSource(ints = {0, 9000})
  void aCallsConflictEndsTheAttemptThatIsOnItsWay(int laterRefusals) {
    refuseOthers(laterRefusals);
    rig.run(5000);
    for (long held = 1; held <= 3; held++) {
      assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
      assertThat(rig.a.relay("k", UNDO, held)).isEqualTo("refused-before");
    }
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("k", UNDO, 3)).isEqualTo("refused-before");
    assertThat(rig.b.relay("k", UNDO, 4)).isEqualTo("t=3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9000})
  void soDoesAnImports(int laterRefusals) {
    refuseOthers(laterRefusals);
    rig.run(5000);
    TxRequest swap = TxRequest.of((List<?>) Edn.parse("[" + SWAP + "]")).withKey("k");
    TxProtocol.Load load = new TxProtocol.Load("load", 1, 0, List.of(EncodedRequest.of(swap)));
    assertThat(rig.world.await(ask(rig.a, TxProtocol.LOAD, load)).refusal().code())
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(rig.a.relay("k", UNDO, 1)).isEqualTo("refused-before");
    assertThat(rig.a.relay("k", UNDO, 2)).isEqualTo("t=3");
  }

  @ParameterizedTest
  @CsvSource({"false, false, true", "true, false, false", "true, true, false"})
  void anImportSendsAgainOnlyPastARefusalThatIsOlder(
      boolean isOvertaken, boolean failsOver, boolean isSaved) {
    TxRequest swap = TxRequest.of((List<?>) Edn.parse("[" + SWAP + "]")).withKey("k");
    Import job = Import.of("load", List.<ImportItem>of(() -> swap));
    AtomicInteger messages = new AtomicInteger();
    // The empty call that starts a session and its reply get through.
    SimNetwork.Trap losing =
        rig.world
            .network()
            .drop(
                one -> one.rpc().equals(TxProtocol.LOAD.name()) && messages.incrementAndGet() > 2);
    CompletableFuture<?> imported = rig.peer.spawn(() -> Importer.run(rig.peer, rig.cluster, job));
    rig.run(1000);
    assertThat(messages).hasValue(3);
    losing.close();
    if (isOvertaken) {
      assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
    }
    rig.a.commit("undo", UNDO);
    if (failsOver) {
      rig.a.host.kill();
      rig.failOver();
    }
    rig.run(60_000);
    assertThat(imported).isDone();
    assertThat(imported.isCompletedExceptionally()).isEqualTo(!isSaved);
    assertThat(rig.logged(BuiltIns.TX_KEY).contains("k")).isEqualTo(isSaved);
    rig.world.await(rig.peer.spawn(() -> Importer.run(rig.peer, rig.cluster, job)));
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsOnlyOnce("k");
  }

  /** So many later refusals hide the key from the writer's list of recent ones. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 5000", "true, 5000"})
  void anImportStopsAtAKeyThatWasRefusedBeforeItWasFirstSent(boolean isQueued, int laterRefusals) {
    List<ImportItem> items =
        List.of(() -> request("", "before"), () -> request(SWAP, "k"), () -> request("", "after"));
    Supplier<Import.Progress> run =
        () -> {
          if (!isQueued) {
            return Importer.run(rig.peer, rig.cluster, Import.of("load", items));
          }
          try (ImportQueue queue =
              ImportQueue.ofKeyed(rig.peer, rig.cluster, "load", item -> item, _ -> {})) {
            items.forEach(queue::add);
            return queue.flush();
          }
        };
    SimNetwork.Trap losing =
        rig.world.network().drop(one -> one.rpc().equals(TxProtocol.LOAD.name()));
    CompletableFuture<?> imported = rig.peer.spawn(run::get);
    rig.run(1000);
    assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
    refuseOthers(laterRefusals);
    rig.a.commit("undo", UNDO);
    losing.close();
    rig.run(60_000);
    assertThat(imported).isCompletedExceptionally();
    assertThat(rig.logged(BuiltIns.TX_KEY)).contains("before").doesNotContain("k", "after");
    rig.world.await(rig.peer.spawn(run::get));
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsOnlyOnce("before", "k", "after");
  }

  @Test
  void anImportStopsAtAKeyThatWasRefusedWhileItsMachineWasSuspended() {
    List<ImportItem> items = List.of(() -> request(SWAP, "k"));
    SimHost laptop = rig.world.host("peer-2", Role.PEER);
    SimNetwork.Trap losing =
        rig.world.network().drop(one -> one.rpc().equals(TxProtocol.LOAD.name()));
    CompletableFuture<?> imported =
        laptop.spawn(() -> Importer.run(laptop, rig.cluster, Import.of("load", items)));
    rig.run(1000);
    laptop.pause();
    assertThat(rig.outcome(rig.a.offer("k", SWAP, Duration.ZERO))).isEqualTo("cas");
    rig.a.commit("undo", UNDO);
    losing.close();
    rig.run(60_000);
    laptop.sleptFor(Duration.ofMinutes(1));
    laptop.resume();
    rig.run(60_000);
    assertThat(imported).isCompletedExceptionally();
    assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotContain("k");
  }

  private static TxRequest request(String data, String key) {
    return TxRequest.of((List<?>) Edn.parse("[" + data + "]")).withKey(key);
  }

  @Test
  void aRefusalIsNeverDatedEarlierOrLaterThanItCame() {
    long refusedByNs = rig.peer.nowNs();
    rig.run(3000);
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");
    long askedNs = rig.peer.nowNs();
    ConflictException.Age age = age(rig.a, 0);
    assertThat(age.minMicros()).isBetween(3_000_000L, (rig.peer.nowNs() - begunNs) / 1000);
    assertThat(age.maxMicros()).isBetween((askedNs - refusedByNs) / 1000, 3_100_000L);

    assertThat(rig.a.relay("k", SWAP, 1)).isEqualTo("cas");
    assertThat(age(rig.a, 0).minMicros()).isLessThan(100_000);
    assertThat(age(rig.a, 0).maxMicros()).isNull();

    long killedNs = rig.peer.nowNs();
    rig.a.host.kill();
    rig.failOver();
    assertThat(age(rig.b, 1).minMicros()).isBetween(0L, (rig.peer.nowNs() - killedNs) / 1000);
    assertThat(age(rig.b, 1).maxMicros()).isNull();
  }

  private ConflictException.Age age(Rig.Node writer, long attempt) {
    return rig.world.await(
        ask(writer, TxProtocol.REFUSAL_AGE, new TxProtocol.Refused("k", attempt)));
  }

  private <Q, R> CompletableFuture<R> ask(Rig.Node writer, Rpc<Q, R> rpc, Q question) {
    return rig.peer.network().call(writer.address, rpc, question, Duration.ofMinutes(1));
  }

  @Test
  void aRefusalBindsThoughItsWritersClockWasBehind() {
    rig.a.host.kill();
    rig.b.host.jumpClock(Duration.ofDays(-365));
    rig.failOver();
    assertThat(rig.b.relay("late", SWAP, 0)).isEqualTo("cas");
    rig.b.commit("undo", UNDO);
    rig.b.host.kill();
    rig.log.expireLease();
    Rig.Node third = rig.restart("a");
    third.awaitWriting();
    assertThat(third.relay("late", SWAP, 0)).isEqualTo("refused-before");
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 1_000_000})
  void aLongRefusalIsToldWholeAndIsFinal(int length) {
    String text = "\"" + "x".repeat(length) + "\"";
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text " + text + " \"y\"]";
    assertThat(told(rig.a.forward("long", swap, 0)).conflict().expected())
        .isEqualTo("x".repeat(length));
    rig.a.commit("cause", "{:claim/number \"C\" :claim/text " + text + "}");
    rig.a.host.kill();
    rig.failOver();
    assertThat(rig.b.relay("long", swap, 0)).isEqualTo("refused-before");
  }

  @Test
  void longRefusalsInTurnEachMeetAShortLimit() {
    Rig.Client client = rig.new Client(rig.peer);
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"" + "x".repeat(5000) + "\" \"y\"]";
    for (int i = 0; i < 100; i++) {
      var call = client.send(Rig.sender(null, 0L), "long" + i, swap, Duration.ofMillis(300));
      assertThat(rig.outcome(call)).as("call %d", i).isEqualTo("cas");
    }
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
    assertThat(flood).map(rig::outcome).containsOnly("cas");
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
  void aCopyIsToldOnlyThatItWasRefusedAndAHigherAttemptHearsWhy(String request) {
    TxProtocol.Refusal first = told(rig.a.forward("copied", request, 0));
    TxProtocol.Refusal copy = told(rig.a.forward("copied", request, 0));
    assertThat(copy.conflict())
        .isEqualTo(new ConflictException.Detail(REFUSED_BEFORE, List.of("attempt"), 0L, 0L));
    rig.a.host.kill();
    rig.failOver();
    assertThat(told(rig.b.forward("copied", request, 0))).isEqualTo(copy);
    assertThat(told(rig.b.forward("copied", request, 1))).isEqualTo(first).isNotEqualTo(copy);
  }

  @Test
  void aCopyStoresNothing() {
    long version = rig.refs.read(RefusalRefs.HEAD.name()).join().version();
    assertThat(rig.a.relay("k", SWAP, 0)).isEqualTo("refused-before");
    assertThat(rig.refs.read(RefusalRefs.HEAD.name()).join().version()).isEqualTo(version);
  }

  @Test
  void whatARefusalQuotesIsNeverStored() {
    String name = "Ada Lovelace ".repeat(100);
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"" + name + "\" \"\"]";
    assertThat(told(rig.a.forward("name", swap, 0)).conflict().expected()).isEqualTo(name);
    assertThat(rig.refs.read(RefusalRefs.HEAD.name()).join().bytes()).hasSizeLessThan(100);
    refuseOthers(9000);
    assertThat(rig.segments.jobs().join()).isNotEmpty().allMatch(RefusalJobs::isKeyTable);
  }

  @Test
  void aValueThatHasBeenWithheldSinceIsNotQuotedAgain() {
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    Viewer desk = Viewer.of("desk", "all");
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"xxx\"}");
    administer("[:db/enableRights]");
    administer("[:db/setPolicy [{:group \"all\" :write [\"*\"]}]]");
    assertThat(toldTo(desk, swap, 0).toString()).contains("xxx");
    administer("[:db/withhold [:claim/number \"C\"] :claim/text 3]");

    assertThat(toldTo(desk, swap, 0).conflict().reason()).isEqualTo(REFUSED_BEFORE);
    assertThat(toldTo(desk, swap, 1).toString()).doesNotContain("xxx");
  }

  @Test
  void aTokenThatComesWithNoViewerGetsNoVerdictUnderAPolicy() {
    String swap = "[:db/cas [:claim/number \"C\"] :claim/text \"a\" \"b\"]";
    rig.a.commit("text", "{:claim/number \"C\" :claim/text \"xxx\"}");
    administer("[:db/enableRights]");
    administer("[:db/setPolicy [{:group \"all\" :write [\"*\"]}]]");

    assertThat(told(rig.a.forward("swap", swap, 0)).toString())
        .doesNotContain("xxx")
        .contains("not yet heard of the policy");
  }

  private void administer(String operation) {
    rig.world.await(rig.a.send(rig.admin, operation, operation, null));
  }

  private TxProtocol.Refusal toldTo(Viewer viewer, String request, long attempt) {
    Sender sender = Rig.sender(null, attempt).withViewer(viewer);
    return told(rig.new Client(rig.peer).send(sender, "swap", request, Duration.ofMinutes(1)));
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
    assertThat(rig.b.relay("index", index + UNDO, 0)).isEqualTo("refused-before");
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

    assertThat(rig.outcome(rig.a.forward(rig.admin, "g", guarded, 0))).isEqualTo("refused-before");
    assertThat(rig.outcome(rig.a.offer(rig.admin, "g", guarded, waited())))
        .isEqualTo("unavailable");
    assertThat(rig.outcome(rig.a.forward(rig.admin, "g", guarded, 1))).isEqualTo("t=4");
  }

  @Test
  void aCopyOnANewConnectionSavesNothingHoweverLongItWasHeldUp() {
    assertThat(rig.a.relay("held", SWAP, 0)).isEqualTo("cas");
    rig.a.commit("undo", UNDO);
    for (String name : List.of("first", "second", "third", "fourth")) {
      refuse(name, 4000, SWAP.replace("1 2]", "7 2]"));
      rig.run(601_000);
    }
    assertThat(rig.a.relay("held", SWAP, 0)).isEqualTo("refused-before");
    assertThat(rig.logged(BuiltIns.TX_KEY)).doesNotContain("held");
  }

  private void refuseOthers(int count) {
    refuse("other-", count);
  }

  private void refuse(String prefix, int count) {
    refuse(prefix, count, SWAP);
  }

  private void refuse(String prefix, int count, String swap) {
    assertThat(
            IntStream.range(0, count)
                .mapToObj(i -> rig.a.offer(prefix + i, swap, Duration.ZERO))
                .toList())
        .allSatisfy(reply -> assertThat(rig.outcome(reply)).isEqualTo("cas"));
  }

  private TxProtocol.Refusal told(CompletableFuture<TxResult> call) {
    return TxProtocol.Refusal.of(
        catchThrowableOfType(VarveException.class, () -> rig.world.await(call)));
  }

  private Duration waited() {
    return Duration.ofNanos(rig.peer.nowNs() - begunNs);
  }
}
