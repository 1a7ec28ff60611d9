package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WeightedSemaphoreTest {
  @Test
  void workGetsInByItsSizeAndInTurn() {
    WeightedSemaphore room = new WeightedSemaphore(10);
    assertThat(room.enter(25)).isDone();
    CompletableFuture<Unit> givenUp = room.enter(6);
    CompletableFuture<Unit> second = room.enter(4);
    CompletableFuture<Unit> third = room.enter(4);
    CompletableFuture<Unit> ahead = room.enter(3, true);
    assertThat(ahead).isNotDone();
    givenUp.cancel(false);

    room.leave(25);
    assertThat(ahead).isDone();
    assertThat(second).isDone();
    assertThat(third).isNotDone();

    room.leave(3);
    assertThat(third).isDone();
  }

  @Test
  void thoseThatGoAheadKeepTheirOwnOrder() {
    WeightedSemaphore room = new WeightedSemaphore(10);
    assertThat(room.enter(10)).isDone();
    CompletableFuture<Unit> first = room.enter(10, true);
    CompletableFuture<Unit> second = room.enter(10, true);
    room.leave(10);
    assertThat(first).isDone();
    assertThat(second).isNotDone();
  }
}
