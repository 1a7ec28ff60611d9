package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.QueryResult;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fails each answer of several parts at every step of its iterator. None may then look whole. */
class FailedRowTest {
  private static final Set<Class<?>> FOLLOWED =
      Set.of(Database.class, QueryResult.class, Iterable.class, Iterator.class);

  private final AtomicInteger untilFailure = new AtomicInteger();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          query  | 'query': '[:find ?b :where [_ :note/body ?b]]'
          query  | 'query': '[:find ?b :where [_ :note/body ?b]]', 'stream': true
          query  | 'query': '[:find ?b :where [_ :note/body ?b]]', 'stream': true, 'longsAsStrings': true
          query  | 'query': '[:find ?b :where [_ :note/body ?b]]', 'csv': true
          datoms | 'index': 'aevt', 'components': ['note/body']
          """)
  void aFailureIsVisible(String call, String fields, @TempDir Path dir) {
    try (Connection connection = Embedded.open(dir.resolve("db"));
        TestServer http =
            new TestServer(dir, failing(Connection.class, connection), ServerConfig.defaults())) {
      http.ok("transact", TestServer.SCHEMA);
      http.ok(
          "transact",
          IntStream.range(0, 7)
              .mapToObj(i -> "{'note/body': '%d%s'}".formatted(i, "x".repeat(25_000)))
              .collect(Collectors.joining(",", "{'data': [", "]}")));
      String body = "{'timeoutMs': 60000, " + fields + "}";
      String whole = http.ok(call, body).text();

      int step = 0;
      do {
        untilFailure.set(++step);
        try {
          TestServer.Answer answer = http.post(call, body);
          if (untilFailure.get() <= 0) {
            assertThat(answer.outcome()).as("step %d", step).isEqualTo("500 corrupt");
          } else {
            assertThat(answer.text()).isEqualTo(whole);
          }
        } catch (RuntimeException e) {
          assertThat(e).as("step %d", step).hasCauseInstanceOf(IOException.class);
          assertThat(untilFailure.get()).isNotPositive();
        }
      } while (untilFailure.get() <= 0);
      assertThat(step).isGreaterThan(14);
    }
  }

  private <T> T failing(Class<T> type, Object real) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, args) -> {
              if (type == Iterator.class && untilFailure.decrementAndGet() == 0) {
                throw VarveException.corrupt("a block is damaged");
              }
              if (method.isDefault() && !method.getDeclaringClass().getName().startsWith("dev.")) {
                return InvocationHandler.invokeDefault(proxy, method, args);
              }
              try {
                Object result = method.invoke(real, args);
                return FOLLOWED.contains(method.getReturnType())
                    ? failing(method.getReturnType(), result)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
