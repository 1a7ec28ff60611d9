package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No failure of the server tells a caller that a saved write was not saved. */
class SavedWriteTest {
  @ParameterizedTest
  @CsvSource({
    "transactFor, INTERNAL",
    "transactFor, CORRUPT",
    "info, INTERNAL",
    "info, UNAVAILABLE"
  })
  void aFailureAfterTheCommitLeavesTheOutcomeOpen(
      String failing, ErrorCode code, @TempDir Path dir) {
    AtomicBoolean isSaved = new AtomicBoolean();
    try (Connection varve = Embedded.open(dir.resolve("db"))) {
      InvocationHandler handler =
          (_, method, given) -> {
            Object result = method.invoke(varve, given);
            if (method.getName().equals("transactFor")) {
              ((CompletableFuture<?>) result).join();
              isSaved.set(true);
            }
            if (isSaved.get() && method.getName().equals(failing)) {
              throw new VarveException(code, "it broke");
            }
            return result;
          };
      Connection broken =
          (Connection)
              Proxy.newProxyInstance(
                  Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, handler);
      try (TestServer http = new TestServer(dir, broken, ServerConfig.defaults())) {
        assertThat(http.post("transact", "{'data': [], 'timeoutMs': 60000}").outcome())
            .isEqualTo("504 unknown-outcome");
        assertThat(isSaved).isTrue();
      }
    }
  }
}
