package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.ConflictException;
import dev.varve.model.ConflictException.Reason;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the manual's recipe for a guarded payment. */
class GuardedPaymentTest {
  record Claim(BigDecimal paid, BigDecimal limit) {}

  static boolean pay(Connection varve, String key, String number, BigDecimal amount) {
    List<Object> ref = List.of("claim/number", number);
    while (true) {
      Database db = varve.db(Basis.NEWEST.synced());
      Claim claim = Objects.requireNonNull(db.pull(Claim.class, ref));
      BigDecimal total = claim.paid().add(amount);
      boolean fits = total.compareTo(claim.limit()) <= 0;
      List<?> guard = List.of("db/unchangedSince", ref, fits ? db.bookmark() : 0L);
      List<?> payment = List.of("db/add", ref, "claim/paid", total);
      try {
        varve.transact(TxRequest.of(List.of(guard, payment)).withKey(key));
        return true;
      } catch (ConflictException e) {
        if (e.detail().reason() == Reason.KEY_REUSED) {
          return true;
        } else if (e.detail().reason() != Reason.CHANGED) {
          throw e;
        } else if (!fits) {
          return false;
        }
      }
    }
  }

  /** A write that threw. */
  private record Failed(String key, long beganNs, long endedNs, VarveException error) {
    boolean mayHaveOvertaken(Failed other) {
      return error instanceof ConflictException conflict
          && conflict.detail().reason() == Reason.CHANGED
          && key.equals(other.key)
          && endedNs - other.beganNs >= 0
          && other.endedNs - beganNs >= 0;
    }
  }

  private final Queue<Failed> failed = new ConcurrentLinkedQueue<>();
  private final Queue<Failed> overtaken = new ConcurrentLinkedQueue<>();

  /** The recipe may throw only what a write throws whose key was refused while it was under way. */
  private boolean payUntilAnswered(Connection varve, String key) {
    while (true) {
      try {
        return pay(noting(varve, key), key, "C-1", new BigDecimal(60));
      } catch (VarveException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(e).hasMessageContaining("may have begun before its key was refused");
        overtaken.add(failed.stream().filter(one -> one.error.equals(e)).findAny().orElseThrow());
      }
    }
  }

  private Connection noting(Connection varve, String key) {
    InvocationHandler noter =
        (_, method, arguments) -> {
          long beganNs = System.nanoTime();
          try {
            return method.invoke(varve, arguments);
          } catch (InvocationTargetException e) {
            if (e.getCause() instanceof VarveException error) {
              failed.add(new Failed(key, beganNs, System.nanoTime(), error));
            }
            throw e.getCause();
          }
        };
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, noter);
  }

  @Test
  void theManualHasThisCode() throws IOException {
    String recipe =
        Files.readString(Path.of("../../docs/guide/java.md"))
            .replaceAll("(?s).*?safe to repeat.*?```java(.*?)```.*", "$1");
    assertThat(Files.readString(Path.of("src/test/java/dev/varve/node/GuardedPaymentTest.java")))
        .containsIgnoringWhitespaces(recipe);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void racingRepeatsPayOnceAndWithinTheLimit(boolean onAView, @TempDir Path directory)
      throws Exception {
    try (Connection varve = Embedded.open(directory);
        ExecutorService callers = Executors.newFixedThreadPool(6)) {
      varve.transact(
          """
          [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
           {:db/ident :claim/region :db/valueType :string :db/cardinality :one}
           {:db/ident :claim/paid :db/valueType :bigdec :db/cardinality :one}
           {:db/ident :claim/limit :db/valueType :bigdec :db/cardinality :one}]
          """);
      varve.transact(
          "[{:claim/number \"C-1\" :claim/region \"north\" :claim/paid 0 :claim/limit 1000}]");
      if (onAView) {
        varve.transact("[[:db/enableRights]]");
        varve.transact(
            "[[:db/setPolicy [{:group \"adjusters\" :write [\"claim/*\"] :whereGroup [:claim/region]}]]]");
      }
      Connection payer = onAView ? varve.as(Viewer.of("ann", "adjusters", "north")) : varve;
      List<Callable<Boolean>> thriceEach =
          IntStream.range(0, 60)
              .<Callable<Boolean>>mapToObj(i -> () -> payUntilAnswered(payer, "pay-" + i / 3))
              .toList();
      List<Boolean> paid = callers.invokeAll(thriceEach).stream().map(Future::resultNow).toList();

      assertThat(paid).filteredOn(Boolean::booleanValue).hasSize(3 * 16);
      for (int i = 0; i < paid.size(); i++) {
        assertThat(thriceEach.get(i).call()).isEqualTo(paid.get(i));
      }
      assertThat(overtaken).allMatch(one -> failed.stream().anyMatch(c -> c.mayHaveOvertaken(one)));
      assertThat(varve.db().query("[:find ?paid . :where [_ :claim/paid ?paid]]"))
          .isEqualTo(new BigDecimal(960));
    }
  }
}
