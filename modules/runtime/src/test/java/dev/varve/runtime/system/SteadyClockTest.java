package dev.varve.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadyClockTest {
  private static final Duration YEAR = Duration.ofDays(365);

  private Duration awake = Duration.ofHours(1);
  private Duration slept = Duration.ZERO;
  private Duration error = Duration.ZERO;
  private final SteadyClock clock =
      new SteadyClock(() -> truth().plus(error), () -> awake, () -> awake.plus(slept));

  private Instant truth() {
    return Instant.parse("2026-01-01T00:00:00Z").plus(awake).plus(slept);
  }

  @Test
  void shortJumpsAheadAreNotFollowed() {
    for (int second = 0; second < 200; second++) {
      error = second % 50 < 40 ? YEAR : Duration.ZERO;
      awake = awake.plusSeconds(1);
      assertThat(clock.instant()).isEqualTo(truth());
    }
  }

  @Test
  void whenItsRecordBeganOutlastsARestartOfTheProcessAlone() {
    String line = clock.line("boot");
    awake = awake.plusSeconds(10);
    assertThat(resumedFrom(line, "boot").beganWithin(Duration.ofSeconds(11))).isTrue();
    assertThat(resumedFrom(line, "boot").beganWithin(Duration.ofSeconds(9))).isFalse();
    assertThat(resumedFrom(line, "next").beganWithin(YEAR)).isFalse();
    assertThat(resumedFrom("", "boot").beganWithin(Duration.ZERO)).isTrue();
    String earlierRelease = line.substring(0, line.lastIndexOf(' '));
    assertThat(resumedFrom(earlierRelease, "boot").beganWithin(YEAR)).isFalse();
  }

  private SteadyClock resumedFrom(String line, String bootId) {
    SteadyClock next = new SteadyClock(this::truth, () -> awake, () -> awake, true);
    next.resume(line, bootId);
    return next;
  }

  @Test
  void aStepThatLastsIsFollowed() {
    error = YEAR;
    assertThat(clock.instant()).isEqualTo(truth());
    awake = awake.plusMinutes(1);
    assertThat(clock.instant()).isEqualTo(truth().plus(YEAR));
  }

  @Test
  void aSleepIsFollowedAtOnce() {
    slept = Duration.ofDays(3);
    assertThat(clock.instant()).isEqualTo(truth());
  }

  @Test
  void withoutAnUptimeASleepIsFollowedOnceItHasLasted(@TempDir Path empty) {
    SteadyClock blind =
        new SteadyClock(
            this::truth, () -> awake, () -> SteadyClock.uptime(empty.resolve("uptime")));
    Instant before = truth();
    slept = Duration.ofDays(3);
    assertThat(blind.instant()).isEqualTo(before);
    awake = awake.plusMinutes(1);
    assertThat(blind.instant()).isEqualTo(truth());
  }

  @Test
  void aShortStepBackIsFollowedAndSoIsItsEnd() {
    error = YEAR.negated();
    assertThat(clock.instant()).isEqualTo(truth().minus(YEAR));
    error = Duration.ZERO;
    assertThat(clock.instant()).isEqualTo(truth());
  }

  private SteadyClock restarted(SteadyClock last, String bootId) {
    SteadyClock next =
        new SteadyClock(() -> truth().plus(error), () -> awake, () -> awake.plus(slept));
    next.resume(last.line("first"), bootId);
    return next;
  }

  @Test
  void aStartDuringAJumpDoubtsItUntilItHasLasted() {
    slept = Duration.ofDays(3);
    error = YEAR;
    SteadyClock second = restarted(clock, "first");
    assertThat(second.instant()).isEqualTo(truth());
    awake = awake.plusSeconds(40);
    SteadyClock third = restarted(second, "first");
    assertThat(third.instant()).isEqualTo(truth());
    awake = awake.plusSeconds(20);
    assertThat(third.instant()).isEqualTo(truth().plus(YEAR));
  }

  @Test
  void aStartBelievesASleepASmallStepAndANewBoot() {
    slept = Duration.ofDays(3);
    error = Duration.ofSeconds(30);
    assertThat(restarted(clock, "first").instant()).isEqualTo(truth().plus(error));
    error = YEAR;
    assertThat(restarted(clock, "second").instant()).isEqualTo(truth().plus(YEAR));
  }

  private SteadyClock dating() {
    return new SteadyClock(() -> truth().plus(error), () -> awake, () -> awake.plus(slept), true);
  }

  @Test
  void aLargeStepDatesNothingUntilItIsAcceptedWhateverSleepsAndRestartsCome() {
    SteadyClock first = dating();
    error = YEAR;
    assertThat(first.jump().stopsWrites()).isFalse();
    awake = awake.plusHours(1);
    slept = Duration.ofDays(3);
    assertThat(first.instant()).isEqualTo(truth());

    SteadyClock second = dating();
    second.resume(first.line("boot"), "boot");
    assertThat(second.instant()).isEqualTo(truth());
    assertThat(second.jump().stopsWrites()).isTrue();
    second.accept();
    assertThat(second.instant()).isEqualTo(truth().plus(YEAR));

    error = Duration.ZERO;
    assertThat(first.jump()).isNull();
    assertThat(first.instant()).isEqualTo(truth());
  }

  @Test
  void theEndOfALongStepBackNeedsNobody() {
    SteadyClock dating = dating();
    for (Duration step : List.of(YEAR.negated(), Duration.ZERO)) {
      error = step;
      assertThat(dating.jump()).isNull();
      awake = awake.plusMinutes(1);
      assertThat(dating.instant()).isEqualTo(truth().plus(error));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 120, 299})
  void aSmallerStepThatPassesDatesNothingAheadThoughTheNodeRestarts(int seconds) {
    SteadyClock first = dating();
    error = Duration.ofSeconds(seconds);
    assertThat(first.instant()).isEqualTo(truth());
    awake = awake.plusSeconds(150);
    SteadyClock second = dating();
    second.resume(first.line("boot"), "boot");
    assertThat(List.of(first.instant(), second.instant()))
        .allSatisfy(shown -> assertThat(shown).isBetween(truth(), truth().plusSeconds(1)));
  }

  @Test
  void smallerStepsAddUpToALargeOne() {
    SteadyClock dating = dating();
    for (int step = 0; step < 100; step++) {
      error = error.plusMinutes(4);
      dating.jump();
      awake = awake.plusSeconds(61);
      assertThat(dating.instant()).isBetween(truth(), truth().plusSeconds(1));
    }
    assertThat(dating.jump().stopsWrites()).isTrue();
  }

  @Test
  void aSmallerStepThatStaysIsCaughtUpWithAndStopsNoWrite() {
    SteadyClock dating = dating();
    error = Duration.ofMinutes(2);
    for (int minute = 0; minute <= 200; minute++) {
      assertThat(dating.jump() == null || !dating.jump().stopsWrites()).isTrue();
      awake = awake.plusMinutes(1);
    }
    assertThat(dating.instant()).isEqualTo(truth().plus(error));
    assertThat(dating.jump()).isNull();
  }

  @Test
  void aStepBackOfLongAgoExcusesNoLargeStepOfAnotherSize() {
    error = YEAR;
    SteadyClock dating = dating();
    for (Duration step : List.of(Duration.ZERO, Duration.ofDays(30))) {
      error = step;
      dating.jump();
      awake = awake.plusMinutes(2);
      assertThat(dating.instant()).isEqualTo(truth());
    }
    assertThat(dating.jump().isLarge()).isTrue();
  }
}
