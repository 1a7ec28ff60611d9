package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.system.LocalNetwork;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TimeLimitTest {
  @Test
  @Timeout(120)
  void onlyWaitingReadsKeepNewOnesOut() throws InterruptedException {
    CompletableFuture<Unit> answer = new CompletableFuture<>();
    try (Host host =
        new LocalNetwork(InstantSource.system())
            .host("peer", Role.PEER, new Address("peer", 0), null)) {
      TimeLimit time = new TimeLimit(host, Duration.ofMinutes(5));
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        try {
          for (int i = 0; i < TimeLimit.MOST_WAITING; i++) {
            // A write waits with no deadline of the thread's.
            threads.execute(() -> host.await(answer));
            threads.execute(() -> time.read(() -> host.await(answer)));
          }
          while (host.waiters() < TimeLimit.MOST_WAITING) {
            Thread.sleep(10);
          }
          assertThatThrownBy(() -> time.read(() -> 1)).hasMessageContaining("reads are waiting");
          assertThat(host.waiters()).isEqualTo(TimeLimit.MOST_WAITING);
        } finally {
          answer.complete(Unit.UNIT);
        }
      }
      assertThat(time.read(() -> 1)).isEqualTo(1);
    }
  }
}
