package dev.varve.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void aSmallStepAndTheEndOfALongStepBackNeedNobody() {
    SteadyClock dating = dating();
    for (Duration step : List.of(YEAR.negated(), Duration.ZERO, Duration.ofMinutes(2))) {
      error = step;
      assertThat(dating.jump()).isNull();
      awake = awake.plusMinutes(1);
      assertThat(dating.instant()).isEqualTo(truth().plus(error));
    }
  }
}
