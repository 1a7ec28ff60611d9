package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.peer.imports.Importer;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportTest {
  private static final Instant START = Instant.parse("2015-01-01T00:00:00Z");
  private static final int CLAIMS = 40;
  private static final String PADDING = "x".repeat(300);

  private static final String CHECKED =
      """
      {:db/ident :claim/valid :db.entity/preds test/stuck}
      {:db/ident :claim/checked :db/valueType :string :db/cardinality :one :db.attr/preds test/stuck}
      """;

  private final Rig rig = new Rig(1, true, TransactorConfig.defaults());

  /** Each swaps a count that an earlier one set, so none can be applied twice or out of turn. */
  private static List<String> story(int length) {
    List<String> story = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      String claim = "C-" + i % CLAIMS;
      String change =
          i < CLAIMS
              ? "{:claim/number \"%s\" :claim/count %d}".formatted(claim, i)
              : "[:db/cas [:claim/number \"%s\"] :claim/count %d %d] {:claim/number \"%s\" :claim/notes [{:claim/text \"%s\"}]}"
                  .formatted(claim, i - CLAIMS, i, claim, PADDING);
      story.add(change + dated(START.plusSeconds(i)));
    }
    return story;
  }

  private static String dated(Instant instant) {
    return "[:db/add \"db/tx\" :db/txInstant \"" + instant + "\"]";
  }

  private static Import job(List<String> story) {
    return Import.of("f", story.stream().<ImportItem>map(text -> () -> request(text)).toList());
  }

  private static Iterable<ImportItem> once(Iterator<ImportItem> items) {
    return () -> items;
  }

  private static TxRequest request(String text) {
    return TxRequest.of(Edn.parseAll(text));
  }

  private static Import.Progress run(Rig rig, Import job) {
    return rig.world.await(start(rig, rig.peer, job));
  }

  private static CompletableFuture<Import.Progress> start(Rig rig, Host host, Import job) {
    return host.spawn(() -> Importer.run(host, rig.cluster, job));
  }

  private static void assertHoldsExactly(Rig rig, int length) {
    assertThat(rig.logged(BuiltIns.TX_KEY).stream().skip(1))
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, length).mapToObj(i -> "f/" + i).toList());
  }

  @Test
  void oneWhoseTransactionsAreSlowInTheSerialStageLetsOtherWritesGoOn() {
    SlowIncrement.HOSTS.put("slow", rig.a.host);
    rig.a.commit("open", "{:claim/number \"slow\" :claim/count 0}");
    CompletableFuture<Import.Progress> loading =
        start(rig, rig.peer, job(Collections.nCopies(60, "[test/slowIncrement \"slow\"]")));
    int others = 0;
    for (; !loading.isDone(); others++) {
      CompletableFuture<?> other = rig.a.send("other-" + others, "");
      rig.run(500);
      assertThat(other).isCompleted();
    }
    assertThat(rig.world.await(loading).t()).isGreaterThan(62);
    rig.a.commit("all", "[:db/cas [:claim/number \"slow\"] :claim/count 60 0]");
  }

  @Test
  void oneWhoseFullCallWouldTakeMinutesGoesOnInSmallerOnes() {
    SlowIncrement.HOSTS.put("long", rig.a.host);
    rig.a.commit("open", "{:claim/number \"long\" :claim/count 0}");
    List<String> story = Collections.nCopies(2500, "[test/slowIncrement \"long\"]");
    assertThat(run(rig, job(story)).t()).isEqualTo(2502);
    rig.a.commit("all", "[:db/cas [:claim/number \"long\"] :claim/count 2500 0]");
  }

  @Test
  void aPredicateSeesNoTransactionWithoutThoseBeforeIt() {
    SlowIncrement.HOSTS.put("ring", rig.a.host);
    rig.a.commit("rules", "{:db/ident :claim/valid :db.entity/preds test/stuck}");
    rig.a.commit("open", "{:claim/number \"C\" :claim/text \"ring\"}");
    List<String> story =
        List.of(
            "{:claim/number \"C\" :claim/text \"sound\"}",
            "{:claim/number \"C\" :claim/count 1 :db/ensure :claim/valid}");
    assertThat(run(rig, job(story)).t()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{:claim/text \"loop\" :db/ensure :claim/valid}", "{:claim/checked \"loop\"}"})
  void aPredicateThatNeverReturnsHoldsUpOthersForASecond(String request) {
    SlowIncrement.HOSTS.put("loop", rig.a.host);
    rig.a.commit("rules", CHECKED);
    CompletableFuture<?> importing =
        start(rig, rig.peer, job(List.of("{:claim/count 1}", request, "{:claim/count 2}")));
    for (int i = 0; i < 30; i++) {
      CompletableFuture<?> other = rig.a.send("plain-" + i, "");
      rig.run(1200);
      assertThat(other).isCompleted();
    }
    assertThatThrownBy(() -> rig.world.await(importing))
        .hasMessageStartingWith("transaction 2: ")
        .hasMessageContaining("test/stuck has not returned");
    assertThat(rig.logged(BuiltIns.TX_KEY)).contains("f/1").doesNotContain("f/2", "f/3");
  }

  @Test
  void oneThatIsOnlySlowKeepsItsPlace() {
    SlowIncrement.HOSTS.put("slow", rig.a.host);
    rig.a.commit("rules", CHECKED);
    List<String> story = story(200);
    story.set(70, story.get(70) + "{:claim/checked \"slow\"}");
    assertThat(run(rig, job(story)).t()).isEqualTo(202);
    assertThat(rig.logged(BuiltIns.TX_KEY))
        .containsSequence(IntStream.rangeClosed(1, 200).mapToObj(i -> "f/" + i).toList());
  }

  @Test
  void givesTheSameLogAsOneTransactionAtATime() {
    List<String> story = story(1500);
    story.add(700, "{:db/ident :claim/late :db/valueType :long :db/cardinality :one}");
    String late = "{:claim/number \"C-1\" :claim/late 7} [:db/add \"db/tx\" :claim/late 8]";
    story.add(701, late + dated(START.plusMillis(699_100)));
    String note = "{:claim/number \"C-1\" :claim/notes [\"db/tx\"]}";
    story.add(702, note + dated(START.plusMillis(699_200)));
    Rig slow = new Rig(1, true, TransactorConfig.defaults());
    for (int i = 0; i < story.size(); i++) {
      slow.a.commit("f/" + (i + 1), story.get(i));
    }

    assertThat(run(rig, job(story)).t()).isEqualTo(1504);
    assertThat(rig.log.frames()).isEqualTo(slow.log.frames());
    assertThat(slow.a.figure("transactor_rejudged")).isLessThan(100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {:no/such 1}                                      | transaction 901: data[0].no/such: unknown attribute
          [:db/cas [:claim/number "C-0"] :claim/count -1 1] | transaction 901: data[0]: :claim/count
          {:claim/count                                     | transaction 901: EDN at line 1
          """)
  void stopsAtABadTransactionAndGoesOnOnceItIsMended(String bad, String message) {
    List<String> story = story(2500);
    String good = story.set(900, bad);
    assertThatThrownBy(() -> run(rig, job(story))).hasMessageStartingWith(message);
    rig.run(1000);
    assertHoldsExactly(rig, message.contains("EDN") ? 0 : 900);
    assertThatThrownBy(() -> run(rig, job(story).inAnyOrder())).hasMessageStartingWith(message);
    rig.run(1000);
    assertHoldsExactly(rig, 900);

    story.set(900, good);
    assertThat(run(rig, job(story)).repeated()).isEqualTo(900);
    assertHoldsExactly(rig, 2500);
  }

  @Test
  void saysThatTheInputChangedAndAppliesNothing() {
    Import.Mark mark = run(rig, job(story(100))).saved();
    List<String> changed = story(200);
    changed.set(60, "{:claim/number \"other\"}");

    assertThatThrownBy(() -> run(rig, job(changed)))
        .hasMessageStartingWith("transaction 61: this has changed");
    assertThatThrownBy(() -> run(rig, job(changed).from(mark)))
        .hasMessageStartingWith("f has changed");
    assertThatThrownBy(() -> run(rig, job(story(99)).from(mark)))
        .hasMessageStartingWith("f has changed");
    assertHoldsExactly(rig, 100);

    run(rig, job(story(200)).from(mark));
    assertHoldsExactly(rig, 200);
  }

  @Test
  void shortRequestsThatBecomeLongFramesAreNotAppendedTogether() {
    List<String> retractions = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      rig.a.commit(
          "k" + i, "{:claim/number \"C-%d\" :claim/text \"%s\"}".formatted(i, "x".repeat(1 << 20)));
      retractions.add("[:db/retract [:claim/number \"C-%d\"] :claim/text]".formatted(i));
    }
    assertThat(run(rig, job(retractions)).t()).isEqualTo(17);
    assertThat(rig.a.link.groupSizes).allMatch(transactions -> transactions <= 1);
  }

  @Test
  void aKeyThatRepeatsIsSavedOnce() {
    ImportItem twice = () -> request("{:claim/count 1}").withKey("twice");
    ImportItem plain = () -> request("");
    Import.Progress done =
        run(
            rig,
            Import.of(
                "f",
                List.of(plain, plain, plain, twice, twice, () -> request("").withKey("last"))));
    assertThat(done.repeated()).isEqualTo(1);
    assertThat(rig.logged(BuiltIns.TX_KEY))
        .containsExactly("schema", "f/1", "f/2", "f/3", "twice", "last");
  }

  @Test
  void reportsItsHighestTransactionWhenItEndsOnARepeat() {
    ImportItem twice = () -> request("{:claim/count 1}").withKey("twice");
    ImportItem plain = () -> request("");
    assertThat(
            run(rig, Import.of("f", List.of(twice, () -> request("").withKey("other"), twice))).t())
        .isEqualTo(3);
    assertThat(run(rig, Import.of("g", List.of(plain, twice)).inAnyOrder()).t()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLateCallNeverSavesWhatWasRefused(int lateCall) {
    int[] calls = {0};
    SimNetwork.Trap late =
        rig.world
            .network()
            .hold(SimNetwork.requests(TxProtocol.LOAD.name()).and(_ -> ++calls[0] == lateCall));
    List<String> story = List.of("[:db/add [:claim/number \"C-1\"] :claim/count 1]");
    assertThatThrownBy(() -> run(rig, job(story))).hasMessageStartingWith("transaction 1: data[0]");

    rig.a.commit("claim", "{:claim/number \"C-1\"}");
    late.close();
    rig.run(1000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "claim");
  }

  @Test
  void turnsToTheSuccessorOfAPausedWriterWithinSeconds() {
    CompletableFuture<Import.Progress> done = start(rig, rig.peer, job(story(3000)));
    rig.world.runUntil(() -> rig.a.figure("t") > 1);
    rig.a.host.pause();
    rig.failOver();

    rig.run(3000);

    assertThat(done).isCompleted();
    assertHoldsExactly(rig, 3000);
  }

  @Test
  void whatItSavedWithNoReplyIsToldFromWhatWasSavedBefore() {
    assertThat(run(rig, job(story(5))).resent()).isZero();
    rig.world
        .network()
        .drop(
            SimNetwork.replies(TxProtocol.LOAD.name())
                .and(reply -> reply.from().equals("a") && rig.log.end().t() > 6));
    CompletableFuture<Import.Progress> loading = start(rig, rig.peer, job(story(8)));
    rig.world.runUntil(() -> rig.log.end().t() == 9);
    rig.a.host.kill();
    rig.failOver();

    Import.Progress done = rig.world.await(loading);

    assertThat(done.repeated()).isEqualTo(8);
    assertThat(done.resent()).isEqualTo(3);
    assertHoldsExactly(rig, 8);
  }

  @Test
  void survivesCrashesOfTheImporterAndTheWriter() {
    for (int seed = 0; seed < 6; seed++) {
      Random random = new Random(seed);
      Rig crashing = new Rig(seed, true, TransactorConfig.defaults());
      crashing.world.network().reorder(seed % 2 == 0);
      crashing.startIndexer();
      List<String> story = story(1500);
      SimHost first = crashing.world.host("first", Role.PEER);
      start(crashing, first, job(story));
      long killAt = random.nextInt(2, 600);
      crashing.world.runUntil(() -> crashing.log.end().t() >= killAt);
      first.kill();

      CompletableFuture<Import.Progress> second = start(crashing, crashing.peer, job(story));
      long failAt = random.nextInt(600, 1400);
      crashing.world.runUntil(() -> crashing.log.end().t() >= failAt);
      if (seed % 3 > 0) {
        crashing.a.host.kill();
        crashing.failOver();
      } else {
        crashing.b.ask(TxProtocol.TAKE_OVER);
      }
      crashing.world.await(second);
      assertHoldsExactly(crashing, 1500);
    }
  }

  @Test
  void theTimeForWhichItsInputWasQuietDoesNotCountAgainstTheWriter() {
    Rig quiet = new Rig(1, true, TransactorConfig.defaults());
    Iterator<? extends ImportItem> items = job(story(20)).items().iterator();
    Iterator<ImportItem> late =
        new Iterator<>() {
          private boolean begun;

          @Override
          public boolean hasNext() {
            if (!begun) {
              begun = true;
              quiet.peer.await(quiet.peer.delay(Duration.ofSeconds(200)));
            }
            return items.hasNext();
          }

          @Override
          public ImportItem next() {
            return items.next();
          }
        };
    CompletableFuture<Import.Progress> done =
        start(quiet, quiet.peer, Import.of("f", once(late)).inAnyOrder());
    quiet.run(190_000);
    quiet.a.host.kill();
    quiet.failOver();
    quiet.world.await(done);
    assertHoldsExactly(quiet, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMarkIsRefusedWhereItsKeysHoldOtherTransactions(int differing) {
    Import.Mark mark = run(rig, job(story(3))).saved();
    Rig other = new Rig(1, true, TransactorConfig.defaults());
    List<String> changed = story(3);
    changed.set(differing, changed.get(differing) + "{:claim/number \"other\"}");
    run(other, job(changed));
    assertThatThrownBy(() -> run(other, job(story(4)).from(mark)))
        .hasMessageContaining("f/" + (differing + 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LOST_HISTORY);
    assertHoldsExactly(other, 3);
  }

  /** A peer's next read waits for that. */
  @Test
  void reportsItsLastTransactionWhenItsMarkCoversAll() {
    Import.Progress first = run(rig, job(story(3)));
    assertThat(run(rig, job(story(3)).from(first.saved())).t()).isEqualTo(first.t());
  }

  @Test
  void aMarkFromElsewhereHoldsWhereTheSameTransactionsAreSaved() {
    Import.Mark mark = run(rig, job(story(4200))).saved();
    Rig other = new Rig(2, true, TransactorConfig.defaults());
    run(other, job(story(4200)));
    other.a.host.kill();
    other.failOver();
    assertThat(run(other, job(story(4201)).from(mark)).repeated()).isEqualTo(4200);
    assertHoldsExactly(other, 4201);
  }

  /** A deadline ends a wait as an interrupt or a closed connection does. */
  @Test
  void oneThatIsCutShortWhileItMakesItemsHasAnUnknownOutcome() {
    Iterator<ImportItem> items =
        IntStream.range(0, 400)
            .<ImportItem>mapToObj(i ->
                () -> {
                  rig.peer.await(rig.peer.delay(Duration.ofMillis(i < 200 ? 0 : 60_000)));
                  return request("{:claim/text \"%s\"}".formatted(PADDING.repeat(30)));
                })
            .iterator();
    CompletableFuture<Import.Progress> done =
        rig.peer.spawn(() ->
            rig.peer.limited(
                Duration.ofSeconds(30),
                () -> new VarveException(ErrorCode.TIMEOUT, "the wait was ended"),
                () ->
                    Importer.run(rig.peer, rig.cluster, Import.of("f", once(items)).inAnyOrder())));
    assertThatThrownBy(() -> rig.world.await(done))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_OUTCOME);
    assertThat(rig.logged(BuiltIns.TX_KEY)).contains("f/1");
  }

  @Test
  void waitsForTheIndexerWithinItsMemory() {
    long limit = 4 << 20;
    Rig small = new Rig(1, true, Rig.withMemory(1 << 20, limit));
    CompletableFuture<Import.Progress> done = start(small, small.peer, job(story(9000)));
    small.run(30_000);
    assertThat(done).isNotDone();
    assertThat(small.a.figure("db_novelty_bytes")).isLessThan(limit + (1 << 20));

    small.startIndexer();
    small.world.await(done);
    assertHoldsExactly(small, 9000);
  }
}
