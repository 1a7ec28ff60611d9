package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.ReplyRoom;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyRoomTest {
  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("storage", Role.STORAGE);
  private final List<CompletableFuture<Unit>> begun = new ArrayList<>();

  @Test
  void theNextLargeReplyBeginsOnlyOnceTheLastIsEncoded() {
    CompletableFuture<Integer> whileEncoding = make(host.heapBytes()).thenApply(_ -> begun.size());
    make(host.heapBytes());
    make(100);
    begun.getFirst().complete(Unit.UNIT);
    assertThat(whileEncoding).isCompletedWithValue(2);
    assertThat(begun).hasSize(3);
  }

  @Test
  void neitherStaleCallsNorStuckWorkKeepTheRoom() {
    CompletableFuture<Unit> stuck = make(host.heapBytes());
    CompletableFuture<Unit> stale = make(host.heapBytes());
    world.runFor(Duration.ofSeconds(6));
    assertThat(stale).isCompletedExceptionally();
    world.runFor(Duration.ofSeconds(30));
    assertThat(stuck).isCompletedExceptionally();
    assertThat(begun).hasSize(1);
    make(host.heapBytes());
    assertThat(begun).hasSize(2);
  }

  private CompletableFuture<Unit> make(long bytes) {
    return ReplyRoom.of(host)
        .make(
            bytes,
            false,
            () -> {
              begun.add(new CompletableFuture<>());
              return begun.getLast();
            });
  }
}
