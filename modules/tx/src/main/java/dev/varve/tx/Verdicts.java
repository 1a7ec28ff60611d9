package dev.varve.tx;

import dev.varve.model.VarveException;

/** Tells refusals from faults. */
public final class Verdicts {
  private Verdicts() {}

  /** Tells whether a failure is the rules' verdict on a request, rather than trouble in reading. */
  public static boolean isVerdict(VarveException e) {
    return switch (e.code()) {
      case INVALID, CONFLICT, TOO_LARGE, FORBIDDEN -> true;
      default -> false;
    };
  }
}
