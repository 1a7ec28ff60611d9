package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.ImportWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ImportPassesTest {
  @TempDir Path folder;

  @Test
  void itemsAreReadOnceWhileTheDatabaseHoldsNothingElse() {
    try (Connection varve = Embedded.open(folder)) {
      assertThat(passes(varve, 3000)).as("a new database").isOne();
      assertThat(passes(varve, 12_000)).as("going on").isOne();
      varve.transact(item(0).request());
      assertThat(passes(varve, 12_000)).as("nothing new").isOne();
      assertThat(passes(varve, 15_000)).isEqualTo(2);
      assertThat(varve.db().t()).isEqualTo(15_001);
    }
  }

  @Test
  void aWriterSavesAllAsItCloses() {
    ImportWriter left;
    try (Connection varve = Embedded.open(folder)) {
      ImportWriter writer = varve.openImport("docs");
      IntStream.range(0, 20_000)
          .forEach(i -> writer.add(() -> item(i).request().withKey("docs/" + (i + 1))));
      writer.close();
      assertThat(varve.db().t()).isEqualTo(20_000);
      assertThatThrownBy(() -> writer.add(item(0))).hasMessageContaining("closed");
      passes(varve, 20_000);
      assertThat(varve.db().t()).as("both ways share their keys").isEqualTo(20_000);
      left = varve.openImport("left");
    }
    assertThatThrownBy(
            () -> {
              left.add(item(0));
              left.flush();
            })
        .isInstanceOf(VarveException.class);
  }

  @Test
  void aWriterTakesNoNewTransactionForAnEqualOneThatWasSaved() {
    try (Connection varve = Embedded.open(folder)) {
      passes(varve, 1);
      try (ImportWriter writer = varve.openImport("docs")) {
        writer.add(item(0));
        assertThatThrownBy(writer::flush)
            .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID)
            .hasMessageContaining("has no key");
      }
      try (ImportWriter writer = varve.openImport("docs")) {
        writer.add(() -> item(0).request().withKey("own"));
        assertThat(writer.flush().t()).isEqualTo(2);
      }
    }
  }

  @Test
  void aTransactionThatWasSavedUnderTheBareNameIsNotSavedAgain() {
    try (Connection varve = Embedded.open(folder)) {
      varve.transact(item(0).request().withKey("docs"));
      assertThatThrownBy(() -> passes(varve, 1)).hasMessageContaining("was saved at t = 1");
      assertThatThrownBy(() -> passes(varve, 2)).hasMessageContaining("was saved at t = 1");
      assertThat(varve.importAll(Import.of("docs", List.of(item(1)))).t()).isEqualTo(2);
    }
  }

  private static int passes(Connection varve, int count) {
    AtomicInteger passes = new AtomicInteger();
    Iterable<ImportItem> items =
        () -> {
          passes.incrementAndGet();
          return IntStream.range(0, count).mapToObj(ImportPassesTest::item).iterator();
        };
    assertThat(varve.importAll(Import.of("docs", items)).saved().transactions()).isEqualTo(count);
    return passes.get();
  }

  private static ImportItem item(int number) {
    return () -> TxRequest.of(List.of(Map.of("db/doc", "note " + number)));
  }
}
