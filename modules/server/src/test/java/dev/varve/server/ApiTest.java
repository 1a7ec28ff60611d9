package dev.varve.server;

import static dev.varve.server.TestServer.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Token;
import dev.varve.server.http.ServerConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The calls, against a real database. Each test has claims of its own. */
class ApiTest {
  private static Connection connection;
  private static TestServer http;

  @BeforeAll
  static void start(@TempDir Path dir) {
    connection = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, connection, ServerConfig.defaults());
    assertThat(http.ok("transact", TestServer.SCHEMA).at("t")).isEqualTo(1L);
    commit(
        "{'claim/number': 'C-0', 'claim/status': 'open', 'claim/id': '00000000-0000-0000-0000-000000000001'}");
  }

  @AfterAll
  static void stop() {
    http.close();
    connection.close();
  }

  @Test
  void readsAClaimNowAndInThePast() {
    Answer opened =
        commit(
            "{'claim/number': 'C-1', 'claim/status': 'status/open', 'claim/notes': [{'note/body': 'Hail'}]}");
    Answer closed =
        commit(
            "['db/cas', ['claim/number', 'C-1'], 'claim/status', 'status/open', 'status/closed']");
    String read =
        "{'entity': ['claim/number', 'C-1'], 'pattern': ['claim/status', {'claim/notes': ['note/body']}], %s}";

    Answer now = http.ok("pull", read.formatted("'sync': true"));
    assertThat(now.at("result"))
        .isEqualTo(
            json("{'claim/status': 'status/closed', 'claim/notes': [{'note/body': 'Hail'}]}"));
    assertThat(now.at("t")).isEqualTo(closed.at("t"));
    assertThat(now.at("db")).isEqualTo(connection.info().id().toString());
    for (Object asOf : List.of(opened.at("t"), "'" + opened.at("instant") + "'")) {
      Answer then =
          http.ok("pull", read.formatted("'minT': " + closed.at("t") + ", 'asOf': " + asOf));
      assertThat(then.at("result", "claim/status")).isEqualTo("status/open");
      assertThat(then.at("t")).isEqualTo(opened.at("t"));
    }
    assertThat(http.ok("pull", read.formatted("'asOf': 1")).text()).contains("\"result\":null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          query   | 0 | 'query': '[:find ?n :where [_ :claim/number ?n]]', 'since': %d
          query   | 0 | 'query': '[:find ?n :in $ $b :where [$b _ :claim/number ?n]]', 'args': [{'since': %d}]
          query   | 0 | 'query': '[:find ?n :in $ $b :where [$b _ :claim/number ?n]]', 'args': [{'asOf': %d}]
          datoms  | 0 | 'index': 'aevt', 'components': ['claim/number'], 'since': %d
          datoms  | 0 | 'index': 'eavt', 'components': [['claim/number', 'C-0'], 'claim/number', 'C-0', %d]
          history | 1 | 'entity': ['claim/number', 'C-0'], 'from': %d
          diff    | 0 | 'entity': ['claim/number', 'C-0'], 'from': %d
          log     | 1 | from=%d
          """)
  void everyNumberInACallIsWaitedFor(String call, int ahead, String fields) {
    long t = connection.db().t() + 1;
    String given = fields.formatted(t + ahead);
    IntFunction<Answer> within =
        ms ->
            call.equals("log")
                ? http.get("/v1/log?" + given + "&timeoutMs=" + ms)
                : http.post(call, "{" + given + ", 'timeoutMs': " + ms + "}");
    assertThat(within.apply(0).outcome()).isEqualTo("503 not-ready");

    CompletableFuture<Answer> waiting = CompletableFuture.supplyAsync(() -> within.apply(60_000));
    assertThatThrownBy(() -> waiting.get(50, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    connection.transact("[]");

    assertThat(waiting.join().status()).isEqualTo(200);
    assertThat(waiting.join().at("t")).isEqualTo(t);
  }

  @Test
  void aWholeNumberMayBeWrittenWithAPoint() {
    String read = "{'entity': ['claim/number', 'C-0'], 'pattern': ['*'], %s}";
    assertThat(
            http.ok("pull", read.formatted("'asOf': 2.0, 'minT': 0.0, 'timeoutMs': 5e3")).at("t"))
        .isEqualTo(2L);
    for (String field : List.of("'asOf': 1.5", "'minT': 1e-999999999", "'minT': 1e999999999")) {
      assertThat(http.post("pull", read.formatted(field)).outcome()).isEqualTo("400 invalid");
    }
  }

  @Test
  void waitsForItsBasis() {
    long next = connection.db().t() + 1;
    CompletableFuture<Answer> waiting =
        CompletableFuture.supplyAsync(
            () ->
                http.ok(
                    "pull",
                    "{'entity': ['claim/number', 'C-2'], 'pattern': ['claim/number'], 'timeoutMs': 60000, 'asOf': "
                        + next
                        + "}"),
            Thread::startVirtualThread);
    commit("{'claim/number': 'C-2'}");
    assertThat(waiting.join().at("result", "claim/number")).isEqualTo("C-2");
  }

  @Test
  void keepsValuesExact() {
    commit(
        """
        {'claim/number': 'C-3', 'claim/count': 9223372036854775807, 'claim/risk': 0.25,
         'claim/reserve': 12345678901234567890.000000010, 'claim/photo': 'AQI=',
         'claim/lost': '2024-03-01T10:30:00.000001+01:00', 'note/body': 'é😀',
         'claim/id': '00000000-0000-0000-0000-0000000000AB'}\
        """);
    String read = "{'entity': ['claim/number', 'C-3'], 'pattern': ['*'], 'longsAsStrings': %s}";
    assertThat(http.ok("pull", read.formatted(false)).text())
        .contains(
            "\"claim/count\":9223372036854775807",
            "\"claim/risk\":0.25",
            "\"claim/reserve\":\"12345678901234567890.000000010\"",
            "\"claim/photo\":\"AQI=\"",
            "\"claim/lost\":\"2024-03-01T09:30:00.000001Z\"",
            "\"claim/id\":\"00000000-0000-0000-0000-0000000000ab\"");
    Answer strings = http.ok("pull", read.formatted(true));
    assertThat(strings.at("result", "note/body")).isEqualTo("é😀");
    assertThat(strings.at("result", "claim/count")).isEqualTo("9223372036854775807");
    assertThat(strings.at("result", "db/id")).isInstanceOf(Long.class);
    String swap =
        "{'data': [['db/cas', ['claim/number', 'C-3'], 'claim/count', 1, 2]], 'longsAsStrings': true}";
    assertThat(http.post("transact", swap).at("error", "actual")).isEqualTo("9223372036854775807");
  }

  @Test
  void longsAsStringsLeavesIdsInRows() {
    Answer saved =
        commit(
            "{'claim/number': 'C-4', 'claim/count': '7', 'claim/notes': [{'db/id': 'n', 'note/body': 'x'}]}");
    assertThat(
            http.ok("history", "{'entity': ['claim/number', 'C-4'], 'longsAsStrings': true}")
                .column("v"))
        .containsExactlyInAnyOrder("C-4", "7", saved.at("tempids", "n"));
  }

  @Test
  void aKeyCommitsOnce() {
    String body = "{'key': 'fnol-5', 'data': [{'db/id': 'c', 'claim/number': '%s'}]}";
    Answer first = http.ok("transact", body.formatted("C-5"));
    assertThat(http.ok("transact", body.formatted("C-5"))).isEqualTo(first);
    assertThat(http.post("transact", body.formatted("C-55")).at("error", "reason"))
        .isEqualTo("key-reused");
  }

  @Test
  void aConflictGivesItsParticulars() {
    Answer answer =
        http.post(
            "transact",
            "{'data': [['db/cas', ['claim/number', 'C-0'], 'claim/status', 'a', 'b']]}");
    assertThat(answer.outcome()).isEqualTo("409 conflict");
    assertThat(
            Stream.of("reason", "path", "expected", "actual").map(name -> answer.at("error", name)))
        .containsExactly("cas", List.of("data", 0L), "a", "open");
  }

  @Test
  void tellsWhoChangedWhat() {
    Answer first = commit("{'claim/number': 'C-6', 'claim/count': 1}");
    Answer second =
        http.ok(
            "transact",
            "{'user': 'desk', 'reason': 'recount', 'data': [{'claim/number': 'C-6', 'claim/count': 2}]}");
    String read = "{'entity': ['claim/number', 'C-6'], 'attribute': 'claim/count', %s}";

    Answer page = http.ok("history", read.formatted("'limit': 2"));
    assertThat(page.column("v")).containsExactly(1L, 1L);
    assertThat(page.column("added")).containsExactly(true, false);
    Answer rest = http.ok("history", read.formatted("'cursor': '" + page.at("next") + "'"));
    assertThat(rest.at("next")).isNull();
    assertThat(
            Stream.of("a", "v", "t", "instant", "author", "user", "reason")
                .map(name -> rest.at("result", 0, name)))
        .containsExactly(
            "claim/count",
            2L,
            second.at("t"),
            second.at("instant"),
            "embedded/tester",
            "desk",
            "recount");
    assertThat(
            http.ok("history", read.formatted("'from': '" + second.at("instant") + "'"))
                .column("v"))
        .containsExactly(1L, 2L);

    commit("{'claim/number': 'C-6', 'claim/count': 3}");
    Answer diff =
        http.ok(
            "diff", "{'entity': ['claim/number', 'C-6'], 'from': '" + first.at("instant") + "'}");
    assertThat(diff.column("v")).containsExactly(1L, 3L);
    assertThat(diff.column("added")).containsExactly(false, true);
  }

  @Test
  void aCursorShowsNothingThatIsLaterThanAsOf() {
    long t = (Long) commit("{'claim/number': 'C-60', 'claim/count': 1}").at("t");
    commit("{'claim/number': 'C-60', 'claim/count': 2}, {'claim/number': 'C-61'}");
    Map.of(
            "history", "'entity': ['claim/number', 'C-60']",
            "query", "'query': '[:find ?n :where [_ :claim/number ?n]]'")
        .forEach((call, fields) -> {
          Object next = http.ok(call, "{%s, 'limit': 1}".formatted(fields)).at("next");
          String rest = "{%s, 'cursor': '%s', 'asOf': %%d}".formatted(fields, next);
          assertThat(http.ok(call, rest.formatted(t + 1)).at("t")).isEqualTo(t + 1);
          Answer earlier = http.post(call, rest.formatted(t));
          assertThat(earlier.outcome()).isEqualTo("400 invalid");
          assertThat(earlier.text()).contains("later than asOf");
        });
  }

  @Test
  void pagesTheLog() {
    commit("");
    Answer page = http.get("/v1/log?from=1&to=3&limit=2");
    assertThat(page.column("t")).containsExactly(1L, 2L);
    assertThat(page.at("next")).isEqualTo(3L);
    assertThat(page.at("result", 1, "facts").toString())
        .contains("a=claim/number, v=C-0, t=2, added=true");
    Instant second = Instant.parse((String) page.at("result", 1, "instant"));
    assertThat(http.get("/v1/log?to=3&from=" + second).column("t")).containsExactly(2L, 3L);
    assertThat(http.get("/v1/log?to=3&from=" + second.plusNanos(1)).column("t"))
        .containsExactly(3L);
    assertThat(http.get("/v1/log?from=3&to=3").text()).doesNotContain("\"next\"");
    assertThat(http.get("/v1/log").column("t")).hasSize((int) connection.db().t());
    assertThat(http.get("/v1/log?from=" + (connection.db().t() + 1)).column("t")).isEmpty();
    assertThat(http.get("/v1/log?from=" + Long.MAX_VALUE).column("t")).isEmpty();
    assertThat(http.get("/v1/log?to=2000-01-01T00:00:00+01:00").at("t")).isEqualTo(0L);
    assertThat(http.get("/v1/log?to=999999&timeoutMs=0").outcome()).isEqualTo("503 not-ready");
    for (String query :
        List.of(
            "from=x",
            "from=-1",
            "from=1716163200000000000",
            "form=1",
            "from=",
            "to=",
            "to",
            "db=",
            "to=1&to=2",
            "to=99999999999999999999")) {
      assertThat(http.get("/v1/log?" + query).outcome()).as(query).isEqualTo("400 invalid");
    }
  }

  @Test
  void speaksEdnWhenAsked() {
    String[] edn = {
      "Content-Type", "application/edn", "Accept", "application/json;q=0.5, application/edn"
    };
    http.ok(
        "transact",
        "{:data [{:claim/number 'C-7' :claim/reserve 1.50M :claim/lost #inst '2020'}]}",
        edn);
    assertThat(
            http.ok("pull", "{:entity [:claim/number 'C-7'] :pattern [:claim/reserve]}", edn)
                .text())
        .endsWith(":result {:claim/reserve 1.50M}}\n");
    assertThat(http.post("pull", "{:entity", edn).text()).startsWith("{:error {:code \"invalid\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          transact | ``                                              | 400 invalid | is empty
          transact | []                                              | 400 invalid | must be one object
          transact | {'data': []} {}                                 | 400 invalid | holds 2 values
          transact | {'data': [}                                     | 400 invalid | line 1, column 11
          transact | {'data': [], 'data': []}                        | 400 invalid | "data" twice
          transact | {'data': [], 'kye': 'k'}                        | 400 invalid | unknown field "kye"
          transact | {'data': [], 'author': 'me'}                    | 400 invalid | unknown field "author"
          transact | {'data': [], 'key': 7}                          | 400 invalid | key must be a string
          transact | {'data': [], 'longsAsStrings': 1}               | 400 invalid | longsAsStrings must be
          transact | {'data': [], 'db': '00000000-0000-0000-0000-000000000000'} | 400 invalid | the request is for database 00000000-
          transact | {'key': 'k'}                                    | 400 invalid | data is missing
          transact | {'data': {}}                                    | 400 invalid | data must be a list
          transact | {'data': [null]}                                | 400 invalid | data[0]
          transact | {'data': [['db/frob', 1]]}                      | 400 invalid | db/frob
          transact | {'data': [{'claim/nope': 1}]}                   | 400 invalid | claim/nope
          transact | {'data': [{'claim/count': 1.5}]}                | 400 invalid | claim/count
          transact | {'data': [{'claim/count': 9223372036854775808}]} | 400 invalid | claim/count
          transact | {'data': [{'claim/count': 1e99999999999}]}      | 400 invalid | out of range
          transact | {'data': [{'claim/count': NaN}]}                | 400 invalid | NaN
          transact | {'data': [{'claim/reserve': 1e999999}]}         | 413 too-large | digits
          transact | {'data': [{'note/body': 5}]}                    | 400 invalid | note/body
          transact | {'data': [{'note/body': '\\ud800'}]}            | 400 invalid | surrogate
          transact | {'data': [{'claim/lost': '2024-03-01'}]}        | 400 invalid | offset
          transact | {'data': [['db/add', ['claim/number', 'no'], 'claim/count', 1]]} | 409 conflict | no
          transact | {'data': [{'claim/id': '00000000-0000-0000-0000-000000000001'}]} | 409 conflict | claim/id
          pull     | {'entity': 1}                                   | 400 invalid | pattern is missing
          pull     | {'entity': true, 'pattern': ['*']}              | 400 invalid | true
          pull     | {'entity': [null, null], 'pattern': ['*']}      | 400 invalid | null
          pull     | {'entity': 1, 'pattern': [null]}                | 400 invalid | null
          pull     | {'entity': 1, 'pattern': ['claim/nope']}        | 400 invalid | claim/nope
          pull     | {'entity': 1, 'pattern': ['*'], 'asof': 1}      | 400 invalid | unknown field "asof"
          pull     | {'entity': 1, 'pattern': ['*'], 'asOf': -1}     | 400 invalid | asOf must be
          pull     | {'entity': 1, 'pattern': ['*'], 'asOf': 1.5}    | 400 invalid | asOf must be
          pull     | {'entity': 1, 'pattern': ['*'], 'asOf': '2024-03-01T09:00'} | 400 invalid | offset
          pull     | {'entity': 1, 'pattern': ['*'], 'sync': 'yes'}  | 400 invalid | sync must be
          pull     | {'entity': 1, 'pattern': ['*'], 'db': 'x'}      | 400 invalid | db:
          pull     | {'entity': 1, 'pattern': ['*'], 'minT': 999999, 'timeoutMs': 20} | 503 not-ready | 999999
          pull     | {'entity': 1, 'pattern': ['*'], 'asOf': '9000-01-01T00:00:00Z', 'timeoutMs': 0} | 503 not-ready | settled
          pull?asOf=1 | {'entity': 1, 'pattern': ['*']}              | 400 invalid | not in the URL
          history  | {'entity': 1, 'from': 1716163200000000000}      | 400 invalid | from must be
          datoms   | {'index': 'eavt', 'since': 1716163200000000000} | 400 invalid | since must be
          datoms   | {'index': 'eavt', 'components': [1, 'db/ident', 'db/ident', 1716163200000000000]} | 400 invalid | no transaction
          datoms   | {'index': 'eavt', 'components': [1, 'db/ident', 'db/ident', -1]} | 400 invalid | no transaction
          history  | {'entity': 1, 'limit': 0}                       | 400 invalid | limit must be
          history  | {'entity': 1, 'cursor': 'x'}                    | 400 invalid | cursor
          diff     | {'entity': 1, 'from': 2, 'to': 1}               | 400 invalid | later than
          diff     | {'entity': 1, 'to': 1}                          | 400 invalid | from is missing
          log      | {}                                              | 405 invalid | takes GET
          nope     | {}                                              | 404 invalid | /v1/transact
          """)
  void badInputIsNamedAndUsesNoNumber(String call, String body, String outcome, String message) {
    long before = connection.db().t();
    Answer answer = http.post(call, body);
    assertThat(answer.outcome()).as(answer.text()).isEqualTo(outcome);
    assertThat((String) answer.at("error", "message")).contains(message);
    assertThat(commit("").at("t")).isEqualTo(before + 1);
  }

  @Test
  void refusesWhatIsPastALimit() {
    for (String data :
        List.of(
            "[".repeat(100_000),
            "9".repeat(100_000),
            "[" + "0,".repeat(3_000_000),
            "'" + "x".repeat(17 << 20))) {
      assertThat(http.post("transact", "{'data': " + data).outcome()).isEqualTo("413 too-large");
    }
  }

  @Test
  void readsTextAsItIsSaved() {
    String body =
        "\uFEFF{\"entity\": [\"claim/number\", \"é\"],\r\n\"pattern\": [\"claim/number\"]}";
    commit("{'claim/number': 'é'}");
    for (var charset :
        List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      assertThat(http.send("POST", "/v1/pull", body.getBytes(charset)).at("result", "claim/number"))
          .isEqualTo("é");
    }
    assertThat(
            http.send("POST", "/v1/pull", body.substring(1).getBytes(StandardCharsets.ISO_8859_1))
                .text())
        .contains("not valid UTF-8 at byte 29");
  }

  @Test
  void tokensHaveRolesAndCanBeRevoked() throws Exception {
    String[] reader = {"Authorization", "bearer " + http.addToken("auditor", Access.READ)};
    assertThat(http.get("/v1/log?to=1", reader).outcome()).isEqualTo("200");
    assertThat(http.post("transact", "{'data': []}", reader).outcome()).isEqualTo("403 forbidden");

    http.revoke(Token.parse(http.access.tokens().getLast()));
    assertThat(http.get("/v1/log?to=1", reader).outcome()).isEqualTo("401 unauthorized");
    assertThat(http.get("/v1/log?to=1", "Authorization", "Basic x").outcome())
        .isEqualTo("401 unauthorized");
    assertThat(http.get("/health", reader).at("status")).isEqualTo("ok");
    assertThat(http.get("/metrics", reader).text()).contains("varve_http_read_seconds_count");
  }

  private static Answer commit(String operation) {
    return http.ok("transact", "{'data': [" + operation + "]}");
  }
}
