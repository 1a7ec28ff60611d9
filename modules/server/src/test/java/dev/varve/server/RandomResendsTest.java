package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Sender;
import dev.varve.db.Db;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.auth.Access;
import dev.varve.server.http.ServerConfig;
import dev.varve.tx.TxFunction;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * HTTP clients of every role send lookups, swaps and slow functions until they have an answer.
 * Behind the server, answers are lost, and each request comes once more at some later time.
 */
public class RandomResendsTest {
  /** Lasts until its caller has timed out. */
  public static final class Slow implements TxFunction {
    static volatile CompletableFuture<Boolean> refuses = new CompletableFuture<>();

    @Override
    public String name() {
      return "resends/slow";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      if (refuses.join()) {
        throw new IllegalStateException("not now");
      }
      return List.of();
    }
  }

  private static final Set<Object> OPEN = Set.of("unknown-outcome", "unavailable", "overloaded");
  private static final String SLOW = "['resends/slow']";

  private final Random random = new Random();
  private final List<Supplier<CompletableFuture<TxResult>>> late = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void everyCallerGetsAVerdictThatTheLogBearsOut(long seed, @TempDir Path dir) {
    random.setSeed(seed);
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, unreliable(varve), ServerConfig.defaults())) {
      varve.transact("[{:db/ident :x/count :db/valueType :long :db/cardinality :one}]");
      varve.transact("[{:db/ident :x/it :x/count 0}]");
      List<String> tokens =
          List.of(
              http.token,
              http.token,
              http.addToken("boss", Access.ADMIN),
              http.addToken("reader", Access.READ));
      Map<String, Object> verdicts = new LinkedHashMap<>();
      for (int i = 0; i < 60; i++) {
        String operation = operation();
        String link = i % 3 == 1 ? ", {'db/id': ['db/txKey', 'k" + (i - 1) + "']}" : "";
        String body = "{'key': 'k%d', 'data': [%s%s], 'timeoutMs': ".formatted(i, operation, link);
        http.token = tokens.get(random.nextInt(tokens.size()));
        if (operation.equals(SLOW)) {
          Slow.refuses = new CompletableFuture<>();
          http.post("transact", body + "20}");
          Slow.refuses.complete(random.nextBoolean());
        }
        Object verdict = settle(http, body + "60000}");
        verdicts.put("k" + i, verdict);
        varve.transact("[[:db/add :x/it :x/count " + random.nextInt(2) + "]]");
        deliverAllBut(10);
        boolean isStored = !(verdict instanceof Long) && !verdict.equals("role");
        assertThat(settle(http, body + "60000}"))
            .as(body)
            .isEqualTo(isStored ? "refused-before" : verdict);
      }
      deliverAllBut(0);

      verdicts.forEach((key, verdict) -> {
        Map<?, ?> saved = varve.db().pull("[:db/id]", List.of("db/txKey", key));
        assertThat(saved != null).as(key + " got " + verdict).isEqualTo(verdict instanceof Long);
      });
      assertThat(verdicts.values()).contains("role").anyMatch(Long.class::isInstance);
      assertThat(verdicts.values()).containsAnyOf("cas", "check", "lookup");
    }
  }

  private String operation() {
    return switch (random.nextInt(4)) {
      case 0 -> SLOW;
      case 1 -> "['db/add', ':x/count', 'db/index', " + random.nextBoolean() + "]";
      default -> "['db/cas', ':x/it', 'x/count', " + random.nextInt(2) + ", 2]";
    };
  }

  private static Object settle(TestServer http, String body) {
    for (int tries = 0; tries < 100; tries++) {
      TestServer.Answer answer = http.post("transact", body);
      if (answer.status() == 200) {
        return answer.at("t");
      }
      Object code = answer.at("error", "code");
      if (!OPEN.contains(code)) {
        boolean hasReason = code.equals("conflict") || code.equals("unauthorized");
        return hasReason ? answer.at("error", "reason") : code;
      }
    }
    throw new AssertionError(body + " got no verdict");
  }

  private synchronized void deliverAllBut(int left) {
    while (late.size() > left) {
      late.remove(random.nextInt(late.size())).get().exceptionally(_ -> null).join();
    }
  }

  private synchronized CompletableFuture<TxResult> send(
      Connection real, Sender sender, TxRequest request, Duration limit) {
    late.add(() -> real.transactFor(sender, request, Duration.ofMinutes(1)));
    var lost =
        CompletableFuture.<TxResult>failedFuture(
            new VarveException(ErrorCode.UNKNOWN_OUTCOME, "lost"));
    if (random.nextInt(4) == 0) {
      return lost;
    }
    CompletableFuture<TxResult> answer = real.transactFor(sender, request, limit);
    return random.nextInt(4) == 0 ? lost : answer;
  }

  private Connection unreliable(Connection real) {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, given) ->
                method.getName().equals("transactFor")
                    ? send(real, (Sender) given[0], (TxRequest) given[1], (Duration) given[2])
                    : method.invoke(real, given));
  }
}
