package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ValueType;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * In a small heap, crowds make every HTTP call that gives values, on large values of every type.
 */
class SmallHeapTest {
  private static final int LARGEST = 3_000_000;
  private static final int CROWD = 60;
  private static final String WAIT = "'timeoutMs': 120000";

  /**
   * The entity with this type's values, saved by transaction t, whose text has at least so many
   * bytes.
   */
  private record Doc(ValueType type, long t, int leastBytes) {
    List<String> calls() {
      String entity = "'entity': ['doc/id', " + t + "]";
      String query = "query 'query': '[:find ?v :where [_ :doc/" + type.label() + " ?v]]'";
      return List.of(
          "pull 'pattern': ['*'], " + entity,
          query,
          query + ", 'stream': true",
          query + ", 'csv': true",
          "datoms 'index': 'avet', 'components': ['doc/" + type.label() + "']",
          "history " + entity,
          "diff 'from': 1, " + entity,
          "export 'transactions': [" + t + "]",
          "log?timeoutMs=120000&from=" + t + "&to=" + t);
    }
  }

  @Test
  void eachCallIsAnsweredOrRefusedForNowAndTheProcessLives(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx512m",
                "-XX:MaxDirectMemorySize=128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      boolean ended = process.waitFor(10, TimeUnit.MINUTES);
      assertThat(ended && process.exitValue() == 0).as(Files.readString(output)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  public static void main(String[] args) throws InterruptedException {
    Path folder = Path.of(args[0]);
    try (Connection connection = Embedded.open(folder.resolve("db"));
        TestServer http = new TestServer(folder, connection, ServerConfig.defaults());
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<Doc> docs = load(http);
      for (int kind = 0; kind < docs.getFirst().calls().size(); kind++) {
        List<CompletableFuture<Boolean>> crowd = new ArrayList<>();
        for (int i = 0; i < CROWD; i++) {
          crowd.add(isAnswered(client, http, docs.get(i % docs.size()), kind));
        }
        List<Boolean> answered = crowd.stream().map(CompletableFuture::join).toList();
        for (int i = 0; i < docs.size(); i++) {
          Instant end = Instant.now().plus(Duration.ofMinutes(2));
          while (!answered.get(i) && !isAnswered(client, http, docs.get(i), kind).join()) {
            assertThat(Instant.now()).as(docs.get(i).calls().get(kind)).isBefore(end);
            Thread.sleep(100);
          }
        }
      }
    }
  }

  /** Counts the reply without keeping it. A stream that is refused half-way breaks off. */
  private static CompletableFuture<Boolean> isAnswered(
      HttpClient client, TestServer http, Doc doc, int kind) {
    String[] call = doc.calls().get(kind).split(" ", 2);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + http.server.port() + "/v1/" + call[0]))
            .header("Authorization", "Bearer " + http.token);
    if (call.length > 1) {
      request.POST(
          HttpRequest.BodyPublishers.ofString(
              ("{" + WAIT + ", " + call[1] + "}").replace('\'', '"')));
    }
    AtomicLong bytes = new AtomicLong();
    return client
        .sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                part -> part.ifPresent(some -> bytes.addAndGet(some.length))))
        .handle((reply, broken) -> {
          if (broken != null || reply.statusCode() == 503 || reply.statusCode() == 504) {
            return false;
          }
          assertThat(reply.statusCode()).as("%s of %s", call[0], doc).isEqualTo(200);
          assertThat(bytes).as("%s of %s", call[0], doc).hasValueGreaterThan(doc.leastBytes());
          return true;
        });
  }

  private static List<Doc> load(TestServer http) throws InterruptedException {
    StringBuilder schema =
        new StringBuilder(
            "{'db/ident': 'doc/id', 'db/valueType': 'long', 'db/cardinality': 'one', 'db/unique': 'identity'}");
    for (ValueType type : ValueType.values()) {
      schema.append(
          ", {'db/ident': 'doc/%s', 'db/valueType': '%s', 'db/cardinality': 'many'%s}"
              .formatted(
                  type.label(),
                  type.label(),
                  type == ValueType.TUPLE ? ", 'db/tupleType': 'string'" : ""));
    }
    save(http, schema.toString());
    List<Doc> docs = new ArrayList<>();
    Random random = new Random(1);
    for (ValueType type : ValueType.values()) {
      int count =
          switch (type) {
            case STRING, BYTES, URI, TUPLE -> 1;
            case BOOLEAN -> 2;
            case KEYWORD, SYMBOL, BIGDEC, BIGINT -> 500;
            case REF, LONG, INSTANT, DATE, UUID, DOUBLE, FLOAT -> 2_000;
          };
      String values =
          IntStream.range(0, count)
              .mapToObj(i -> value(type, i, random))
              .collect(Collectors.joining(","));
      Doc doc = new Doc(type, docs.size() + 2, values.length() / 4);
      save(http, "{'doc/id': %d, 'doc/%s': [%s]}".formatted(doc.t(), type.label(), values));
      docs.add(doc);
    }
    return docs;
  }

  private static void save(TestServer http, String data) throws InterruptedException {
    String body = "{%s, 'key': '%s', 'data': [%s]}".formatted(WAIT, UUID.randomUUID(), data);
    while (http.post("transact", body).status() > 500) {
      Thread.sleep(100);
    }
    http.ok("transact", body);
  }

  private static String value(ValueType type, int i, Random random) {
    return switch (type) {
      case STRING, BYTES -> "'" + text(LARGEST, random) + "'";
      case URI -> "'data:," + text(LARGEST, random) + "'";
      case TUPLE -> "['" + text(LARGEST / 2, random) + "', '" + text(LARGEST / 2, random) + "']";
      case KEYWORD, SYMBOL -> "'k" + text(4_000, random) + "'";
      case BIGDEC, BIGINT -> "'" + (i + 1) + "7".repeat(1000) + "'";
      case REF -> "{'doc/id': " + (-1 - i) + "}";
      case LONG, DOUBLE, FLOAT -> Integer.toString(i);
      case INSTANT -> "'" + Instant.ofEpochSecond(i) + "'";
      case DATE -> "'" + LocalDate.ofEpochDay(i) + "'";
      case UUID -> "'" + new UUID(i, i) + "'";
      case BOOLEAN -> Boolean.toString(i == 0);
    };
  }

  /** Its letters suit a name, a URI and Base64 alike. */
  private static String text(int length, Random random) {
    byte[] bytes = new byte[length / 4 * 3];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).replace('+', 'x').replace('/', 'y');
  }
}
