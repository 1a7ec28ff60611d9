package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Over HTTP/1.0 only a stated length can say whether CSV is whole. */
class CutShortTest {
  @TempDir Path dir;

  @Test
  void longCsvStatesItsLengthOrFailsBeforeItBegins() throws IOException {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      http.ok("transact", TestServer.SCHEMA);
      String claims =
          IntStream.range(0, 3000)
              .mapToObj(i -> "{'claim/count': %d, 'note/body': '%s'}".formatted(i, "x".repeat(200)))
              .collect(Collectors.joining(","));
      String tooDeep =
          IntStream.range(0, 250)
              .mapToObj(i -> "{'db/id': 'n%d', 'claim/notes': ['n%d']}".formatted(i, i + 1))
              .collect(Collectors.joining(","));
      String ends = "{'db/id': 'n0', 'claim/count': 3000}, {'db/id': 'n250', 'note/body': 'last'}";
      http.ok(
          "transact",
          "{'timeoutMs': 60000, 'data': [%s, %s, %s]}".formatted(claims, tooDeep, ends));

      String[] whole = csv(http, "").split("\r\n\r\n", 2);
      assertThat(whole[0])
          .startsWith("HTTP/1.1 200")
          .contains("Content-Length: " + whole[1].getBytes(StandardCharsets.UTF_8).length);
      assertThat(whole[1].lines()).hasSize(3002).last().asString().startsWith("3000,");
      assertThat(csv(http, "{:claim/notes ...}")).startsWith("HTTP/1.1 413");
    }
  }

  private static String csv(TestServer http, String more) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      String body =
          "{'csv': true, 'timeoutMs': 60000, 'query': '[:find ?k (pull ?c [:note/body "
              + more
              + "]) :where [?c :claim/count ?k] :order-by [?k]]'}";
      String request = http.request("query", body).replace("HTTP/1.1", "HTTP/1.0");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
