package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.TxRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallbackTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Test
  void aCallbackMayReadTheDatabaseWithItsTransaction(@TempDir Path dir) {
    try (Connection varve = Embedded.open(dir)) {
      for (long t = 1; t <= 10; t++) {
        assertThat(
                varve
                    .transactAsync(TxRequest.of(List.of()), null, LIMIT)
                    .thenApply(_ -> varve.db().t())
                    .join())
            .isEqualTo(t);
      }
    }
  }
}
