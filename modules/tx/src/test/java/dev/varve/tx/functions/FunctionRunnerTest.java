package dev.varve.tx.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.Place;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FunctionRunnerTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("peer", Role.PEER);
  private final FunctionRunner minder = new FunctionRunner(new Extensions(_ -> {}), host);

  @Test
  void callsThatOutlastImpatientCallersAreLimitedUntilTheyEnd() {
    List<String> outcomes = Stream.generate(() -> call(Duration.ofSeconds(20))).limit(100).toList();
    assertThat(outcomes).filteredOn("TIMEOUT"::equals).hasSize(Math.max(2, host.cores()) + 1);
    assertThat(outcomes.getLast()).isEqualTo("OVERLOADED");

    world.await(host.delay(Duration.ofSeconds(21)));
    assertThat(call(Duration.ofMillis(1))).isEqualTo("returned");
  }

  /** Its caller waits for 50 ms. */
  private String call(Duration length) {
    return world.await(
        host.spawn(() -> {
          try {
            host.limited(
                Duration.ofMillis(50),
                () -> new VarveException(ErrorCode.TIMEOUT, "late"),
                () ->
                    minder.run(
                        null,
                        calls ->
                            calls.guarded("f", Place.DATA, () -> host.await(host.delay(length)))));
            return "returned";
          } catch (VarveException e) {
            return e.code().name();
          }
        }));
  }
}
