package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transactions from one thread, each of which names the key of the one before. */
class ChainTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Test
  void oneThatIsSentAsAnAdminIsNotOvertaken(@TempDir Path dir) {
    try (Connection varve = Embedded.open(dir)) {
      for (int i = 0; i < 30; i++) {
        CompletableFuture<TxResult> first =
            varve.transactAsAdmin(TxRequest.of(List.of()).withKey("k" + i), null, "token", LIMIT);
        CompletableFuture<TxResult> next = varve.transactAsync(after("k" + i), null, LIMIT);
        assertThat(next.join().t()).isEqualTo(first.join().t() + 1);
      }
    }
  }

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

  private static TxRequest after(String key) {
    return TxRequest.of(List.of(Map.of("db/id", List.of("db/txKey", key))));
  }
}
