package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.system.LocalNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NonBlockingAttemptTest {
  @Test
  void anAttemptEndsWhereItWouldWaitAndLeavesTheFutureAlone() {
    try (Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null)) {
      CompletableFuture<String> fetch = new CompletableFuture<>();

      assertThat(NonBlockingAttempt.attempt(() -> host.await(fetch))).isNull();
      fetch.complete("block");
      assertThat(NonBlockingAttempt.attempt(() -> host.await(fetch))).isEqualTo("block");
    }
  }

  @Test
  void aTaskThatAnAttemptStartsMayBlock() {
    try (Host host = new LocalNetwork().host("peer", Role.PEER, new Address("peer", 1), null)) {
      CompletableFuture<Unit> task =
          NonBlockingAttempt.attempt(
              () -> host.spawn(() -> host.await(host.delay(Duration.ofMillis(20)))));

      assertThat(host.await(task)).isEqualTo(Unit.UNIT);
    }
  }
}
