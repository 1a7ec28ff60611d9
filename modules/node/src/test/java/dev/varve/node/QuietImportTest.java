package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.TxRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class QuietImportTest {
  @Test
  @ExpectedToFail("C94: an import holds transactions back while its input is quiet")
  void whatHasArrivedIsSavedWhileTheInputIsQuiet(@TempDir Path dir) {
    ImportItem item = () -> TxRequest.of(List.of());
    CompletableFuture<Boolean> savedMeanwhile = new CompletableFuture<>();
    Stream<ImportItem> items =
        Stream.iterate(
            item,
            before -> {
              savedMeanwhile.completeOnTimeout(false, 2, TimeUnit.SECONDS).join();
              return before;
            });
    try (Connection varve = Embedded.open(dir)) {
      varve.importAll(
          Import.of("pipe", items.limit(2).iterator())
              .withListener(_ -> savedMeanwhile.complete(true)));
    }
    assertThat(savedMeanwhile).isCompletedWithValue(true);
  }
}
