package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.format.Format;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.readlog.ReadFiles;
import dev.varve.server.readlog.ReadsCall;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReadLogTest {
  @TempDir private Path dir;
  private Connection connection;
  private TestServer http;
  private String[] admin;

  @BeforeEach
  void start() {
    connection = Embedded.open(dir.resolve("db"));
    serve();
    http.ok("transact", TestServer.SCHEMA);
  }

  @AfterEach
  void stop() {
    http.close();
    connection.close();
  }

  @Test
  void everyReadIsLoggedWithItsReaderAndOutcome() {
    String[] auditor = {"Authorization", "Bearer " + http.addToken("auditor", Access.READ)};
    pull("C-1", auditor);
    pull("C-10");
    http.post("history", "{'entity': ['no/such', 'C-1']}", auditor);
    assertThat(http.post("reads", "{}", auditor).outcome()).isEqualTo("403 forbidden");

    Answer found = http.ok("reads", "{'mentions': ['C-1']}", admin);
    assertThat(found.column("call")).containsExactly("/v1/history", "/v1/pull");
    assertThat(found.column("client")).containsOnly("auditor");
    assertThat(found.column("error")).containsExactly("invalid", null);
    assertThat(found.at("result", 1, "t")).isEqualTo(1L);
    assertThat(found.at("result", 1, "request", "entity", 1)).isEqualTo("C-1");
    assertThat(http.ok("reads", "{'client': 'chief'}", admin).column("call"))
        .containsExactly("/v1/reads");
  }

  @Test
  void aRowHasTheDurationAndAWellFormedTraceparent() {
    String trace = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
    pull("C-1", "traceparent", "nonsense");
    String waits = "{'entity': 1, 'pattern': '[*]', 'minT': 99, 'timeoutMs': 200}";
    http.post("pull", waits, "Traceparent", trace);

    Answer found = http.ok("reads", "{'client': 'tester'}", admin);
    assertThat(found.column("traceparent")).containsExactly(trace, null);
    assertThat((Long) found.at("result", 0, "durationMicros")).isBetween(150_000L, 60_000_000L);
  }

  @Test
  void aRowComesInTheFormatThatWasAskedFor() {
    pull("C-1");
    byte[] all = "{}".getBytes(StandardCharsets.UTF_8);
    Map.of(
            "application/edn",
            "{:at #inst \"",
            "application/vnd.varve.typed+json",
            "{\"at\":{\"#instant\":")
        .forEach((type, start) ->
            assertThat(
                    http.send("POST", ReadsCall.PATH, all, admin[0], admin[1], "Accept", type)
                        .text())
                .contains(start));
  }

  @Test
  void pagesMissNothingAcrossARestartAndATornLine() throws IOException {
    for (int i = 0; i < 12; i++) {
      pull("C-" + i);
      if (i == 6) {
        http.close();
        Files.writeString(files().getLast(), "{\"at\":\"20", StandardOpenOption.APPEND);
        serve();
      }
    }
    List<Object> seen = new ArrayList<>();
    for (Object before = "9999-01-01T00:00:00Z"; before != null; ) {
      Answer page =
          http.ok("reads", "{'client': 'tester', 'limit': 5, 'before': '" + before + "'}", admin);
      seen.addAll(page.column("request"));
      before = page.at("next");
    }
    assertThat(seen).hasSize(12).doesNotHaveDuplicates();
  }

  @Test
  void aDamagedLineIsReportedAndHidesNoOther() throws IOException {
    List.of("C-1", "C-2", "C-3").forEach(this::pull);
    http.close();
    Path file = files().getLast();
    String sound = Files.readString(file);
    serve();
    for (String damage : List.of("\0".repeat(40), "C-2\n", "C-9")) {
      Files.writeString(file, sound.replace("C-2", damage));
      Answer found = http.ok("reads", "{'client': 'tester'}", admin);
      assertThat(found.column("call")).hasSize(2);
      assertThat(found.at("missing", 0, "problem")).isEqualTo(file + " has a damaged line");
    }
  }

  @Test
  void aLogThatAnEarlierReleaseDidNotCloseSaysOnceThatReadsMayBeMissing() throws IOException {
    Path mark = dir.resolve("reads/.open");
    assertThat(mark).as("a kill loses no row").doesNotExist();
    http.close();
    Files.createFile(mark);
    serve();
    http.close();
    serve();
    assertThat(http.ok("reads", "{'client': 'tester'}", admin).column("crashed"))
        .containsExactly(true);
  }

  @Test
  void otherPeersAreMergedInOrNamedAsMissing() {
    String old = "2020-01-01T00:00:00.000Z";
    http.others =
        Map.of(
            "peer-2",
            CompletableFuture.completedFuture(
                Map.of("result", List.of(Map.of("at", old, "peer", "peer-2")), "next", old)),
            "peer-3",
            CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "silent")));
    pull("C-1");
    Answer found = http.ok("reads", "{}", admin);
    assertThat(found.column("peer")).containsExactly("peer-1", "peer-2");
    assertThat(found.at("next")).isEqualTo(old);
    assertThat(found.at("missing", 0, "peer")).isEqualTo("peer-3");
  }

  @Test
  void theOldestFilesGoWhenItIsFull() throws IOException {
    for (int i = 0; i < 30; i++) {
      http.post("pull", "{'entity': '" + "x".repeat(140_000) + "', 'pattern': ['*']}");
      http.ok("reads", "{'limit': 1, 'client': 'chief'}", admin);
    }
    assertThat(files().stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(800_000L, 1_400_000L);
  }

  @Test
  @Timeout(120)
  void nothingIsShownWhileItCannotBeWritten() throws Exception {
    http.ok("transact", "{'data': [{'claim/number': 'C-1', 'claim/count': 7}]}");
    Path away = Files.move(dir.resolve("reads"), dir.resolve("away"));
    String many = "{'query': '[:find ?n :where [(range 50000) [?n ...]]]', '%s': true}";
    assertThat(
            List.of(
                http.post("pull", "{'entity': ['claim/number', 'C-1'], 'pattern': ['*']}"),
                http.post("query", many.formatted("stream")),
                http.post("query", many.formatted("csv")),
                http.post("export", "{'entity': ['claim/number', 'C-1']}"),
                http.post(
                    "transact",
                    "{'data': [['db/cas', ['claim/number', 'C-1'], 'claim/count', 0, 0]]}"),
                http.post("reads", "{}", admin)))
        .extracting(Answer::outcome)
        .containsOnly("503 unavailable");
    http.ok("transact", "{'data': [{'claim/number': 'C-2'}]}");
    assertThat(http.get("/health").text()).contains("reads are not being logged");
    Files.move(away, dir.resolve("reads"));
    while (http.get("/health").status() != 200) {
      Thread.sleep(10);
    }
    pull("C-2");
    assertThat(http.ok("reads", "{'client': 'tester'}", admin).column("call"))
        .containsExactly("/v1/pull");
  }

  @Test
  @Timeout(120)
  void readsAreUnavailableWhileItsDiskHangs() throws Exception {
    pull("C-1");
    // Nothing can be written to a pipe until somebody reads it.
    Path file = files().getFirst();
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    String read = "{'entity': ['claim/number', 'C-1'], 'pattern': ['*'], 'timeoutMs': %d}";
    try {
      assertThat(http.post("pull", read.formatted(500)).outcome()).isEqualTo("503 unavailable");
      assertThat(http.post("pull", read.formatted(3_600_000)).outcome())
          .isEqualTo("503 unavailable");
      assertThat(http.get("/health").text()).contains("its disk does not answer");
      assertThat(http.post("reads", "{}", admin).outcome()).isEqualTo("503 unavailable");
    } finally {
      try (InputStream pipe = Files.newInputStream(Files.move(file, dir.resolve("pipe")))) {
        pipe.read(new byte[1 << 16]);
      }
    }
    while (http.get("/health").status() != 200) {
      Thread.sleep(10);
    }
    pull("C-1");
  }

  @Test
  void aRequestThatWouldMakeAHugeRowIsCutShortAndFoundByEverySearch() {
    http.post("pull", "{'entity': 1e-999999999, 'pattern': ['*']}");
    assertThat(http.ok("reads", "{'client': 'tester'}", admin).at("result", 0, "request", "entity"))
        .isEqualTo("1E-999999999");
    http.post("pull", "{'entity': [" + "1e-1000,".repeat(10_000) + "'C-1'], 'pattern': ['*']}");
    Answer found = http.ok("reads", "{'client': 'tester', 'mentions': ['C-1']}", admin);
    assertThat(found.column("cut")).containsExactly(true);
    assertThat(found.text()).hasSizeLessThan(10_000);
  }

  @Test
  void theNamesInARequestAreNotKept() {
    String name = "x".repeat(40_000);
    byte[] body = ("{\"" + name + "\": 1}").getBytes(StandardCharsets.UTF_8);
    Supplier<Object> key =
        () -> ((Map<?, ?>) Format.JSON.read(body).getFirst()).keySet().iterator().next();
    assertThat(key.get()).isEqualTo(name).isNotSameAs(key.get());
  }

  @Test
  void noSpellingOfAQueryHidesWhatItMentions() {
    for (String spelling : List.of("\n4242", "4242N", "42.42e2M", "\"\\u0043-7\"", "\"x\\tC-7\"")) {
      String query = "[:find ?c :where [?c :claim/number " + spelling + "]]";
      String client = "reader" + http.access.tokens().size();
      String[] reader = {"Authorization", "Bearer " + http.addToken(client, Access.READ)};
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      Format.JSON.write(Map.of("query", query), body);
      http.send("POST", "/v1/query", body.toByteArray(), reader);
      Answer found =
          http.ok("reads", "{'client': '" + client + "', 'mentions': ['C-7', 4242]}", admin);
      assertThat(found.column("client")).as(spelling).containsExactly(client);
    }
  }

  @Test
  void aValueIsFoundInAnySpelling() {
    String uuid = "ABCDEF01-0000-4000-8000-00000000000A";
    List.of("2024-03-01T10:00:00+01:00", uuid, "280.500").forEach(this::pull);
    String mentions =
        "['2024-03-01T09:00:00.000Z', '%s', '280.50']".formatted(uuid.replace('A', 'a'));
    assertThat(http.ok("reads", "{'mentions': " + mentions + "}", admin).column("call")).hasSize(3);
  }

  @Test
  void aLiteralInAQueryIsFoundInAnySpelling() {
    Map.of(
            "280.500", "280.5",
            "#inst \\\"2024-03-01T10:00:00+01:00\\\"", "2024-03-01T09:00:00Z",
            "#uuid \\\"ABCDAF01-0000-4000-8000-00000000000A\\\"",
                "abcdaf01-0000-4000-8000-00000000000a")
        .forEach((literal, sought) -> {
          http.post("query", "{'query': '[:find ?c :where [?c :claim/number " + literal + "]]'}");
          String search = "{'client': 'tester', 'mentions': ['" + sought + "']}";
          assertThat(http.ok("reads", search, admin).column("call")).as(literal).hasSize(1);
        });
  }

  @Test
  void everyReadThatWasAnsweredHasARow() throws IOException {
    Path away = Files.move(dir.resolve("reads"), dir.resolve("away"));
    Answer read = http.post("pull", "{'entity': 1, 'pattern': ['*']}");
    http.close();
    Files.move(away, dir.resolve("reads"));
    serve();
    assertThat(http.ok("reads", "{}", admin).column("call").contains("/v1/pull"))
        .isEqualTo(read.status() == 200);
  }

  @Test
  void aSearchFindsTheReadsThatOnlyFoundAClaim() {
    String claims =
        "{'data': [{'db/id': 'c', 'claim/number': 'C-1', 'claim/count': 1, 'claim/notes': [{'note/body': 'Secret'}]},"
            + " {'claim/number': 'C-2', 'claim/count': 2}]}";
    Object id = http.ok("transact", claims).at("tempids", "c");
    int readers = 0;
    for (String find :
        List.of(
            "?c",
            "?n",
            "[?n ...]",
            "?n .",
            "(pull ?c [:claim/number])",
            "(pull ?c [*])",
            "(distinct ?n)")) {
      for (String more :
          List.of("", ", 'longsAsStrings': true", ", 'stream': true", ", 'csv': true")) {
        for (int count : List.of(1, 2)) {
          String client = "reader" + readers++;
          String query =
              "[:find %s :where [?c :claim/count %d] [?c :claim/number ?n]]".formatted(find, count);
          String token = "Bearer " + http.addToken(client, Access.READ);
          http.ok("query", "{'query': '" + query + "'" + more + "}", "Authorization", token);

          String search = "{'client': '%s', 'mentions': ['C-1', %s]}".formatted(client, id);
          assertThat(http.ok("reads", search, admin).column("foundMore"))
              .as(query + more)
              .isEqualTo(Collections.nCopies(2 - count, null));
        }
      }
    }
    http.get("/v1/log?from=2");
    for (String more : List.of("", ", 'stream': true")) {
      http.ok("query", "{'query': '[:find ?n :where [(range 20000) [?n ...]]]'" + more + "}");
    }
    assertThat(
            http.ok("reads", "{'client': 'tester', 'mentions': ['C-1']}", admin)
                .column("foundMore"))
        .containsExactly(true, true, null);
  }

  /** Release 0.6.0 reads no hashes but its own, and looks for just this text before the request. */
  @Test
  void aReleaseThatCannotReadALinesHashesTakesItToMentionEverything() throws IOException {
    http.ok("transact", "{'data': [{'claim/number': 'C-1'}]}");
    http.ok("query", "{'query': '[:find ?n :where [_ :claim/number ?n]]'}");

    assertThat(Files.readAllLines(files().getLast()).getLast())
        .containsSubsequence(",\"foundMore\":true", ",\"request\":");
    assertThat(http.ok("reads", "{'mentions': ['C-2']}", admin).column("call")).isEmpty();
  }

  @Test
  void aSearchFindsAClaimWhereverAReplyShowedIt() {
    http.ok(
        "transact",
        "{'data': [{'db/ident': 'pay/for', 'db/valueType': 'tuple', 'db/tupleTypes': ['ref', 'long'], 'db/cardinality': 'one'}]}");
    Answer made =
        http.ok(
            "transact",
            "{'data': [{'db/id': 'c', 'claim/number': 'C-1'}, {'db/id': 'p', 'note/body': 'C-1', 'pay/for': ['c', 1]}]}");
    String payment = "{'entity': " + made.at("tempids", "p");
    List<List<String>> reads =
        List.of(
            List.of("export", payment + "}"),
            List.of("pull", payment + ", 'pattern': ['note/body']}"),
            List.of("pull", payment + ", 'pattern': ['pay/for']}"),
            List.of("datoms", "{'index': 'aevt', 'components': ['pay/for']}"),
            List.of("query", "{'query': '[:find ?n :keys note/body :where [_ :claim/number ?n]]'}"),
            List.of(
                "query",
                "{'query': '[:find ?x :where [?c :claim/number] [?c _ ?v] [(Long/parseLong ?v) ?x]]'}"));
    List<List<String>> missed = new ArrayList<>();
    for (List<String> read : reads) {
      String client = "reader" + reads.indexOf(read);
      String token = "Bearer " + http.addToken(client, Access.READ);
      Object id = made.at("tempids", "c");
      assertThat(http.post(read.getFirst(), read.getLast(), "Authorization", token).text())
          .containsAnyOf("C-1", id.toString(), "varve-export/");
      String search = "{'client': '%s', 'mentions': ['C-1', %s]}".formatted(client, id);
      if (http.ok("reads", search, admin).column("call").isEmpty()) {
        missed.add(read);
      }
    }
    assertThat(missed).isEmpty();
  }

  @Test
  void aRowIsInItsFileBeforeItsReadIsAnswered() throws IOException {
    for (int i = 0; i < 20; i++) {
      String query = "[:find ?c :where [?c :claim/count %d]]".formatted(i);
      http.ok("query", "{'query': '%s', 'stream': %b}".formatted(query, i % 2 == 0));
      assertThat(Files.readString(files().getLast())).contains(query);
      pull("C-" + i);
      assertThat(Files.readString(files().getLast())).contains("C-" + i);
    }
  }

  @Test
  void noRequestBreaksASearch() {
    for (String odd : List.of("{:a 1 'a' 2}", "[".repeat(197) + "]".repeat(197))) {
      http.post(
          "pull", "{:pattern [*] :entity ['C-1' " + odd + "]}", "Content-Type", "application/edn");
    }
    assertThat(http.ok("reads", "{'mentions': ['C-1']}", admin).column("client"))
        .containsExactly("tester", "tester");
    assertThat(http.ok("reads", "{'mentions': ['C-2']}", admin).column("cut")).isEmpty();
  }

  @Test
  void aPageIsBoundedInBytes() {
    for (int i = 0; i < 12; i++) {
      http.post("pull", "{'pattern': ['*'], 'entity': [" + "1,".repeat(10_000) + i + "]}");
    }
    Answer first = http.ok("reads", "{'client': 'tester'}", admin);
    Answer second =
        http.ok("reads", "{'client': 'tester', 'before': '" + first.at("next") + "'}", admin);
    assertThat(first.column("at")).hasSize(6);
    assertThat(second.column("at")).hasSize(6).doesNotContainAnyElementsOf(first.column("at"));
  }

  @Test
  void oneClientCannotCrowdOutAnother() {
    pull("C-1", "Authorization", "Bearer " + http.addToken("auditor", Access.READ));
    for (int i = 0; i < 15; i++) {
      http.post("pull", "{'entity': '" + "x".repeat(140_000) + "', 'pattern': ['*']}");
      assertThat(http.ok("reads", "{'client': 'auditor'}", admin).column("call")).hasSize(1);
    }
  }

  @Test
  void aConflictThatShowsAValueIsLogged() {
    http.ok("transact", "{'data': [{'claim/number': 'C-1', 'claim/count': 7}]}");
    String swap = "{'data': [['db/cas', ['claim/number', 'C-1'], 'claim/count', 0, 0]]}";
    assertThat(http.post("transact", swap).at("error", "actual")).isEqualTo(7L);
    assertThat(http.ok("reads", "{'mentions': ['C-1']}", admin).column("error"))
        .containsExactly("conflict");
  }

  @Test
  void aRefusedWriteLeavesNoneOfItsValues() {
    http.ok("transact", "{'key': 'saved', 'data': [{'claim/number': 'C-1', 'claim/count': 7}]}");
    String data = "{'db/doc': 'Secret'}, ['db/cas', ['claim/number', 'C-1'], 'claim/count', 0, 0]";
    for (String key : List.of("'Secret'", "'Secret', 'attempt': -1", "'saved'")) {
      String request = "{'key': %s, 'user': 'Secret', 'data': [%s]}".formatted(key, data);
      assertThat(http.post("transact", request).at("error", "actual")).isNotNull();
    }
    assertThat(http.ok("reads", "{}", admin).column("request").toString())
        .contains("claim/count")
        .doesNotContain("Secret");
  }

  @Test
  void readsThatAnEarlierReleaseLostAreCountedOnceAcrossRestarts() throws IOException {
    http.close();
    Files.createFile(dir.resolve("reads/.lost-4"));
    for (int life = 0; life < 2; life++) {
      serve();
      http.close();
    }
    serve();
    assertThat(http.ok("reads", "{}", admin).column("lost")).containsExactly(4L);
  }

  @Test
  void manyClientsEachKeepTheirNewestLines() throws IOException {
    ReadFiles many = new ReadFiles(Files.createDirectory(dir.resolve("many")), 64 << 10);
    byte[] line = ("x".repeat(99) + "\n").getBytes(StandardCharsets.UTF_8);
    for (int round = 0; round < 100; round++) {
      for (int client = 0; client < 16; client++) {
        many.append("c" + client, line, round);
      }
      assertThat(many.series())
          .extracting(
              parts -> parts.stream().mapToLong(part -> part.path().toFile().length()).sum())
          .hasSize(16)
          .filteredOn(bytes -> bytes < 2000)
          .hasSize(round < 19 ? 16 : 0);
    }
  }

  private void serve() {
    http = new TestServer(dir, connection, ServerConfig.defaults());
    admin = new String[] {"Authorization", "Bearer " + http.addToken("chief", Access.ADMIN)};
  }

  private void pull(String claim, String... headers) {
    http.ok("pull", "{'entity': ['claim/number', '" + claim + "'], 'pattern': ['*']}", headers);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("reads"))) {
      return files.filter(file -> file.toString().endsWith(".jsonl")).sorted().toList();
    }
  }
}
