package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;

/**
 * Marks a call that failed because no process is at its address: the machine there refused the
 * connection, or hung up before a greeting. That is the only failure which shows that a node is
 * gone. Any other, such as a connection, handshake or name look-up that timed out, may come from a
 * node that is only slow, or from the caller's own trouble.
 */
public final class Refusal extends Exception {
  private Refusal(String message) {
    super(message, null, false, false);
  }

  /** Returns the {@code UNAVAILABLE} failure of a refused call. */
  public static VarveException failure(String message) {
    return new VarveException(ErrorCode.UNAVAILABLE, message, new Refusal(message));
  }

  /** Tells whether a call failed for a refusal. */
  public static boolean caused(Throwable failure) {
    return VarveException.from(failure).getCause() instanceof Refusal;
  }
}
