package dev.varve.runtime.system;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A wall clock that follows a step forward only once it has lasted, since instants never go back.
 * Meanwhile it runs on by the timer. The machine's sleep is no such step. A clock that dates
 * transactions never follows a large step by itself, and a smaller one only at a hundredth of the
 * speed of time. Thread-safe.
 */
public final class SteadyClock implements InstantSource, ClockDoubt {
  public static final InstantSource SYSTEM = system(false);

  /** One line: the id of the machine's boot, the fields of a {@link Trust}, and {@link #began}. */
  private static final String FILE = "clock";

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private static final Duration SMALL_STEP = Duration.ofSeconds(1);
  private static final Duration PROBATION = Duration.ofMinutes(1);
  private static final int TIME_TO_CATCH_UP = 100;

  /**
   * What the wall clock is trusted to have shown when the timer, and the uptime, were zero.
   *
   * @param doubtedAt the timer when the wall clock began to disagree, or null while it agrees
   * @param setBack how far it has followed the wall clock back. Undoing that is no large step
   */
  private record Trust(
      Instant timerZero, Instant boot, @Nullable Duration doubtedAt, Duration setBack) {
    Trust doubted(@Nullable Duration at) {
      return new Trust(timerZero, boot, at, setBack);
    }
  }

  private final InstantSource wall;
  private final Supplier<Duration> timer;
  private final Supplier<Duration> uptime;
  private final boolean dates;
  private volatile Trust trust;
  private @Nullable Trust kept;

  /** The timer when its record began, or null if that was in an earlier boot or release. */
  private volatile @Nullable Duration began;

  /** Takes a timer that stands still while the machine sleeps, and an uptime that does not. */
  SteadyClock(InstantSource wall, Supplier<Duration> timer, Supplier<Duration> uptime) {
    this(wall, timer, uptime, false);
  }

  SteadyClock(
      InstantSource wall, Supplier<Duration> timer, Supplier<Duration> uptime, boolean dates) {
    this.dates = dates;
    this.wall = wall;
    this.timer = timer;
    this.uptime = uptime;
    this.trust = believed();
    this.began = timer.get();
  }

  private Trust believed() {
    Duration up = uptime.get();
    Duration elapsed = timer.get();
    Instant now = wall.instant();
    return new Trust(now.minus(elapsed), now.minus(up), null, Duration.ZERO);
  }

  /** Returns a clock that dates transactions, and believes the machine's as it is now. */
  public static SteadyClock dating() {
    return system(true);
  }

  private static SteadyClock system(boolean dates) {
    return new SteadyClock(
        InstantSource.system(),
        () -> Duration.ofNanos(System.nanoTime()),
        () -> uptime(Path.of("/proc/uptime")),
        dates);
  }

  /**
   * Returns a clock that goes on from the last one in a directory, unless the machine has
   * restarted.
   */
  public static SteadyClock resumed(Path directory) {
    SteadyClock clock = dating();
    try {
      clock.resume(Files.readString(directory.resolve(FILE)), bootId());
    } catch (IOException | DateTimeException e) {
      LoggerFactory.getLogger(SteadyClock.class).debug("The clock is believed: {}", e.toString());
    }
    return clock;
  }

