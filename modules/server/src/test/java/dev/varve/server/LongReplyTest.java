package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.Fact;
import dev.varve.model.TxRequest;
import dev.varve.node.Embedded;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongReplyTest {
  private static final String ATTRIBUTE = "policy/" + "a".repeat(500);
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final ServerConfig ONE_MIB_REPLIES =
      new ServerConfig(1 << 20, 8 << 20, 1 << 20, 1 << 20, 8, 1, MINUTE, MINUTE);

  @TempDir Path dir;

  @Test
  void aLargeExportIsNeverHeldEncoded() {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ONE_MIB_REPLIES)) {
      http.ok("transact", TestServer.SCHEMA);
      List<?> note = List.of(Map.of("note/body", "x".repeat(2 << 20)));
      connection.transactAsync(TxRequest.of(note), null, MINUTE).join();
      for (int i = 0; i < 3; i++) {
        String file =
            http.ok(
                    "export",
                    "{'transactions': [2], 'timeoutMs': 60000}",
                    "Accept",
                    "application/edn")
                .text();
        assertThat(Export.fromJson(file.getBytes(StandardCharsets.UTF_8)).transactions())
            .hasSize(1);
      }
    }
  }

  @Test
  void theLogGivesATransactionThatIsLargerThanAnyReply() {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ONE_MIB_REPLIES)) {
      connection.transact(
          List.of(Map.of("db/ident", ATTRIBUTE, "db/valueType", "long", "db/cardinality", "many")));
      List<Long> values = LongStream.range(0, 20_000).boxed().toList();
      connection
          .transactAsync(TxRequest.of(List.of(Map.of(ATTRIBUTE, values))), null, MINUTE)
          .join();
      connection.transact(List.of());

      TestServer.Answer page = http.get("/v1/log?from=2");
      assertThat(page.at("next")).isEqualTo(3L);
      assertThat(
              ((List<?>) page.at("result", 0, "facts"))
                  .stream().limit(values.size()).map(fact -> ((Map<?, ?>) fact).get("v")).toList())
          .isEqualTo(values);
      assertThat(http.get("/v1/log?from=2", "Accept", "application/edn").text())
          .contains(":v 19999,")
          .endsWith(":next 3}\n");

      List<Fact> facts = connection.log(2, 2).iterator().next().facts();
      assertThat(facts.get(19_999).v()).isEqualTo(19_999L);
    }
  }
}
