package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WorkroomTest {
  private final AtomicLong counted = new AtomicLong();
  private final Workroom room = new Workroom(100, counted::set);

  @Test
  void aPlaceGrowsOnlyIfThereIsRoomOrItIsAlone() {
    try (Workroom.Place first = room.place()) {
      try (Workroom.Place second = room.place()) {
        assertThat(first.tryGrowTo(60)).isTrue();
        assertThat(second.tryGrowTo(41)).isFalse();
        assertThat(second.tryGrowTo(40)).isTrue();
        assertThat(first.tryGrowTo(61)).isFalse();
      }
      assertThat(first.tryGrowTo(500)).isTrue();
      assertThat(counted).hasValue(500);
    }
    assertThat(counted).hasValue(0);
  }

  @Test
  void noNewcomerPassesThoseThatWaitAndOneThatGivesUpKeepsNothing() {
    Workroom.Place inside = room.place();
    Workroom.Place impatient = room.place();
    Workroom.Place patient = room.place();
    assertThat(inside.enter(50)).isDone();
    assertThat(impatient.enter(60)).isNotDone();
    CompletableFuture<Unit> turn = patient.enter(70);
    assertThat(room.place().tryGrowTo(1)).isFalse();
    assertThat(inside.tryGrowTo(90)).isTrue();

    impatient.close();
    inside.close();
    assertThat(turn).isCompleted();
    assertThat(counted).hasValue(70);
    patient.close();
    assertThat(counted).hasValue(0);
  }
}
