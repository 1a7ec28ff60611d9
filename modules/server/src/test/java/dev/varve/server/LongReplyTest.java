package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.Fact;
import dev.varve.model.TxRequest;
import dev.varve.node.Embedded;
import dev.varve.server.api.ExportReplies;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.reply.LongReply;
import dev.varve.server.route.Route;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
  void slowDownloadsTakeOnlyTheirOwnBytesAndStopNoSmallExport() {
    try (Connection connection = Embedded.open(dir.resolve("db"))) {
      for (String doc : List.of("small", "x".repeat(3 << 20))) {
        connection.transactAsync(TxRequest.of(List.of(Map.of("db/doc", doc))), null, MINUTE).join();
      }
      Export small =
          connection.export(
              Basis.NEWEST.within(MINUTE), new ExportRequest(null, List.of(1L), null));
      Export large =
          connection.export(
              Basis.NEWEST.within(MINUTE), new ExportRequest(null, List.of(2L), null));
      ExportReplies replies = new ExportReplies();
      List<LongReply> unsent = new ArrayList<>();
      while (unsent.size() < 22) {
        unsent.add((LongReply) replies.reply(() -> large));
      }
      assertThatThrownBy(() -> replies.reply(() -> large)).hasMessageContaining("too many exports");
      assertThat(replies.reply(() -> small)).isInstanceOf(Route.Document.class);
      unsent.getFirst().close();
      assertThat(replies.reply(() -> large)).isInstanceOf(LongReply.class);
    }
  }

  @Test
  void signingIsNotCutShortByTheLimitOnWaitingForTheBasis() {
    try (Connection connection = Embedded.open(dir.resolve("db"))) {
      connection.transact("[{:db/doc \"first\"}]");
      List<Duration> limits = new ArrayList<>();
      InvocationHandler watch =
          (_, method, args) -> {
            if (List.of("checkpoint", "export").contains(method.getName())) {
              limits.add(((Basis) args[0]).timeout());
            }
            return method.invoke(connection, args);
          };
      Object watched =
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {Connection.class}, watch);
      try (TestServer http = new TestServer(dir, (Connection) watched, ONE_MIB_REPLIES)) {
        // Whether signing ends in time depends on the machine, so only its limit is judged.
        for (int i = 0; i < 3; i++) {
          http.get("/v1/checkpoint?timeoutMs=0");
          http.post("export", "{'transactions': [1], 'timeoutMs': 0}");
        }
      }
      assertThat(limits).hasSize(6).filteredOn(Duration::isPositive).hasSizeGreaterThan(3);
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
