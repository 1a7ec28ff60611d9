package dev.varve.runtime;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's doubt of its machine's clock. Meanwhile {@link Host#wallMicros} runs on by the timer.
 */
public interface ClockDoubt {
  /** That of a node whose clock is always believed. */
  ClockDoubt NONE =
      new ClockDoubt() {
        @Override
        public @Nullable Jump jump() {
          return null;
        }

        @Override
        public void accept() {}

        @Override
        public void doubt(Duration lead) {}
      };

  /**
   * A step ahead that the machine's timers did not count.
   *
   * @param shown what the machine's clock says now
   * @param lead how much of the step has yet to be followed
   */
  record Jump(Instant shown, Duration lead, Duration lasted) {
    /** A node never follows a step past this by itself. */
    public static final Duration LARGE = Duration.ofMinutes(5);

    private static final Duration GRACE = Duration.ofMinutes(5);

    public boolean isLarge() {
      return lead.compareTo(LARGE) > 0;
    }

    /** Tells whether writes must stop. If the clock is right, the timer dates them far behind. */
    public boolean stopsWrites() {
      return isLarge() && lasted.compareTo(GRACE) >= 0;
    }

    public String describe() {
      return "its clock has jumped ahead to "
          + shown.truncatedTo(ChronoUnit.SECONDS)
          + ". Mend the clock, or if it is right, run \"varve accept-clock\" (for an embedded database, close it and delete its file \"clock\")";
    }
  }

  static ClockDoubt of(Host host) {
    return host.shared(ClockDoubt.class, () -> NONE);
  }

  /** Returns the jump that is not being followed, if there is one. */
  @Nullable Jump jump();

  /**
   * Returns how far the node's time is behind its machine's clock. A step that only undoes an
   * earlier one is no {@link #jump}, but is held back for a minute too.
   */
  default Duration heldBack() {
    Jump jump = jump();
    return jump == null ? Duration.ZERO : jump.lead();
  }

  /** Tells whether the node began with no record of its clock at most so long ago. */
  default boolean beganWithin(Duration span) {
    return false;
  }

  /** Follows the machine's clock from here. */
  void accept();

  /** Takes the node's time to be ahead by so much, or behind, and its machine's to have stepped. */
  void doubt(Duration lead);
}
