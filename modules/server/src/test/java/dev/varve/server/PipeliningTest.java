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
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that send everything, close their sending side, and only then expect replies. */
class PipeliningTest {
  private static final Pattern T = Pattern.compile("\\{\"t\":(\\d+),");
  private static final String WRITE = "{'data': [], 'timeoutMs': 60000}";

  @TempDir Path dir;

  @Test
  void everyWriteThatCommitsIsAcknowledged() throws IOException {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      String write = http.request("transact", WRITE);
      assertThat(numbers(http, write)).containsExactly(1L);
      assertThat(numbers(http, write.repeat(300)))
          .isEqualTo(LongStream.rangeClosed(2, 301).boxed().toList());
      assertThat(
              numbers(http, http.request("pull", "{'entity': 1, 'pattern': ['*']}").repeat(20_000)))
          .hasSize(20_000);
    }
  }

  @Test
  void manyClientsThatPipelineAtOnceAreAllAnswered() throws Exception {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults());
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      String write =
          http.request("transact", WRITE).replaceFirst("\r\n", "\r\n" + "a:b\r\n".repeat(100));
      Callable<List<Long>> client = () -> numbers(http, write.repeat(60));
      for (Future<List<Long>> replies : clients.invokeAll(Collections.nCopies(150, client))) {
        assertThat(replies.get()).hasSize(60).isSorted();
      }
    }
  }

  @Test
  void aRequestThatWasCutShortIsNotRun() throws IOException {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      String write = http.request("transact", WRITE + "   ");
      assertThat(numbers(http, write + write.strip())).containsExactly(1L);
      assertThat(numbers(http, "")).isEmpty();
      assertThat(numbers(http, write)).containsExactly(2L);
    }
  }

  /** Returns the t of each reply, once the server has closed the connection. */
  private static List<Long> numbers(TestServer http, String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      socket.setSoTimeout(60_000);
      Thread.startVirtualThread(
          new FutureTask<>(() -> {
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            return null;
          }));
      String replies = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return T.matcher(replies).results().map(t -> Long.valueOf(t.group(1))).toList();
    }
  }
}
