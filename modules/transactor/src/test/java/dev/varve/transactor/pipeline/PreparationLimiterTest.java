package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One place, and work that takes 10 ms unless it is refused. */
class PreparationLimiterTest {
  private long nowMs;
  private boolean paused;
  private boolean willPass;
  private final PreparationLimiter turnstile =
      new PreparationLimiter(1, 1, () -> nowMs * 1_000_000, () -> paused, () -> willPass);
  private final List<Long> waitsMs = new ArrayList<>();
  private CompletableFuture<Unit> running = Unit.done();
  private int refused;

  @Test
  void aBurstThatClearsWithinASecondIsNotRefused() {
    step(90);
    for (int i = 0; i < 90; i++) {
      step(0);
    }
    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(90).endsWith(890L);
  }

  @Test
  void aBacklogThatShrinksIsNotRefused() {
    step(150);
    for (int i = 0; i < 300; i++) {
      step(i % 2);
    }
    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(300).contains(1490L);
  }

  @Test
  void aBacklogThatGrowsForAFewSecondsIsNotRefused() {
    for (int i = 0; i < 600; i++) {
      step(i < 400 ? 1 + i % 2 : 0);
    }

    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(600);
  }

  @Test
  void aBacklogAfterAStallIsNotRefused() {
    for (int i = 0; i < 600; i++) {
      arrive(i % 2);
      if (i < 100 || i >= 300) {
        running.complete(Unit.UNIT);
      }
    }

    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(300).anyMatch(ms -> ms > 1900);
  }

  @Test
  void lastingOverloadKeepsTheFullRateAndAShortQueue() {
    for (int i = 0; i < 1000; i++) {
      step(3);
    }

    assertThat(waitsMs).hasSize(1001);
    assertThat(waitsMs.subList(110, 1001)).allMatch(ms -> ms <= 200);
    assertThat(refused).isBetween(1900, 2000);
  }

  @Test
  void anOverloadThatWillPassRefusesOnlyWhatItCouldNotAnswerInTime() {
    willPass = true;
    for (int i = 0; i < 1000; i++) {
      step(i < 200 ? 3 : 0);
    }

    assertThat(waitsMs).hasSizeBetween(495, 505).allMatch(ms -> ms <= 3000);
    assertThat(refused).isEqualTo(600 - waitsMs.size());
  }

  @Test
  void lastingOverloadOnAColdWriterKeepsTheFullRateAndAQueueOfThreeSeconds() {
    willPass = true;
    for (int i = 0; i < 2000; i++) {
      step(3);
    }

    assertThat(waitsMs).hasSize(2001).allMatch(ms -> ms <= 3000);
    assertThat(waitsMs.subList(500, 2001)).allMatch(ms -> ms >= 2900);
    assertThat(6000 - waitsMs.size() - refused).as("still waiting").isBetween(890, 900);
  }

  @Test
  void theQueueIsCutShortOnceAnOverloadedWriterIsWarm() {
    willPass = true;
    for (int i = 0; i < 1000; i++) {
      step(3);
    }
    assertThat(waitsMs).hasSize(1001).endsWith(3000L);
    willPass = false;
    for (int i = 0; i < 500; i++) {
      step(3);
    }

    assertThat(waitsMs).hasSize(1501);
    assertThat(waitsMs.subList(1001, 1501)).allMatch(ms -> ms <= 200);
    assertThat(4500 - waitsMs.size() - refused).as("still waiting").isBetween(50, 60);
  }

  @Test
  void aBacklogCountsUntilNothingHasWaitedForASecond() {
    step(1);
    assertThat(turnstile.hasBacklog()).isFalse();
    step(2);
    nowMs += 900;
    assertThat(turnstile.hasBacklog()).isTrue();
    nowMs += 100;
    assertThat(turnstile.hasBacklog()).isFalse();
  }

  @Test
  void whileItIsPausedWorkWaitsAndIsNotRefused() {
    paused = true;
    for (int i = 0; i < 300; i++) {
      step(i < 100 ? 4 : 0);
    }
    paused = false;
    for (int i = 0; i < 100; i++) {
      step(0);
    }
    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(400);
  }

  @Test
  void workThatItsSenderHasGivenUpOnIsRefusedEvenThen() {
    paused = true;
    for (int i = 0; i < 1000; i++) {
      step(3);
    }
    assertThat(refused).isPositive();
    assertThat(waitsMs).hasSize(1001).allMatch(ms -> ms <= 4000);
  }

  private void step(int arrivals) {
    arrive(arrivals);
    running.complete(Unit.UNIT);
  }

  private void arrive(int arrivals) {
    long arrivedMs = nowMs;
    for (int i = 0; i < arrivals; i++) {
      turnstile.enter(late -> {
        if (late) {
          refused++;
          return Unit.done();
        }
        waitsMs.add(nowMs - arrivedMs);
        running = new CompletableFuture<>();
        return running;
      });
    }
    nowMs += 10;
  }
}
