package dev.varve.transactor.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void lastingOverloadKeepsTheFullRateAndAShortQueue() {
    steps(1000, 3);
    assertThat(waitsMs).hasSize(1001);
    assertThat(waitsMs.subList(110, 1001)).allMatch(ms -> ms <= 200);
    assertThat(refused).isBetween(1900, 2000);
  }

  @ParameterizedTest
  @CsvSource({"2, 310", "3, 110", "10, 110"})
  void anOverloadIsSoonRecognisedAndThenEnds(int times, int borne) {
    steps(2000, times);
    assertThat(waitsMs).hasSize(2001).allMatch(ms -> ms <= 2000);
    assertThat(waitsMs.subList(borne, 2001)).allMatch(ms -> ms <= 200);

    int before = refused;
    steps(100, 0);
    step(200);
    assertThat(refused).isEqualTo(before);
  }

  @Test
  void anOverloadOutlastsALullOfItsSenders() {
    steps(300, 3);
    for (int i = 0; i < 200; i++) {
      step(i % 2);
    }
    int before = waitsMs.size();
    steps(300, 2);
    assertThat(waitsMs.subList(before, waitsMs.size())).allMatch(ms -> ms <= 200);
  }

  @Test
  void anOverloadThatWillPassRefusesOnlyWhatItCouldNotAnswerInTime() {
    keptNs = Backlog.LONG_NS;
    steps(200, 3);
    steps(800, 0);
    assertThat(waitsMs).hasSizeBetween(495, 505).allMatch(ms -> ms <= 3000);
    assertThat(refused).isEqualTo(600 - waitsMs.size());
  }

  @Test
  void lastingOverloadOnAColdWriterKeepsTheFullRateAndAQueueOfThreeSeconds() {
    keptNs = Backlog.LONG_NS;
    steps(2000, 3);
    assertThat(waitsMs).hasSize(2001).allMatch(ms -> ms <= 3000);
    assertThat(waitsMs.subList(500, 2001)).allMatch(ms -> ms >= 2900);
    assertThat(6000 - waitsMs.size() - refused).as("still waiting").isBetween(290, 300);
  }

  @Test
  void theQueueIsCutShortOnceAnOverloadedWriterIsWarm() {
    keptNs = Backlog.LONG_NS;
    steps(1000, 3);
    assertThat(waitsMs).hasSize(1001).endsWith(2990L);
    keptNs = Backlog.SHORT_NS;
    steps(500, 3);
    assertThat(waitsMs).hasSize(1501);
    assertThat(waitsMs.subList(1001, 1501)).allMatch(ms -> ms <= 200);
    assertThat(4500 - waitsMs.size() - refused).as("still waiting").isBetween(10, 20);
  }

  @Test
  void whileWorkIsAboutToBeCheapItWaitsAndIsNotRefused() {
    keptNs = Long.MAX_VALUE;
    steps(100, 4);
    steps(200, 0);
    keptNs = Backlog.SHORT_NS;
    steps(100, 0);
    assertThat(refused).isZero();
    assertThat(waitsMs).hasSize(400);
  }

  @Test
  void norIsALongerQueueThen() {
    keptNs = Long.MAX_VALUE;
    steps(300, 4);
    assertThat(refused).isZero();
  }

  @Test
  void workThatItsSenderHasGivenUpOnIsRefusedEvenThen() {
    keptNs = Long.MAX_VALUE;
    steps(1000, 3);
    assertThat(refused).isPositive();
    assertThat(waitsMs).hasSize(1001).allMatch(ms -> ms <= 4000);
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
      Attempt attempt = new Attempt(new EncodedRequest(null, new byte[0]), Admission.BEHIND);
      attempt.countIn(backlog);
      attempt.queuedNs = nowNs();
      turnstile.enter(() -> {
        if (attempt.isAbandoned(nowNs())) {
          refused++;
          attempt.leaveBacklog(false, nowNs());
          return Unit.done();
        }
        waitsMs.add(nowMs - arrivedMs);
        running = new CompletableFuture<>();
        return running.thenRun(() -> attempt.leaveBacklog(true, nowNs()));
      });
    }
    nowMs += 10;
  }
}
