package dev.varve.server.auth;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;

/**
 * The error of a write that may have a key, and whose token lacks the role. It cannot be {@code
 * FORBIDDEN}, which settles a key, since the writer never hears of it.
 */
public final class WriteRole {
  /** What such an error gives as its reason. */
  public static final String REASON = "role";

  private WriteRole() {}

  /** Takes a refusal of the token, and returns one that settles nothing. */
  public static VarveException unsettled(VarveException refusal) {
    return refusal.code() == ErrorCode.FORBIDDEN
        ? new VarveException(ErrorCode.UNAUTHORIZED, refusal.getMessage(), refusal)
        : refusal;
  }

  public static boolean isLacking(VarveException e) {
    return e.code() == ErrorCode.UNAUTHORIZED
        && e.getCause() instanceof VarveException cause
        && cause.code() == ErrorCode.FORBIDDEN;
  }
}
