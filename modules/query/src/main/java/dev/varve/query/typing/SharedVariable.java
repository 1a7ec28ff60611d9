package dev.varve.query.typing;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import org.jspecify.annotations.Nullable;

/**
 * Marks the refusal of a query that may be sound, where one variable has to hold both inputs and
 * stored values. Its {@code Cases} keep those apart.
 */
public final class SharedVariable extends RuntimeException {
  private SharedVariable() {
    super("a variable holds inputs and stored values", null, false, false);
  }

  static VarveException refusal(String message) {
    return new VarveException(ErrorCode.INVALID, message, new SharedVariable());
  }

  static VarveException ofNames() {
    return refusal(
        "a name of an entity shares a variable with other stored values: use a variable for each"
            + " type, and call entid");
  }

  public static boolean caused(@Nullable Throwable refusal) {
    return refusal != null && (refusal instanceof SharedVariable || caused(refusal.getCause()));
  }
}
