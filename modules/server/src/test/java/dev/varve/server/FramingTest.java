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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FramingTest {
  @ParameterizedTest
  @CsvSource({
    "/v1/pull, chunked, 200",
    "http://peer-1:7400/v1/pull, Chunked, 200",
    "/v1/pull, 'gzip, chunked', 400"
  })
  void aTargetMayBeAbsoluteAndOnlyChunksAreDecoded(
      String target, String coding, int status, @TempDir Path dir) throws IOException {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults());
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      String body = "{\"entity\": \":db/ident\", \"pattern\": [\"db/ident\"]}";
      String request =
          String.join(
              "\r\n",
              "POST " + target + " HTTP/1.1",
              "Authorization: Bearer " + http.token,
              "Connection: close",
              "Transfer-Encoding: " + coding,
              "",
              Integer.toHexString(body.length()),
              body,
              "0\r\n\r\n");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 " + status)
          .containsPattern("\r\ndate: \\w{3}, \\d\\d \\w{3} 2\\d{3} [\\d:]{8} GMT\r\n");
    }
  }
}
