package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What connections may hold before their calls begin. */
class LobbyTest {
  private static final String HEAD = "GET /metrics HTTP/1.1\r\n";

  @TempDir Path dir;
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Authorization: Bearer %s\r\n"})
  void theLargestUnfinishedHeadsGiveWay(String token) throws Exception {
    try (TestServer http = new TestServer(dir, null, stalling(Duration.ofHours(1)))) {
      Socket modest = send(http, HEAD);
      String first = "GET /v1/cluster HTTP/1.1\r\n" + token.formatted(http.token) + "\r\n";
      Socket oldest = send(http, first + HEAD + "a:b\r\n".repeat(5000));
      for (int i = 0; i < 100; i++) {
        send(http, first + HEAD + "a:b\r\n".repeat(4000));
      }
      assertThat(readToEnd(oldest)).doesNotContain("text/plain");
      modest.getOutputStream().write(bytes("Connection: close\r\n\r\n"));
      assertThat(readToEnd(modest)).startsWith("HTTP/1.1 200");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /met", HEAD, HEAD + "Host: here"})
  void aPauseWithinAHeadEndsTheConnection(String start) throws IOException {
    try (TestServer http = new TestServer(dir, null, stalling(Duration.ofMillis(200)))) {
      assertThat(readToEnd(send(http, start))).doesNotContain("200");
    }
  }

  @Test
  void aHeadRequestGetsNoBody() throws IOException {
    try (TestServer http = new TestServer(dir, null, ServerConfig.defaults())) {
      String replies =
          readToEnd(send(http, "HEAD /health HTTP/1.1\r\n\r\nGET /health HTTP/1.0\r\n\r\n"));
      assertThat(replies).contains("\r\n\r\nHTTP/1.1 503").containsOnlyOnce("not-ready");
    }
  }

  private static ServerConfig stalling(Duration stall) {
    return new ServerConfig(1000, 3500, 5000, 8000, 1000, 1, Duration.ofMinutes(1), stall);
  }

  private Socket send(TestServer http, String text) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), http.server.port()));
    socket.setSoTimeout(20_000);
    try {
      socket.getOutputStream().write(bytes(text));
    } catch (SocketException _) {
      // It has been dropped already.
    }
    return socket;
  }

  private static String readToEnd(Socket socket) throws IOException {
    try {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } catch (SocketException reset) {
      return "";
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
