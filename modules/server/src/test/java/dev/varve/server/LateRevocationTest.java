package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.runtime.Unit;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A peer that has facts which are newer than its tokens asks for those before it answers. */
class LateRevocationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"pull|{'entity': ':x/y', 'pattern': ['*']}", "datoms|{'index': 'eavt'}"})
  void aReadShowsNothingToATokenThatIsOrMayBeRevoked(String call, String body, @TempDir Path dir) {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, varve, ServerConfig.defaults())) {
      varve.transact("[{:db/ident :x/y :db/doc \"newer\"}]");
      assertThat(http.post(call, body).text()).contains("newer");
      http.vouch =
          () -> CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "nobody"));
      assertThat(http.post(call, body).outcome()).isEqualTo("503 unavailable");
      http.vouch =
          () -> {
            http.tokens = List.of();
            return Unit.done();
          };
      assertThat(http.post(call, body).outcome()).isEqualTo("401 unauthorized");
    }
  }
}
