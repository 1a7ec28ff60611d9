package dev.varve.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A wall clock that follows a step forward only once it has lasted, since instants never go back.
 * Meanwhile it runs on by the timer. The machine's sleep is no such step. Thread-safe.
 */
public final class SteadyClock implements InstantSource {
  public static final InstantSource SYSTEM =
      new SteadyClock(
          InstantSource.system(),
          () -> Duration.ofNanos(System.nanoTime()),
          () -> uptime(Path.of("/proc/uptime")));

  private static final Duration SMALL_STEP = Duration.ofSeconds(1);
  private static final Duration PROBATION = Duration.ofMinutes(1);

  /**
   * What the wall clock is trusted to have shown when the timer, and the uptime, were zero.
   *
   * @param doubtedAt the timer when the wall clock began to disagree, or null while it agrees
   */
  private record Trust(Instant timerZero, Instant boot, @Nullable Duration doubtedAt) {}

  private final InstantSource wall;
  private final Supplier<Duration> timer;
  private final Supplier<Duration> uptime;
  private volatile Trust trust;

  /** Takes a timer that stands still while the machine sleeps, and an uptime that does not. */
  SteadyClock(InstantSource wall, Supplier<Duration> timer, Supplier<Duration> uptime) {
    this.wall = wall;
    this.timer = timer;
    this.uptime = uptime;
    Duration up = uptime.get();
    Duration elapsed = timer.get();
    Instant now = wall.instant();
    this.trust = new Trust(now.minus(elapsed), now.minus(up), null);
  }

  @Override
  public Instant instant() {
    Trust last = trust;
    // In this order, a pause between the two can only look like a step back.
    Instant now = wall.instant();
    Duration elapsed = timer.get();
    Instant expected = last.timerZero.plus(elapsed);
    if (isNear(now, expected)) {
      if (last.doubtedAt != null) {
        trust = new Trust(last.timerZero, last.boot, null);
      }
      return now;
    }
    Duration up = uptime.get();
    Duration doubtedAt = last.doubtedAt == null ? elapsed : last.doubtedAt;
    boolean ahead = now.isAfter(expected);
    if ((ahead && isNear(now, last.boot.plus(up)))
        || elapsed.minus(doubtedAt).compareTo(PROBATION) >= 0) {
      trust = new Trust(now.minus(elapsed), now.minus(up), null);
      return now;
    }
    if (last.doubtedAt == null) {
      trust = new Trust(last.timerZero, last.boot, doubtedAt);
      if (ahead) {
        LoggerFactory.getLogger(SteadyClock.class)
            .warn(
                "The clock has jumped ahead to {}, and is followed if it stays there for {} s",
                now,
                PROBATION.toSeconds());
      }
    }
    return ahead ? expected : now;
  }

  private static boolean isNear(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(SMALL_STEP) <= 0;
  }

  /** Gives zero where the file is hidden or missing. A sleep is then a step like any other. */
  static Duration uptime(Path file) {
    try {
      String seconds = Files.readString(file).split(" ", 2)[0];
      return Duration.parse("PT" + seconds + "S");
    } catch (IOException _) {
      return Duration.ZERO;
    }
  }
}
