package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog before one place, and work that takes 10 ms. */
class BacklogTest {
  private long nowMs;
  private long keptNs = Backlog.SHORT_NS;
  private final Backlog backlog = new Backlog(2, () -> keptNs, 0);
  private final PreparationLimiter turnstile = new PreparationLimiter(() -> 1, this::nowNs);
  private final List<Long> waitsMs = new ArrayList<>();
  private CompletableFuture<Unit> running = Unit.done();
  private int refused;

  @Test
  void aBurstThatClearsWithinASecondIsNotRefused() {
    step(90);
    steps(90, 0);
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

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10})
  void lastingOverloadKeepsTheFullRateAndAShortQueueAndThenEnds(int times) {
    steps(2000, times);
    assertThat(waitsMs).hasSize(2001);
    // It bears two seconds, and one second's excess.
    assertThat(waitsMs).allMatch(ms -> ms <= 2000 + 1000L * (times - 1));
    assertThat(waitsMs.subList(1200, 2001)).allMatch(ms -> ms <= 500);

    int before = refused;
    steps(100, 0);
    step(200);
    assertThat(refused).isEqualTo(before);
  }

  @Test
  void aColdWriterKeepsAQueueOfThreeSecondsUntilItIsWarm() {
    keptNs = Backlog.LONG_NS;
    steps(2000, 3);
    assertThat(waitsMs).hasSize(2001);
    assertThat(waitsMs).allMatch(ms -> ms <= 4000);
    assertThat(waitsMs.subList(1000, 2001)).allMatch(ms -> ms >= 2800 && ms <= 3000);

    keptNs = Backlog.SHORT_NS;
    steps(500, 3);
    assertThat(waitsMs).hasSize(2501);
    assertThat(waitsMs.subList(2301, 2501)).allMatch(ms -> ms <= 500);
  }

  @Test
  void whileWorkIsAboutToBeCheapNothingIsRefused() {
    keptNs = Long.MAX_VALUE;
    steps(300, 4);
    assertThat(refused).isZero();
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

  private long nowNs() {
    return nowMs * 1_000_000;
  }

  private void steps(int count, int arrivals) {
    for (int i = 0; i < count; i++) {
      step(arrivals);
    }
  }

  private void step(int arrivals) {
    arrive(arrivals);
    running.complete(Unit.UNIT);
  }

  private void arrive(int arrivals) {
    long arrivedMs = nowMs;
    for (int i = 0; i < arrivals; i++) {
      if (!backlog.join(nowNs())) {
        refused++;
        continue;
      }
      turnstile.enter(() -> {
        waitsMs.add(nowMs - arrivedMs);
        running = new CompletableFuture<>();
        return running.thenRun(() -> backlog.leave(true, nowNs()));
      });
    }
    nowMs += 10;
  }
}
