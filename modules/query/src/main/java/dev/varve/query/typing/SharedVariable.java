package dev.varve.query.typing;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import org.jspecify.annotations.Nullable;

/**
 * Marks the refusal of a query that may be sound, if one variable has to hold both inputs and
 * stored values. Its {@code Cases} keep those apart.
 */
public final class SharedVariable extends RuntimeException {
  private final boolean isMismatch;

  private SharedVariable(boolean isMismatch) {
    super("a variable holds values of several types", null, false, false);
    this.isMismatch = isMismatch;
  }

  static VarveException refusal(String message) {
    return new VarveException(ErrorCode.INVALID, message, new SharedVariable(false));
  }

  /** For two types that seem never to meet, which is most likely the caller's mistake. */
  static VarveException mismatch(String message) {
    return new VarveException(ErrorCode.INVALID, message, new SharedVariable(true));
  }

  static VarveException ofNames() {
    return refusal(
        "a name of an entity shares a variable with other stored values: use a variable for each"
            + " type, and call entid");
  }

  public static boolean caused(@Nullable Throwable refusal) {
    return refusal != null && (refusal instanceof SharedVariable || caused(refusal.getCause()));
  }

  public static boolean isMismatch(@Nullable Throwable refusal) {
    return refusal instanceof SharedVariable cause
        ? cause.isMismatch
        : refusal != null && isMismatch(refusal.getCause());
  }
}
