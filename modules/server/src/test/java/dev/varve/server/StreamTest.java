package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.format.Format;
import dev.varve.server.http.ServerConfig;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamTest {
  private static final String SCAN = "{'index': 'eavt'}";
  private static final String HEAD = "{'t':1,'db':'" + new UUID(0, 0) + "'}";

  @TempDir Path dir;

  @Test
  void aStreamedQueryHasTheRowsOfAWholeOneInFarLessMemory() {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      claims(http, 200);
      String where =
          ":where [?c :claim/count ?k] [?d :claim/number ?n] [?d :claim/count ?j] [(+ ?k ?j) ?sum]";
      for (String query :
          List.of(
              "?k ?n " + where,
              "?n (pull ?c [*]) " + where + " :order-by [?sum :desc]",
              "[?k ...] :with ?n " + where + " :offset 30000",
              "?long ?k "
                  + where
                  + " [(str ?n \\\""
                  + "y".repeat(200)
                  + "\\\") ?long] :order-by [?k :desc] :offset 9000 :limit 23000",
              "?long ?sum ?pair "
                  + where
                  + " [(str ?n \\\""
                  + "x".repeat(300)
                  + "\\\") ?long] [(tuple ?j ?n) ?pair]",
              "?sum ?odd " + where + " [(mod ?k 7) ?odd]",
              "?n (sum ?k) :with ?c :where [?c :claim/count ?k] [?c :claim/number ?n]")) {
        String fields = "'timeoutMs': 60000, 'query': '[:find " + query + "]'";
        List<Object> streamed =
            rows(http.ok("query", "{" + fields + ", 'stream': true, 'maxBytes': 3000000}"));
        assertThat(streamed.equals(http.ok("query", "{" + fields + "}").at("result")))
            .as(query)
            .isTrue();
      }
      assertThat(
              http.post("query", "{'query': '[:find ?k ?n " + where + "]', 'maxBytes': 3000000}")
                  .outcome())
          .isEqualTo("413 too-large");
      assertThat(http.post("query", "{'query': '[:find ?x]', 'stream': true}").outcome())
          .isEqualTo("400 invalid");
    }
  }

  @Test
  void scansAnIndexOrARangeInAnyView() {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, connection, ServerConfig.defaults())) {
      claims(http, 4);
      http.ok("transact", "{'data': [{'claim/number': 'C-1', 'claim/count': 9}]}");
      String counts = "{'index': 'aevt', 'components': ['claim/count']";
      assertThat(values(http, counts + "}")).containsExactly(0L, 9L, 2L, 3L);
      assertThat(values(http, counts + ", 'asOf': 2, 'limit': 2}")).containsExactly(0L, 1L);
      assertThat(values(http, counts + ", 'history': true, 'since': 2, 'longsAsStrings': true}"))
          .containsExactly("1", "9");
      String range = "'components': ['claim/number'], 'start': 'C-1', 'end': 'C-3'}";
      assertThat(values(http, "{'index': 'avet', " + range)).containsExactly("C-1", "C-2");
      assertThat(http.ok("datoms", counts + ", 'limit': 1}", "Accept", "application/edn").text())
          .endsWith(":a :claim/count, :v 0, :t 2, :added true}}\n{:end true, :rows 1}\n");
      for (String wrong :
          List.of(
              "{'index': 'eavt', " + range,
              "{'index': 'tave'}",
              "{'index': 'eavt', 'components': [null, 'claim/count']}")) {
        assertThat(http.post("datoms", wrong).outcome()).isEqualTo("400 invalid");
      }
    }
  }

  @Test
  void aFailureInMidStreamCannotPassForTheEnd() throws IOException {
    try (TestServer http = scanning(Long.MAX_VALUE, failAt(5000), ServerConfig.defaults())) {
      assertThatThrownBy(() -> http.post("datoms", SCAN)).hasCauseInstanceOf(IOException.class);
      try (Socket socket = ask(http, "1.0")) {
        assertThat(readAll(socket))
            .contains("\r\n\r\n" + HEAD + "\n{'row':{'e':0,")
            .doesNotContain("'end'")
            .endsWith("}}\n{'error':{'code':'corrupt','message':'a block is damaged'}}\n");
      }
    }
  }

  @Test
  void anEarlyFailureHasItsStatus() {
    try (TestServer http = scanning(Long.MAX_VALUE, failAt(5), ServerConfig.defaults())) {
      assertThat(http.post("datoms", SCAN).outcome()).isEqualTo("500 corrupt");
    }
  }

  @Test
  void aClientThatStopsReadingStopsTheScanUntilItIsCutOff() throws Exception {
    AtomicLong made = new AtomicLong();
    ServerConfig oneStream =
        new ServerConfig(
            1000, 3500, 1 << 20, 1 << 20, 9, 1, Duration.ofMinutes(1), Duration.ofSeconds(4));
    try (TestServer http = scanning(Long.MAX_VALUE, _ -> made.incrementAndGet(), oneStream);
        Socket stalled = ask(http, "1.1")) {
      assertThat(stalled.getInputStream().read()).isEqualTo('H');
      String next = "{'index': 'eavt', 'limit': 5000}";
      assertThat(http.post("datoms", next).outcome()).isEqualTo("503 overloaded");
      assertThat(rows(http.ok("datoms", "{'index': 'eavt', 'limit': 3}"))).hasSize(3);
      while (http.post("datoms", next).status() != 200) {
        Thread.sleep(500);
      }
      assertThat(made.get()).as("what socket buffers hold").isLessThan(1_000_000);
      assertThat(readAll(stalled)).doesNotContain("'end'").doesNotEndWith("0\r\n\r\n");
    }
  }

  @Test
  void aStreamMayOutlastItsTimeLimitAndTheConnectionGoesOn() {
    ServerConfig config =
        new ServerConfig(
            1000, 3500, 1 << 20, 1 << 20, 9, 1, Duration.ofSeconds(1), Duration.ofMinutes(1));
    LongConsumer pause = e -> LockSupport.parkNanos(e > 4980 ? 120_000_000 : 0);
    try (TestServer http = scanning(5000, pause, config)) {
      assertThat(rows(http.ok("datoms", "{'index': 'eavt', 'timeoutMs': 0}"))).hasSize(5000);
      assertThat(rows(http.ok("datoms", "{'index': 'eavt', 'limit': 1}"))).hasSize(1);
    }
  }

  @Test
  void aSlowReaderThatNeverPausesIsNotCutOff() throws Exception {
    ServerConfig config =
        new ServerConfig(
            1000, 3500, 1 << 20, 1 << 20, 9, 1, Duration.ofMinutes(1), Duration.ofSeconds(5));
    try (TestServer http = scanning(150_000, _ -> {}, config);
        Socket slow = ask(http, "1.0")) {
      for (int i = 0; i < 80; i++) {
        assertThat(slow.getInputStream().readNBytes(12_000)).hasSize(12_000);
        Thread.sleep(100);
      }
      assertThat(readAll(slow).endsWith("{'end':true,'rows':150000}\n")).isTrue();
    }
  }

  @Test
  void aStreamThatTheSystemCanBufferFreesItsPlaceBeforeItIsRead() throws Exception {
    ServerConfig oneStream =
        new ServerConfig(
            1000, 3500, 1 << 20, 1 << 20, 9, 1, Duration.ofMinutes(1), Duration.ofMinutes(5));
    try (TestServer http = scanning(12_000, _ -> {}, oneStream);
        Socket unread = ask(http, "1.0")) {
      assertThat(unread.getInputStream().read()).isEqualTo('H');
      for (int i = 0; i < 150 && http.post("datoms", SCAN).status() != 200; i++) {
        Thread.sleep(100);
      }
      assertThat(http.post("datoms", SCAN).status()).isEqualTo(200);
      assertThat(readAll(unread).endsWith("{'end':true,'rows':12000}\n")).isTrue();
    }
  }

  @Test
  void aStreamEndsWhenItsTokenIsRevoked() throws IOException {
    try (TestServer http = scanning(150_000, _ -> {}, ServerConfig.defaults());
        Socket socket = ask(http, "1.0")) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      http.change(AccessList.EMPTY);
      assertThat(readAll(socket).lines().toList().getLast()).contains("'code':'unauthorized'");
    }
  }

  private static void claims(TestServer http, int count) {
    http.ok("transact", TestServer.SCHEMA);
    http.ok(
        "transact",
        IntStream.range(0, count)
            .mapToObj(i -> "{'claim/number': 'C-%d', 'claim/count': %d}".formatted(i, i))
            .collect(Collectors.joining(",", "{'data': [", "]}")));
  }

  private static List<Object> values(TestServer http, String request) {
    return rows(http.ok("datoms", request)).stream()
        .<Object>map(row -> ((Map<?, ?>) row).get("v"))
        .toList();
  }

  private static List<Object> rows(TestServer.Answer answer) {
    List<Object> lines = Format.JSON.read(answer.text().getBytes(StandardCharsets.UTF_8));
    assertThat(answer.text().lines().count()).isEqualTo(lines.size());
    assertThat(lines.getLast()).isEqualTo(Map.of("end", true, "rows", lines.size() - 2L));
    return lines.subList(1, lines.size() - 1).stream()
        .<Object>map(line -> ((Map<?, ?>) line).get("row"))
        .toList();
  }

  private static LongConsumer failAt(long row) {
    return e -> {
      if (e == row) {
        throw VarveException.corrupt("a block is damaged");
      }
    };
  }

  private static Socket ask(TestServer http, String version) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), http.server.port());
    String request =
        "POST /v1/datoms HTTP/%s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(version, http.token, SCAN.length(), SCAN.replace('\'', '"'));
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
        .replace('"', '\'');
  }

  /** Serves a database whose every scan has so many facts, and does something before each. */
  private TestServer scanning(long count, LongConsumer before, ServerConfig config) {
    Iterable<Fact> facts =
        () ->
            LongStream.range(0, count)
                .mapToObj(e -> {
                  before.accept(e);
                  return new Fact(e, new Keyword("claim/count"), e, 1, true);
                })
                .iterator();
    Database db =
        ServerTest.fake(
            Database.class,
            (self, method, _) ->
                switch (method.getName()) {
                  case "t" -> 1L;
                  case "within", "as" -> self;
                  case "isFiltered" -> false;
                  default -> facts;
                });
    Connection connection =
        ServerTest.fake(
            Connection.class,
            (_, method, _) ->
                method.getName().equals("db") ? db : new DatabaseInfo(new UUID(0, 0)));
    return new TestServer(dir, connection, config);
  }
}
