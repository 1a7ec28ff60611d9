package dev.varve.datomic;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What one system made of a request: an answer, or else the reason why it refused. */
record Outcome(Object answer, String refusal) {
  /** Anything but a refusal of the request is a bug, and is let through. */
  static Outcome ofVarve(Supplier<Object> request) {
    try {
      return new Outcome(request.get(), null);
    } catch (VarveException e) {
      if (e.code() != ErrorCode.INVALID && e.code() != ErrorCode.CONFLICT) {
        throw e;
      }
      return new Outcome(null, e.getMessage());
    }
  }

  static Outcome ofDatomic(Callable<Object> request) {
    try {
      return new Outcome(request.call(), null);
    } catch (Exception | AssertionError | StackOverflowError e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      return new Outcome(null, cause.toString());
    }
  }

  boolean refused() {
    return refusal != null;
  }

  Outcome map(UnaryOperator<Object> change) {
    return refused() ? this : new Outcome(change.apply(answer), null);
  }

  @Override
  public String toString() {
    return refused() ? "refused: " + refusal : Answers.text(answer);
  }
}
