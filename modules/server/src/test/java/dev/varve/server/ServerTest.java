package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Keyword;
import dev.varve.server.http.ServerConfig;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Limits and the wire, against a database that does as each test says. */
class ServerTest {
  private static final String PULL = "{'entity': 1, 'pattern': ['*'], 'timeoutMs': %d}";
  private static final ServerConfig SMALL =
      new ServerConfig(1000, 3500, 5000, 8000, 1, 1, Duration.ofMillis(50), Duration.ofMinutes(1));

  @TempDir Path dir;
  private final CountDownLatch entered = new CountDownLatch(1);
  private final CountDownLatch release = new CountDownLatch(1);

  @Test
  void isNotReadyUntilItHasAConnection() {
    try (TestServer http = new TestServer(dir, null, SMALL)) {
      assertThat(http.get("/health").outcome()).isEqualTo("503 not-ready");
      assertThat(http.post("transact", "{'data': [], 'timeoutMs': 0}").outcome())
          .isEqualTo("503 not-ready");
      assertThat(http.get("/metrics").outcome()).isEqualTo("200");
    }
  }

  @Test
  void aCallWaitsForAPeerThatIsStarting() {
    try (TestServer http = new TestServer(dir, null, SMALL)) {
      CompletableFuture<TestServer.Answer> early =
          CompletableFuture.supplyAsync(() -> http.post("pull", PULL.formatted(60_000)));
      assertThat(early).failsWithin(Duration.ofMillis(500));
      assertThat(http.get("/health").outcome()).isEqualTo("503 not-ready");
      http.server.serve(doing(Map::of));
      assertThat(early.join().outcome()).isEqualTo("200");
    }
  }

