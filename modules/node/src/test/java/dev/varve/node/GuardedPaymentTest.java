package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.ConflictException;
import dev.varve.model.ConflictException.Reason;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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

  /** A call that another's conflict has overtaken is unavailable. */
  private static boolean payUntilAnswered(Connection varve, String key) {
    while (true) {
      try {
        return pay(varve, key, "C-1", new BigDecimal(60));
      } catch (VarveException e) {
        assertThat(e).hasMessageContaining("may have begun before its key was refused");
      }
    }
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
      assertThat(varve.db().query("[:find ?paid . :where [_ :claim/paid ?paid]]"))
          .isEqualTo(new BigDecimal(960));
    }
  }
}