  /** Has the next clock in a directory believe the machine's. */
  public static void forget(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE));
  }

  void resume(String line, String bootId) {
    String[] fields = line.split(" ", -1);
    if (fields.length < 4) {
      return;
    }
    if (!fields[0].equals(bootId)) {
      began = null;
      return;
    }
    Instant timerZero = Instant.parse(fields[1]);
    Instant boot = Instant.parse(fields[2]);
    Instant afterSleep = boot.plus(Duration.between(trust.boot, trust.timerZero));
    timerZero = afterSleep.isAfter(timerZero) ? afterSleep : timerZero;
    Duration setBack = fields.length > 4 ? Duration.parse(fields[4]) : Duration.ZERO;
    trust =
        trust.timerZero.isAfter(timerZero.plus(dates ? SMALL_STEP : PROBATION))
            ? new Trust(timerZero, boot, reading(fields[3]), setBack)
            : new Trust(
                trust.timerZero,
                trust.boot,
                null,
                behind(trust.timerZero, timerZero.plus(setBack)));
    began = fields.length > 5 ? reading(fields[5]) : null;
  }

  private static @Nullable Duration reading(String field) {
    return field.equals("null") ? null : Duration.parse(field);
  }

  String line(String bootId) {
    Trust now = trust;
    return "%s %s %s %s %s %s"
        .formatted(bootId, now.timerZero, now.boot, now.doubtedAt, now.setBack, began);
  }

  /** Keeps what it trusts on a host's disk, for {@link #resumed}, as long as the host runs. */
  public void keepOn(Host host) {
    keep(host.disk());
    host.newLoop("clock").every(SMALL_STEP, () -> keep(host.disk()));
  }

  private void keep(Disk disk) {
    Trust now = trust;
    try {
      if (!now.equals(kept)) {
        disk.replace(FILE, line(bootId()).getBytes(StandardCharsets.UTF_8));
        kept = now;
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SteadyClock.class).debug("Cannot keep the clock: {}", e.toString());
    }
  }

  private static String bootId() throws IOException {
    return Files.readString(BOOT_ID).strip();
  }

  /** Blocks until a large jump has ended or is followed. Throws if it outlasts the probation. */
  public void awaitTrust(Host host) {
    while (!isNear(wall.instant(), instant())) {
      Jump jump = jump();
      if (jump != null && !jump.isLarge()) {
        return;
      }
      if (jump != null && jump.lasted().compareTo(PROBATION) >= 0) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, "the database cannot be opened: " + jump.describe());
      }
      host.await(host.delay(SMALL_STEP));
    }
  }

  @Override
  public @Nullable Jump jump() {
    Instant steady = instant();
    Trust last = trust;
    Instant shown = wall.instant();
    Duration elapsed = timer.get();
    return last.doubtedAt != null && isPast(SMALL_STEP, shown, last.timerZero.plus(elapsed), last)
        ? new Jump(shown, Duration.between(steady, shown), elapsed.minus(last.doubtedAt))
        : null;
  }

  @Override
  public boolean beganWithin(Duration span) {
    Duration first = began;
    return first != null && timer.get().minus(first).compareTo(span) <= 0;
  }

  @Override
  public void accept() {
    trust = believed();
  }

  @Override
  public void doubt(Duration lead) {
    Instant right = instant().minus(lead);
    Trust last = trust;
    // Or it would undo a step back by itself, once its probation is over.
    trust = new Trust(last.timerZero, last.boot, last.doubtedAt, Duration.ZERO);
    Duration ahead = Duration.between(right, instant());
    last = trust;
    trust =
        new Trust(
            last.timerZero.minus(ahead), last.boot.minus(ahead), last.doubtedAt, Duration.ZERO);
  }

  @Override
  public Duration heldBack() {
    return behind(instant(), wall.instant());
  }

  private boolean isPast(Duration step, Instant shown, Instant expected, Trust last) {
    return dates && shown.isAfter(expected.plus(undone(shown, expected, last)).plus(step));
  }

  /** A large step that ends far short of where the clock once was is no undoing of anything. */
  private static Duration undone(Instant shown, Instant expected, Trust last) {
    return shown.isAfter(expected.plus(Jump.LARGE))
            && shown.isBefore(expected.plus(last.setBack).minus(Jump.LARGE))
        ? Duration.ZERO
        : last.setBack;
  }

  private static Duration behind(Instant one, Instant other) {
    return one.isBefore(other) ? Duration.between(one, other) : Duration.ZERO;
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
        trust = last.doubted(null);
      }
      return now;
    }
    Duration up = uptime.get();
    Instant afterSleep = last.boot.plus(up);
    // The timer is read again, so that a pause since its first reading is not taken for a sleep.
    Instant zeroAfterSleep = afterSleep.minus(timer.get());
    if (zeroAfterSleep.isAfter(last.timerZero.plus(SMALL_STEP))) {
      last = new Trust(zeroAfterSleep, last.boot, last.doubtedAt, last.setBack);
      trust = last;
      expected = zeroAfterSleep.plus(elapsed);
    }
    Duration doubtedAt = last.doubtedAt == null ? elapsed : last.doubtedAt;
    boolean ahead = now.isAfter(expected);
    Duration overdue = elapsed.minus(doubtedAt).minus(PROBATION);
    Instant furthest =
        overdue.isNegative() || isPast(Jump.LARGE, now, expected, last)
            ? expected
            : expected.plus(last.setBack).plus(overdue.dividedBy(TIME_TO_CATCH_UP));
    if (isNear(now, expected)
        || (ahead && isNear(now, afterSleep))
        || (!overdue.isNegative() && !(dates && now.isAfter(furthest.plus(SMALL_STEP))))) {
      trust =
          new Trust(
              now.minus(elapsed), now.minus(up), null, behind(now, expected.plus(last.setBack)));
      return now;
    }
    if (last.doubtedAt == null) {
      trust = last.doubted(doubtedAt);
      if (ahead) {
        LoggerFactory.getLogger(SteadyClock.class)
            .warn("The clock has jumped ahead to {}, and is not followed for now", now);
      }
    }
    return ahead ? furthest : now;
  }

  private static boolean isNear(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(SMALL_STEP) <= 0;
  }

  /** Gives zero where the file is hidden or missing. A sleep is then a step like any other. */
  static Duration uptime(Path file) {
    try {
      String seconds = Files.readString(file).split(" ", 2)[0];
      return Duration.parse("PT" + seconds + "S");
    } catch (IOException ignored) {
      return Duration.ZERO;
    }
  }
}
