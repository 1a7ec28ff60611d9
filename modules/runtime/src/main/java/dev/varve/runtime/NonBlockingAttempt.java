package dev.varve.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread that must not block try a read that usually needs only memory, which saves handing
 * it to another thread and back. The attempt is dropped where it would wait or grow long, so the
 * work must be safe to start again. Fetches that it began go on, and the second try finds them.
 */
public final class NonBlockingAttempt {
  private static final ThreadScoped<Unit> HURRIED = new ThreadScoped<>();

  /** Unwinds an attempt, past the handlers that would report a failure or retry. */
  private static final class GivenUp extends Error {
    GivenUp() {
      super("the attempt would be slow", null, false, false);
    }
  }

  private NonBlockingAttempt() {}

  /** Returns what the work does, or null if it came to {@link #beforeSlowWork}. */
  public static <T> @Nullable T attempt(Supplier<T> work) {
    try {
      return HURRIED.call(Unit.UNIT, work::get);
    } catch (GivenUp ignored) {
      return null;
    }
  }

  /** Tells whether this thread is making an attempt. */
  public static boolean isActive() {
    return HURRIED.isBound();
  }

  /**
   * Ends this thread's attempt, if it is making one. Like blocking, it must not happen in a
   * future's callback. {@link Host#await} calls it before it blocks.
   */
  public static void beforeSlowWork() {
    if (isActive()) {
      throw new GivenUp();
    }
  }
}
