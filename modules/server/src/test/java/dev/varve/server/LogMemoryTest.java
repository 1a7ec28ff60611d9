package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.varve.api.Connection;
import dev.varve.api.Fact;
import dev.varve.db.memory.Allowance;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.node.Embedded;
import dev.varve.peer.FilteredConnection;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogMemoryTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path dir;

  @Test
  @Timeout(120)
  void longPagesHaveARoomOfTheirOwnUntilTheirClientsHaveGone()
      throws IOException, InterruptedException {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      // Each character takes six bytes of the reply, so no socket's buffers hold it all.
      List<?> docs =
          IntStream.range(0, 4).mapToObj(_ -> Map.of("db/doc", "\1".repeat(3 << 20))).toList();
      connection.transactAsync(TxRequest.of(docs), null, MINUTE).join();
      List<Socket> slow = Stream.generate(Socket::new).limit(7).toList();
      try {
        for (int i = 0; i < 6; i++) {
          assertThat(askForTheLog(http, slow.get(i))).endsWith("200");
          assertThat(readBytes(connection)).isGreaterThan((i + 1) * (12 << 20));
        }
        assertThat(askForTheLog(http, slow.getLast())).endsWith("503");
        try (Allowance read = new FilteredConnection(connection, null).allowance()) {
          assertThatNoException().isThrownBy(() -> read.hold().need(40 << 20));
        }
      } finally {
        for (Socket socket : slow) {
          socket.close();
        }
      }
      while (readBytes(connection) > 0) {
        Thread.sleep(10);
      }
    }
  }

  /** Reads the reply only as far as its status. */
  private static String askForTheLog(TestServer http, Socket socket) throws IOException {
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), http.server.port()));
    String call = "GET /v1/log?timeoutMs=60000 HTTP/1.1\r\nAuthorization: Bearer ";
    socket
        .getOutputStream()
        .write((call + http.token + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
    return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
  }

  @Test
  void aLargeTransactionIsFilteredLikeASmallOne() {
    try (GuardedClaims claims = new GuardedClaims(dir, "secret")) {
      for (int length : List.of(1, 3000)) {
        List<?> parties =
            IntStream.range(0, 2000)
                .mapToObj(i -> Map.of("party/name", i + "x".repeat(length), "party/bank", "secret"))
                .toList();
        long t = claims.connection.transactAsync(TxRequest.of(parties), null, MINUTE).join().t();
        List<Fact> expected =
            facts(claims.connection, t).stream()
                .filter(fact -> fact.a().text().matches("party/name|db/txInstant|db/txAuthor"))
                .toList();
        List<Fact> shown = facts(claims.connection.as(Viewer.of("ann", "adjusters")), t);
        assertThat(shown.size()).isEqualTo(expected.size());
        assertThat(shown.stream().toList().equals(expected)).isTrue();
        assertThat(shown.get(1999)).isEqualTo(expected.get(1999));
      }
    }
  }

  private static List<Fact> facts(Connection connection, long t) {
    return connection.log(t, t).iterator().next().facts();
  }

  private static double readBytes(Connection connection) {
    return Objects.requireNonNull(connection.metrics().get("varve_db_read_bytes"));
  }
}
