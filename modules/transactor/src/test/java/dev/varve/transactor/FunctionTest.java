package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Its nested classes are listed in META-INF/services. */
public class FunctionTest {
  /** Reads for ever. Its pauses stand for the time that this takes. */
  public static final class Endless implements TxFunction {
    @Override
    public String name() {
      return "test/endless";
    }

    @Override
    public List<?> apply(Db before, List<?> arguments) {
      Host host = Objects.requireNonNull(SlowIncrement.HOSTS.get(arguments.getFirst()));
      while (before.facts(1 << 20).isEmpty()) {
        host.await(host.delay(Duration.ofMillis(100)));
      }
      return List.of();
    }
  }

  /** Waits for ever on the host that a claim's text, or a value, names, if any. "slow" ends. */
  public static final class Stuck implements EntityPredicate, AttributePredicate {
    @Override
    public String name() {
      return "test/stuck";
    }

    @Override
    public boolean test(Db after, long entity) {
      return test(after.facts(entity, after.attribute("claim/text").id()).getFirst().v());
    }

    @Override
    public boolean test(Object value) {
      Host host = SlowIncrement.HOSTS.get(value);
      if (host != null) {
        host.await(host.delay(Duration.ofSeconds(value.equals("slow") ? 25 : 3600)));
      }
      return true;
    }
  }

  private final Rig rig = new Rig();

  @ParameterizedTest
  @ValueSource(
      strings = {"{:claim/text \"stuck\" :db/ensure :claim/valid}", "{:claim/checked \"stuck\"}"})
  void aPredicateThatNeverReturnsHoldsUpNobody(String request) {
    SlowIncrement.HOSTS.put("stuck", rig.a.host);
    rig.a.commit(
        "rules",
        """
        {:db/ident :claim/valid :db.entity/preds test/stuck}
        {:db/ident :claim/checked :db/valueType :string :db/cardinality :one :db.attr/preds test/stuck}
        """);
    rig.a.send("k", request);
    for (int second = 0; second < 40; second++) {
      CompletableFuture<TxResult> later = rig.a.send("plain-" + second, "");
      rig.run(1000);
      assertThat(later).isCompleted();
    }
    assertThat(rig.a.figure("transactor_queued_bytes")).isZero();
  }

  @Test
  void oneThatNeverReturnsIsRefusedOnceAndHoldsUpNobody() {
    SlowIncrement.HOSTS.put("once", rig.a.host);
    CompletableFuture<TxResult> call = rig.a.send("k", "[test/endless \"once\"]");
    rig.run(29_000);
    assertThat(rig.outcome(rig.a.send("plain", ""))).isEqualTo("t=2");
    assertThat(call).isCompletedExceptionally();
    assertThat(rig.outcome(rig.a.send("k", ""))).isEqualTo("t=3");
    assertThat(rig.a.figure("transactor_queued_bytes")).isZero();
  }

  @Test
  void resendsThatWaitedForAnOverrunDoNotEachRunItAgain() {
    SlowIncrement.HOSTS.put("resent", rig.a.host);
    String request = "[test/endless \"resent\"]";
    CompletableFuture<TxResult> first = rig.a.forward("k", request, 0);
    assertThat(rig.outcome(first)).isEqualTo("unknown-outcome");
    List<CompletableFuture<TxResult>> resends =
        List.of(rig.a.forward("k", request, 0), rig.a.forward("k", request, 0));
    rig.run(1000);
    CompletableFuture<TxResult> changed = rig.a.send("k", "");
    assertThat(resends).map(rig::outcome).containsOnly("too-large");
    assertThat(rig.outcome(changed)).isEqualTo("t=2");
  }

  @Test
  void aCopyThatComesOverHttpAfterAnOverrunDoesNotRunItAgain() {
    SlowIncrement.HOSTS.put("copy", rig.a.host);
    String request = "[test/endless \"copy\"]";
    assertThat(rig.a.relay("k", request, 0)).isEqualTo("unknown-outcome");
    rig.run(11_000);
    assertThat(rig.a.relay("k", request, 0)).isEqualTo("refused-before");
    assertThat(rig.a.relay("k", "", 1)).isEqualTo("t=2");
  }

  @Test
  void manyThatNeverReturnDoNotTakeEveryPlace() {
    SlowIncrement.HOSTS.put("many", rig.a.host);
    List<CompletableFuture<TxResult>> calls =
        IntStream.range(0, 200)
            .mapToObj(i -> rig.a.send("k" + i, "[test/endless \"many\"]"))
            .toList();
    rig.run(3000);
    assertThat(rig.outcome(rig.a.send("plain", ""))).isEqualTo("t=2");
    assertThat(rig.outcome(calls.getLast())).isEqualTo("overloaded");
  }
}
