package dev.varve.relay.serve;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final Timed<Unit> PATIENT =
      new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, Unit.UNIT);

  private final Host host = new SimWorld(1).host("relay", Role.RELAY);
  private boolean loading;
  private final Admission room = new Admission(host, "reads", 1000, new LongAdder(), () -> loading);

  @ParameterizedTest
  @CsvSource({"10, false, 100", "200, false, 5", "1000000, false, 4", "10, true, 4"})
  void largerWorkGetsFewerPlacesAndGivesThemBack(long bytes, boolean isLoading, int places) {
    loading = isLoading;
    for (int round = 0; round < 2; round++) {
      CompletableFuture<Unit> work = new CompletableFuture<>();
      for (int i = 0; i < places; i++) {
        assertThat(room.admit(PATIENT, bytes, () -> work)).isNotDone();
      }
      assertThat(failure(room.admit(PATIENT, bytes, () -> work))).isEqualTo(ErrorCode.OVERLOADED);
      work.completeExceptionally(VarveException.invalid("it fails"));
    }
  }

  @Test
  void expiredWorkIsNotStarted() {
    Timed<Unit> sent = new Timed<>(host.nowNs() - 1001, 1000, Timed.Priority.CLAIM, Unit.UNIT);
    Timed<Unit> late = Timed.OPEN.request().decode(Timed.OPEN.request().encode(sent));
    assertThat(failure(room.admit(late, 1, Unit::done))).isEqualTo(ErrorCode.TIMEOUT);
  }

  private static ErrorCode failure(CompletableFuture<?> refused) {
    return VarveException.from(refused.exceptionNow()).code();
  }
}
