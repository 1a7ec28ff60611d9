package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import dev.varve.storage.access.AccessList;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A revocation may arrive with the facts that a read finds, so its token is judged again. */
class LateRevocationTest {
  private volatile Runnable duringRead = () -> {};

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"pull|{'entity': ':x/y', 'pattern': ['*']}", "datoms|{'index': 'eavt'}"})
  void aReadShowsNothingToATokenThatIsRevokedMeanwhile(
      String call, String body, @TempDir Path dir) {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, watched(varve), ServerConfig.defaults())) {
      varve.transact("[{:db/ident :x/y :db/doc \"newer\"}]");
      assertThat(http.post(call, body).text()).contains("newer");
      duringRead = () -> http.change(AccessList.EMPTY);
      assertThat(http.post(call, body).outcome()).isEqualTo("401 unauthorized");
    }
  }

  private Connection watched(Connection real) {
    InvocationHandler handler =
        (_, method, args) -> {
          if (method.getName().equals("db")) {
            duringRead.run();
          }
          try {
            return method.invoke(real, args);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, handler);
  }
}
