package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.peer.ImportPipe;
import dev.varve.peer.Importer;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A capital is a transaction with that key, and a small letter one with none. */
class ImportOrderTest {
  private final Rig rig = new Rig(1, true, TransactorConfig.defaults());

  @ParameterizedTest
  @CsvSource({"AC, ABC", "BC, ABC", "AC, AbC", "a, Ba", "Ab, ACb", "ABc, Ac", "AZ, ABCDEZ"})
  void refusesWhatWasPutIntoOrTakenOutOfThePartThatIsSaved(String first, String second) {
    run(letters(first));
    assertThatThrownBy(() -> run(letters(second))).hasMessageContaining("this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + first.length());
    run(letters(first + "Yy"));
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(3 + first.length());
  }

  @Test
  void findsAnInsertionAfterItsMarkAndFarFromWhatIsSaved() {
    Import.Mark mark = run(letters("A")).saved();
    run(letters("AZ"));
    assertThatThrownBy(() -> run(letters("A" + "b".repeat(10_000) + "Z").from(mark)))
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

  @Test
  void aLongInsertionIsRefusedByARehearsalBeforeAnyOfItIsSaved() {
    run(letters("AZ"));
    Import job = letters("A" + "b".repeat(72_000) + "Z");
    Supplier<Unit> rehearsal =
        () -> {
          Importer.rehearse(rig.peer, rig.cluster, job, (_, _, _) -> {});
          return Unit.UNIT;
        };
    assertThatThrownBy(() -> rig.world.await(rig.peer.spawn(rehearsal::get)))
        .hasMessageStartingWith("transaction 2: this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "A", "Z");
  }

  @ParameterizedTest
  @CsvSource({"a, abc", "A, ABC", "AC, ABC", "Ab, AbCA"})
  void aMarkIsRefusedByADatabaseThatLacksSomeOfIt(String here, String marked) {
    Rig other = new Rig(2, true, TransactorConfig.defaults());
    Import.Mark mark =
        other
            .world
            .await(other.peer.spawn(() -> Importer.run(other.peer, other.cluster, letters(marked))))
            .saved();
    run(letters(here));
    for (Import job : List.of(letters(marked + "z"), letters(marked + "z").inAnyOrder())) {
      assertThatThrownBy(() -> run(job.from(mark))).hasMessageContaining("does not have");
    }
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + here.length());
  }

  @Test
  void whatHasArrivedIsSavedWhileAPipeIsQuiet() {
    Import.Mark mark = run(letters("ab")).saved();
    start(piped("a.b.c.de.f").from(mark));
    rig.run(125_000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "f/1", "f/2", "f/3");
    rig.run(60_000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(6);
    rig.a.host.kill();
    rig.failOver();
    rig.run(60_000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(7);
  }

  @Test
  void soAreThoseWithKeysOfTheirOwnIfOrderDoesNotMatter() {
    start(piped("A.B").inAnyOrder());
    rig.run(5000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "A");
  }

  @Test
  @ExpectedToFail("C94: a quiet pipe holds back new transactions that have keys of their own")
  void soAreThoseWithKeysOfTheirOwn() {
    start(piped("A.B"));
    rig.run(5000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "A");
  }

  @Test
  @ExpectedToFail("C94: a Java import holds back what its iterator has given while that blocks")
  void soAreThoseOfAnIteratorThatBlocks() {
    Stream<ImportItem> items =
        "abcd."
            .chars()
            .mapToObj(letter -> {
              if (letter == '.') {
                rig.peer.await(rig.peer.delay(Duration.ofMinutes(1)));
              }
              return item(letter);
            });
    start(Import.of("f", items.iterator()).inAnyOrder());
    rig.run(5000);
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(5);
  }

  @Test
  @ExpectedToFail("W124: a pipe that pauses before its first key saves an insertion out of order")
  void aPauseBeforeTheFirstKeyHidesNoInsertion() {
    run(letters("Z"));
    assertThatThrownBy(() -> run(piped("a.Z"))).isInstanceOf(ConflictException.class);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "Z");
  }

  @Test
  @ExpectedToFail("W124: an insertion that is longer than the look ahead is saved out of order")
  void aLongInsertionIsRefusedWithNoRehearsalToo() {
    run(letters("Z"));
    ImportItem large = () -> TxRequest.of(List.of(Map.of("db/doc", "x".repeat(1 << 20))));
    Stream<ImportItem> items =
        Stream.concat(Collections.nCopies(20, large).stream(), Stream.of(item('Z')));
    assertThatThrownBy(() -> run(Import.of("f", items.iterator())))
        .isInstanceOf(ConflictException.class);
    assertThat(rig.logged(BuiltIns.TX_KEY)).containsExactly("schema", "Z");
  }

  @ParameterizedTest
  @CsvSource({"AC, A.B.C", "BC, A.B.C", "AC, A.b.b.C", "a, B.a", "Ab, A.C.b", "Ab, a.b"})
  void aPauseHidesNoInsertion(String first, String second) {
    run(letters(first));
    assertThatThrownBy(() -> run(piped(second))).hasMessageContaining("this is not saved");
    assertThat(rig.logged(BuiltIns.TX_KEY)).hasSize(1 + first.length());
  }

  private CompletableFuture<Import.Progress> start(Import job) {
    return rig.peer.spawn(() -> Importer.run(rig.peer, rig.cluster, job));
  }

  /** At each full stop it is quiet for a minute. */
  private Import piped(String letters) {
    return Import.of(
        "f",
        new ImportPipe() {
          private int at;

          @Override
          public boolean pauses() {
            return letters.startsWith(".", at);
          }

          @Override
          public void resume() {
            rig.peer.await(rig.peer.delay(Duration.ofMinutes(1)));
            at++;
          }

          @Override
          public boolean hasNext() {
            return at < letters.length();
          }

          @Override
          public ImportItem next() {
            return item(letters.charAt(at++));
          }
        });
  }

  private Import.Progress run(Import job) {
    return rig.world.await(start(job));
  }

  private static Import letters(String letters) {
    return Import.of("f", letters.chars().mapToObj(ImportOrderTest::item).iterator());
  }

  private static ImportItem item(int letter) {
    return () ->
        TxRequest.of(List.of(Map.of("claim/count", (long) letter)))
            .withKey(Character.isUpperCase(letter) ? Character.toString(letter) : null);
  }
}
