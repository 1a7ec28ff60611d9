package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldLogTest {
  @Test
  void anOldRangeDoesNotNeedTheNewestBasis(@TempDir Path dir) {
    try (Connection real = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, lackingAllAfter(2, real), ServerConfig.defaults())) {
      for (int i = 0; i < 3; i++) {
        http.ok("transact", "{'data': [], 'timeoutMs': 60000}");
      }
      TestServer.Answer page = http.get("/v1/log?from=1&to=2&timeoutMs=60000");
      assertThat(page.outcome()).isEqualTo("200");
      assertThat(page.column("t")).containsExactly(1L, 2L);
    }
  }

  /** Stands for a peer whose own latest write has not come back to it. */
  private static Connection lackingAllAfter(long heldT, Connection real) {
    return ServerTest.fake(
        Connection.class,
        (_, method, args) -> {
          if (method.getName().equals("log") && (Long) args[args.length - 1] > heldT) {
            throw new VarveException(ErrorCode.NOT_READY, "this peer is at " + heldT);
          }
          return method.invoke(real, args);
        });
  }
}
