package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.db.Db;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.http.ServerConfig;
import dev.varve.tx.TxFunction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients of every role send series of swaps, changes of the schema and slow functions over HTTP.
 * They give up early, send again until they have a verdict, and repeat everything after the cause
 * of each refusal has gone. What is asserted holds however the threads run.
 */
public class RandomWritesTest {
  /** Takes long to refuse unless the claim has some count. */
  public static final class SlowCheck implements TxFunction {
    @Override
    public String name() {
      return "test/slowCheck";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      long claim = before.resolve(List.of("claim/number", "C"));
      Object count = before.facts(claim, before.attribute("claim/count").id()).getFirst().v();
      LockSupport.parkNanos(60_000_000);
      if (!count.equals(arguments.getFirst())) {
        throw new IllegalStateException("not now");
      }
      return List.of();
    }
  }

  private record Write(String key, String after, String operation, String token) {}

  private record Verdict(Write write, Answer answer) {}

  private final Queue<Verdict> verdicts = new ConcurrentLinkedQueue<>();
  private TestServer http;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void noRefusedCopyCommitsNoSavedKeyIsRefusedAndEveryCallerIsAnswered(
      long seed, @TempDir Path dir) {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer server = new TestServer(dir, varve, ServerConfig.defaults())) {
      http = server;
      http.ok("transact", TestServer.SCHEMA.replace("{\"data\"", "{'timeoutMs': 60000, 'data'"));
      Random random = new Random(seed);
      String admin = http.addToken("admin", Access.ADMIN);
      String reader = http.addToken("reader", Access.READ);
      List<String> tokens = List.of(http.token, http.token, http.token, admin, admin, reader);
      List<List<Write>> allSeries =
          IntStream.range(0, 12).mapToObj(i -> series("c" + i, tokens, random)).toList();
      for (int round = 0; round < 3; round++) {
        http.ok(
            "transact",
            "{'timeoutMs': 60000, 'data': [{'claim/number': 'C', 'claim/count': %d}]}"
                .formatted(round % 2));
        allSeries.stream()
            .map(series ->
                CompletableFuture.runAsync(() -> settle(series), Thread::startVirtualThread))
            .toList()
            .forEach(CompletableFuture::join);
      }
      check(reader);
    }
  }

  private static List<Write> series(String name, List<String> tokens, Random random) {
    List<Write> series = new ArrayList<>();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      int count = random.nextInt(2);
      String operation =
          switch (random.nextInt(4)) {
            case 0 ->
                "['db/cas', ['claim/number', 'C'], 'claim/count', %d, %d]"
                    .formatted(count, 1 - count);
            case 1 -> "['db/add', ':note/body', 'db/index', %s]".formatted(count == 1);
            case 2 -> "['test/slowCheck', %d]".formatted(count);
            default -> "{'note/body': 'paid'}";
          };
      String after = series.isEmpty() ? null : series.getLast().key;
      series.add(
          new Write(
              name + "-" + series.size(),
              after,
              operation,
              tokens.get(random.nextInt(tokens.size()))));
    }
    return series;
  }

  private void settle(List<Write> series) {
    for (Write write : series) {
      send(write, Math.floorMod(write.key.hashCode(), 3) * 10);
      for (int timeoutMs = 20; !send(write, timeoutMs); timeoutMs *= 2) {
        assertThat(timeoutMs).as("the wait for a verdict on " + write.key).isLessThan(60_000);
      }
    }
  }

  /** Tells whether it got a verdict. */
  private boolean send(Write write, int timeoutMs) {
    String link = write.after == null ? "" : ", {'db/id': ['db/txKey', '" + write.after + "']}";
    String body =
        "{'key': '%s', 'timeoutMs': %d, 'data': [%s%s]}"
            .formatted(write.key, timeoutMs, write.operation, link);
    Answer answer = http.post("transact", body, "Authorization", "Bearer " + write.token);
    return answer.status() != 503
        && answer.status() != 504
        && verdicts.add(new Verdict(write, answer));
  }

  private void check(String reader) {
    Set<Integer> statuses = new HashSet<>();
    for (Verdict verdict : verdicts) {
      Answer answer = verdict.answer;
      statuses.add(answer.status());
      assertThat(answer.status() == 401)
          .as(verdict.toString())
          .isEqualTo(verdict.write.token.equals(reader));
      if (answer.status() == 401) {
        assertThat(answer.at("error", "reason")).isEqualTo("role");
      }
      assertThat(answer.status() == 200)
          .as(verdict.toString())
          .isEqualTo(isSaved(verdict.write.key));
      if (answer.status() == 409 && answer.at("error", "reason").equals("lookup")) {
        assertThat(isSaved(verdict.write.after)).as(verdict.toString()).isFalse();
      }
    }
    assertThat(statuses).containsOnly(200, 401, 409);
  }

  private boolean isSaved(String key) {
    String pull =
        "{'entity': ['db/txKey', '%s'], 'pattern': ['db/txKey'], 'sync': true, 'timeoutMs': 60000}"
            .formatted(key);
    return http.ok("pull", pull).at("result") != null;
  }
}
