package dev.varve.relay.serve;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final Timed<Unit> PATIENT =
      new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, Unit.UNIT);

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host("relay", Role.RELAY);
  private boolean waits;
  private final Admission room =
      new Admission(host, "reads", 1000, 4, new LongAdder(), () -> waits);

  @ParameterizedTest
  @CsvSource({"10, 100", "200, 5", "1000000, 4"})
  void largerWorkGetsFewerPlacesAndGivesThemBack(long bytes, int places) {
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
  void workThatMayWaitTakesTurnsAndNoneIsRefused() {
    waits = true;
    CompletableFuture<Unit> work = new CompletableFuture<>();
    LongAdder started = new LongAdder();
    List<CompletableFuture<Unit>> all = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      all.add(
          room.admit(
              PATIENT,
              1000,
              () -> {
                started.increment();
                return work;
              }));
    }
    assertThat(started.sum()).isEqualTo(4);
    work.complete(Unit.UNIT);
    world.runFor(Duration.ofSeconds(10));
    assertThat(all).allMatch(one -> one.state() == Future.State.SUCCESS);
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
