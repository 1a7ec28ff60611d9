package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.ImportWriter;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.peer.imports.ImportQueue;
import dev.varve.peer.imports.Importer;
import dev.varve.peer.imports.Importer.Input;
import dev.varve.runtime.Era;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimNetwork;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.protocol.SavedKeys;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A capital is a transaction with that key, and a small letter one with none. */
class ImportOrderTest {
  private final Rig rig = new Rig(1, true, TransactorConfig.defaults());

  @ParameterizedTest
  @CsvSource({"AC, ABC", "BC, ABC", "C, aC", "a, Ba", "ab, aC", "AZ, ABCDEZ", "aB, Ba", "aB, abB"})
  void refusesWhatWasPutIntoOrTakenOutOfThePartThatIsSaved(String first, String second) {
    run(letters(first));
    for (Input input : Input.values()) {
      assertThatThrownBy(() -> run(letters(second), input))
          .isInstanceOf(ConflictException.class)
          .hasMessageMatching(".*this (is not saved|has changed).*");
    }
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + first.length());
    run(letters(first + "XY"));
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(3 + first.length());
  }

  @ParameterizedTest
  @EnumSource
  void oneWithoutAKeyMayNotFollowOneWithAKey(Input input) {
    for (Import job : List.of(letters("aBc"), letters("aBc").inAnyOrder())) {
      assertThatThrownBy(() -> run(job, input))
          .hasMessageStartingWith("transaction 3: this has no key")
          .hasMessageContaining("Give it the key \"f/3\"");
    }
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "f/1", "B");
  }

  @Test
  void inAnyOrderOneThatWasSavedWithoutItsKeyIsNotSavedAgain() {
    run(letters("ab"));
    assertThatThrownBy(() -> run(letters("aB").inAnyOrder()))
        .hasMessageContaining("saved as \"f/2\"");
    ImportWriter writer = writer();
    rig.world.await(add(writer, "aB"));
    assertThatThrownBy(() -> call(writer::flush)).hasMessageContaining("saved as \"f/2\"");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "f/1", "f/2");
  }

  @Test
  void findsAnInsertionAfterItsMarkAndFarFromWhatIsSaved() {
    Import.Mark mark = run(letters("A")).saved();
    run(letters("AZ"));
    assertThatThrownBy(() -> run(letters("A" + "B".repeat(10_000) + "Z").from(mark)))
        .hasMessageStartingWith("transaction 2: this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "A", "Z");
  }

  @Test
  void aLaterRepeatOfWhatIsSavedIsNoInsertion() {
    run(letters("AB"));
    run(letters("ABCA"));
    run(letters("DC").inAnyOrder());
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "A", "B", "C", "D");
  }

  @ParameterizedTest
  @EnumSource
  void aLongInsertionIsRefusedBeforeAnyOfItIsSaved(Input input) {
    run(letters("Z"));
    assertThatThrownBy(() -> run(letters("b".repeat(72_000) + "Z"), input))
        .hasMessageStartingWith("transaction 1: this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "Z");
  }

  @Test
  void soIsOneBeforeATransactionThatIsOlderThanThoseBeforeIt() {
    run(letters("ZA"));
    assertThatThrownBy(() -> run(letters("ABZ"))).hasMessageContaining("this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "Z", "A");
  }

  @ParameterizedTest
  @CsvSource({"a, abc", "A, ABC", "AC, ABC", "aB, aBCB"})
  void aMarkIsRefusedByADatabaseThatLacksSomeOfIt(String here, String marked) {
    Rig other = new Rig(2, true, TransactorConfig.defaults());
    Import.Mark mark =
        other
            .world
            .await(other.peer.spawn(() -> Importer.run(other.peer, other.cluster, letters(marked))))
            .saved();
    run(letters(here));
    for (Import job : List.of(letters(marked + "Z"), letters(marked + "Z").inAnyOrder())) {
      assertThatThrownBy(() -> run(job.from(mark))).hasMessageContaining("does not have");
    }
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + here.length());
  }

  @ParameterizedTest
  @EnumSource
  void aLargeInsertionIsRefusedBeforeAnyOfItIsSaved(Input input) {
    run(letters("Z"));
    ImportItem large = () -> TxRequest.of(List.of(Map.of("db/doc", "x".repeat(1 << 20))));
    List<ImportItem> items =
        Stream.concat(Collections.nCopies(20, large).stream(), Stream.of(item('Z'))).toList();
    assertThatThrownBy(() -> run(Import.of("f", items), input))
        .isInstanceOf(ConflictException.class);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "Z");
  }

  @ParameterizedTest
  @CsvSource({"Z, a.Z", "AC, A.B.C", "BC, A.B.C", "aC, a.b.b.C", "a, B.a", "ab, a.C"})
  void aPauseHidesNoInsertion(String first, String second) {
    run(letters(first));
    assertThatThrownBy(() -> run(passes(second), Input.PIPED))
        .isInstanceOf(ConflictException.class);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + first.length());
  }

  @Test
  void aPipeIsReadOnceAndSavedAsAFileWouldBe() {
    String letters = "ab" + "c".repeat(3000) + "DD";
    run(letters("ab"));
    Import.Progress done = run(passes(letters), Input.PIPED);
    assertThat(done.repeated()).isEqualTo(3);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(3004).endsWith("f/3002", "D");
    assertThat(run(letters(letters).from(done.saved())).facts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "ac", "abc"})
  void itemsThatDifferFromThoseThatWereCheckedAreNotSaved(String second) {
    assertThatThrownBy(() -> run(passes("ab", second))).hasMessageContaining("the same items");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema");
  }

  @Test
  void theSavingPassLooksNoKeyUp() {
    rig.world
        .network()
        .hold(SimNetwork.requests(SavedKeys.DIGESTS.name()).and(_ -> rig.log.end().t() > 1));
    List<ImportItem> keyed =
        Stream.iterate(0, i -> i + 1)
            .limit(6000)
            .<ImportItem>map(i -> () -> item('a').request().withKey("k" + i))
            .toList();
    assertThat(run(Import.of("f", keyed)).t()).isEqualTo(6001);
  }

  @Test
  void aCopyThatIsSavedDuringTheCheckIsNoInsertion() {
    String half = "a".repeat(12_000);
    CompletableFuture<Import.Progress> slow =
        rig.peer.spawn(() ->
            Importer.run(
                rig.peer, rig.cluster, passes(half + ".bC"), Input.PIPED, rig.peer.nowNs()));
    rig.run(1000);
    run(letters(half + "bC"));
    assertThat(rig.world.await(slow).repeated()).isEqualTo(12_002);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(12_003);
  }

  @Test
  void aWriterSavesEachAsItIsAddedAndOutlastsAFailover() {
    run(letters("aZ"));
    ImportWriter writer = writer();
    add(writer, "ab");
    rig.run(1000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "f/1", "Z", "f/2");
    rig.run(200_000);
    rig.a.host.kill();
    CompletableFuture<Unit> adding = add(writer, "c".repeat(10_000));
    rig.failOver();
    rig.world.await(adding);
    Import.Progress done = call(writer::flush);
    assertThat(done.repeated()).isOne();
    assertThat(done.t()).isEqualTo(10_004);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(10_004).endsWith("f/10002");
  }

  @Test
  void aWriterEndsAtItsFirstBadTransactionAndSaysSoOnce() {
    ImportWriter writer = writer();
    assertThatThrownBy(() ->
            call(() -> {
              try (writer) {
                writer.add(item('a'));
                writer.add(() -> TxRequest.of(List.of(Map.of("no/such", 1L))));
                writer.add(item('c'));
                return writer.flush();
              }
            }))
        .hasMessageStartingWith("transaction 2: ")
        .hasNoSuppressedExceptions();
    assertThatThrownBy(() -> rig.world.await(add(writer, "d")))
        .hasMessageStartingWith("transaction 2: ");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "f/1");
  }

  @Test
  void aWriterThatWasIdleThroughARecoverySaysSo() {
    Era era = Era.first();
    SimNetwork.holdTo(rig.peer, era);
    ImportWriter writer = writer();
    rig.world.await(add(writer, "a"));
    rig.run(1000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).contains("f/1");
    era.hear(1);

    assertThatThrownBy(() -> call(writer::flush))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LOST_HISTORY);
    assertThatThrownBy(() -> rig.world.await(add(writer, "b")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LOST_HISTORY);
    writer.close();
  }

  private ImportWriter writer() {
    return ImportQueue.ofWholeInput(rig.peer, rig.cluster, "f", _ -> {}, rig.peer::nowNs);
  }

  private CompletableFuture<Unit> add(ImportWriter writer, String letters) {
    return rig.peer.spawn(() -> {
      letters.chars().forEach(letter -> writer.add(item(letter)));
      return Unit.UNIT;
    });
  }

  private <T> T call(Callable<T> task) {
    return rig.world.await(rig.peer.spawn(task));
  }

  private Import.Progress run(Import job) {
    return call(() -> Importer.run(rig.peer, rig.cluster, job));
  }

  private Import.Progress run(Import job, Input input) {
    return call(() -> Importer.run(rig.peer, rig.cluster, job, input, rig.peer.nowNs()));
  }

  /** Gives each of these in turn when it is read, and is quiet for a minute at each full stop. */
  private Import passes(String... letters) {
    Iterator<String> passes = List.of(letters).iterator();
    Iterable<ImportItem> items =
        () ->
            passes
                .next()
                .chars()
                .filter(this::isNoPause)
                .mapToObj(ImportOrderTest::item)
                .iterator();
    return Import.of("f", items);
  }

  private boolean isNoPause(int letter) {
    if (letter == '.') {
      rig.peer.await(rig.peer.delay(Duration.ofMinutes(1)));
    }
    return letter != '.';
  }

  private static Import letters(String letters) {
    return Import.of("f", letters.chars().mapToObj(ImportOrderTest::item).toList());
  }

  private static ImportItem item(int letter) {
    return () ->
        TxRequest.of(List.of(Map.of("claim/count", (long) letter)))
            .withKey(Character.isUpperCase(letter) ? Character.toString(letter) : null);
  }
}
