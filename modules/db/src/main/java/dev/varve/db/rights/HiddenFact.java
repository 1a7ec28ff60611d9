package dev.varve.db.rights;

import org.jspecify.annotations.Nullable;

/**
 * The cause of a {@link Rights#strict strict view's} refusal. That refusal decides the transaction,
 * even if the code that was reading catches it. Thread-safe.
 */
public final class HiddenFact extends Exception {
  private volatile boolean isDismissed;

  HiddenFact() {
    super(null, null, false, false);
  }

  /** Tells whether a failure is such a refusal, and has not been dismissed. */
  public static boolean wasMet(@Nullable Throwable failure) {
    return failure != null && failure.getCause() instanceof HiddenFact met && !met.isDismissed;
  }

  /**
   * Takes back the refusal of a read that nobody has asked for yet, and tells whether it is one.
   */
  public static boolean dismiss(Throwable failure) {
    if (failure.getCause() instanceof HiddenFact met) {
      met.isDismissed = true;
      return true;
    }
    return false;
  }
}
