package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.model.TxResult;
import dev.varve.runtime.Host;
import dev.varve.tx.TxFunction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Its nested class is listed in META-INF/services. */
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

  private final Rig rig = new Rig();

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