  @Test
  void aReadThatRunsOutOfTimeIsStopped() throws InterruptedException {
    CountDownLatch stopped = new CountDownLatch(1);
    try (TestServer http =
        serving(() -> {
          try {
            return blocked();
          } finally {
            stopped.countDown();
          }
        })) {
      assertThat(http.post("pull", PULL.formatted(10)).outcome()).isEqualTo("504 timeout");
      assertThat(stopped.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void aLateWriteIsNeverCalledUnsaved() {
    try (TestServer http = serving(this::blocked)) {
      assertThat(http.post("transact", "{'data': [], 'timeoutMs': 10}").outcome())
          .isEqualTo("504 unknown-outcome");
      release.countDown();
    }
  }

  @Test
  void tooManyReadsAreRefusedAndStarveNothingElse() throws InterruptedException {
    try (TestServer http = serving(this::blocked)) {
      var first =
          CompletableFuture.supplyAsync(
              () -> http.post("pull", PULL.formatted(60_000)), Thread::startVirtualThread);
      entered.await();
      assertThat(http.post("pull", PULL.formatted(60_000)).outcome()).isEqualTo("503 overloaded");
      assertThat(http.get("/metrics").outcome()).isEqualTo("200");
      release.countDown();
      assertThat(first.join().outcome()).isEqualTo("200");
    }
  }

  @Test
  void stoppingLetsACallFinish() throws InterruptedException {
    try (TestServer http = serving(this::blocked)) {
      var call =
          CompletableFuture.supplyAsync(
              () -> http.post("pull", PULL.formatted(60_000)), Thread::startVirtualThread);
      entered.await();
      Thread closing = Thread.startVirtualThread(http.server::close);
      assertThat(closing.join(Duration.ofMillis(300))).isFalse();
      release.countDown();
      assertThat(call.join().outcome()).isEqualTo("200");
      closing.join();
    }
  }

  @Test
  void stoppingAnswersEveryConnectionThatThePortHadTaken() throws Exception {
    Duration minute = Duration.ofMinutes(1);
    ServerConfig patient = new ServerConfig(1000, 3500, 5000, 8000, 1, 1, minute, minute);
    try (TestServer http = new TestServer(dir, doing(Map::of), patient)) {
      int port = http.server.port();
      List<Socket> early = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        early.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      Thread closing = Thread.startVirtualThread(() -> http.server.close(minute));
      while (isOpen(port)) {
        Thread.sleep(10);
      }

      for (Socket socket : early) {
        try (socket) {
          socket
              .getOutputStream()
              .write(http.request("pull", PULL.formatted(60_000)).getBytes(StandardCharsets.UTF_8));
          assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
              .startsWith("HTTP/1.1 200")
              .contains("connection: close");
        }
      }
      closing.join();
    }
  }

  /** The grace, which is a second by default, is longer here to allow for busy cores. */
  @Test
  void stoppingAnswersOneMoreRequestOnAnOldConnectionThatWasJustUsed() throws Exception {
    assertThat(ServerConfig.defaults().grace()).isEqualTo(Duration.ofSeconds(1));
    Duration grace = Duration.ofSeconds(4);
    Duration minute = Duration.ofMinutes(1);
    ServerConfig config = new ServerConfig(1000, 3500, 5000, 8000, 2, 1, grace, minute);
    try (TestServer http = new TestServer(dir, doing(Map::of), config);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      String pull = PULL.formatted(60_000);
      byte[] request = http.request("pull", pull).getBytes(StandardCharsets.UTF_8);
      // A server's first call is slow, so another connection makes it while this one grows old.
      http.ok("pull", pull);
      Thread.sleep(grace);
      socket.getOutputStream().write(request);
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      Thread closing = Thread.startVirtualThread(() -> http.server.close(minute));
      while (isOpen(socket.getPort())) {
        Thread.sleep(10);
      }
      assertThat(closing.join(Duration.ofMillis(300))).isFalse();

      socket.getOutputStream().write(request);
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .containsOnlyOnce("HTTP/1.1")
          .containsSubsequence("HTTP/1.1 200", "connection: close");
      closing.join();
    }
  }

  private static boolean isOpen(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void stoppingAnswersACallThatDoesNotFinish() throws InterruptedException {
    try (TestServer http = serving(this::blocked)) {
      var call =
          CompletableFuture.supplyAsync(
              () -> http.post("transact", "{'data': [], 'timeoutMs': 600000}"),
              Thread::startVirtualThread);
      entered.await();
      http.server.close(Duration.ZERO);
      assertThat(call.join().outcome()).isEqualTo("504 unknown-outcome");
      release.countDown();
    }
  }

  @Test
  void aReadInProgressEndsWhenItsTokenIsRevoked() throws InterruptedException {
    try (TestServer http = serving(this::blocked)) {
      var call =
          CompletableFuture.supplyAsync(
              () -> http.post("pull", PULL.formatted(20_000)), Thread::startVirtualThread);
      entered.await();
      http.change(AccessList.EMPTY);
      assertThat(call.join().outcome()).isEqualTo("401 unauthorized");
    }
  }

  @Test
  void aWriteWhoseBodyComesAfterARevocationIsNotRun() throws IOException {
    try (TestServer http = serving(this::blocked);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      String[] parts =
          http.request("transact", "{'data': [], 'timeoutMs': 10}").split("\r\n\r\n", 2);
      String head = parts[0] + "\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      http.change(AccessList.EMPTY);
      socket.getOutputStream().write(parts[1].getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("HTTP/1.1 401");
      assertThat(entered.getCount()).isEqualTo(1);
    }
  }

  @Test
  void aWaitingWriteIsSentNoMoreOnceItsTokenIsRevoked() throws InterruptedException {
    CompletableFuture<Object> write = new CompletableFuture<>();
    try (TestServer http =
        serving(() -> {
          entered.countDown();
          return write;
        })) {
      var call =
          CompletableFuture.supplyAsync(
              () -> http.post("transact", "{'data': [], 'timeoutMs': 20000}"),
              Thread::startVirtualThread);
      entered.await();
      http.change(AccessList.EMPTY);
      assertThat(call.join().outcome()).isEqualTo("504 unknown-outcome");
      assertThat(write).isCompletedExceptionally();
    }
  }

  @Test
  void refusalsGiveBackTheirMemory() {
    AtomicInteger size = new AtomicInteger();
    try (TestServer http = serving(() -> Map.of(new Keyword("a"), "x".repeat(size.get())))) {
      for (int i = 0; i < 20; i++) {
        size.set(6000);
        assertThat(http.post("pull", PULL.formatted(60_000)).outcome()).isEqualTo("413 too-large");
        assertThat(http.post("pull", " ".repeat(1001)).outcome()).isEqualTo("413 too-large");
        assertThat(http.post("pull", " ".repeat(900)).outcome()).isEqualTo("400 invalid");
        size.set(4000);
        assertThat(http.ok("pull", PULL.formatted(60_000)).at("result", "a"))
            .isEqualTo("x".repeat(4000));
      }
    }
  }

  @Test
  void valuesCountTowardTheMemoryBudget() {
    ServerConfig config =
        new ServerConfig(
            100_000, 50_000, 5000, 8000, 1, 1, Duration.ofMinutes(1), Duration.ofMinutes(1));
    try (TestServer http = new TestServer(dir, null, config)) {
      assertThat(http.post("transact", "{'data': [" + "{},".repeat(1000) + "{}]}").outcome())
          .isEqualTo("503 overloaded");
      assertThat(
              http.post("transact", "{'data': ['" + "x".repeat(15_000) + "'], 'timeoutMs': 0}")
                  .outcome())
          .isEqualTo("503 not-ready");
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    try (TestServer http = serving(Map::of)) {
      String head = "POST /v1/pull HTTP/1.1\r\nAuthorization: Bearer " + http.token + "\r\n";
      String body = PULL.formatted(60_000).replace('\'', '"');
      String sized = "Content-Length: " + body.length() + "\r\n\r\n" + body;
      String chunked = "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n";
      assertThat(
              statuses(
                  http,
                  head + sized,
                  "POST /v1/pull HTTP/1.1\r\n" + sized,
                  head + chunked.formatted(2000, " ".repeat(2000)),
                  head + chunked.formatted(body.length(), body),
                  head + "Expect: 100-continue\r\n" + sized,
                  "GET /nope HTTP/1.0\r\n\r\n"))
          .containsExactly("200", "401", "413", "200", "100", "200", "404");
      assertThat(
              statuses(http, head + "Expect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n"))
          .containsExactly("413");
      assertThat(statuses(http, "nonsense\r\n\r\n")).containsExactly("400");
    }
  }

  @Test
  void aReadIsStoppedOnceItsClientHasGone() throws IOException, InterruptedException {
    CountDownLatch stopped = new CountDownLatch(1);
    try (TestServer http =
        serving(() -> {
          try {
            return blocked();
          } finally {
            stopped.countDown();
          }
        })) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
        String request = http.request("pull", PULL.formatted(3_600_000));
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        entered.await();
      }
      assertThat(stopped.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  /** Sends requests on one connection, and reads until the server closes it. */
  private static List<String> statuses(TestServer http, String... requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(String.join("", requests).getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("HTTP/1.1 "))
          .map(line -> line.substring(9, 12))
          .toList();
    }
  }

  private Object blocked() throws InterruptedException {
    entered.countDown();
    release.await();
    return null;
  }

  private TestServer serving(Callable<Object> work) {
    return new TestServer(dir, doing(work), SMALL);
  }

  /** Returns a database whose pulls, and whose transactions, do this. */
  private static Connection doing(Callable<Object> work) {
    Database db =
        fake(
            Database.class,
            (self, method, _) ->
                switch (method.getName()) {
                  case "t" -> 1L;
                  case "within", "as" -> self;
                  case "isFiltered" -> false;
                  default -> work.call();
                });
    return fake(
        Connection.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "info" -> new DatabaseInfo(new UUID(0, 0));
              case "db" -> db;
              default -> work.call();
            });
  }

  static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
