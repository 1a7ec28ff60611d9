package dev.varve.model;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a code that callers act on and a message that names the cause and the place. */
public sealed class VarveException extends RuntimeException permits ConflictException {
  private final ErrorCode code;

  public VarveException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public VarveException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  private VarveException(String message, ErrorCode code) {
    super(message, null, true, false);
    this.code = code;
  }

  /** Returns a refusal with no stack trace, which would be most of what refusing costs. */
  public static VarveException shed(ErrorCode code, String message) {
    return new VarveException(message, code);
  }

  public static VarveException shed(String message) {
    return shed(ErrorCode.OVERLOADED, message);
  }

  public static VarveException invalid(String message) {
    return new VarveException(ErrorCode.INVALID, message);
  }

  public static VarveException corrupt(String message) {
    return new VarveException(ErrorCode.CORRUPT, message);
  }

  /** Unwraps what a future reports. Anything unforeseen becomes {@link ErrorCode#INTERNAL}. */
  public static VarveException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    return failure instanceof VarveException known
        ? known
        : new VarveException(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  public ErrorCode code() {
    return code;
  }

  /** A function may have made it from another exception's message, which can be null. */
  @Override
  public String getMessage() {
    return Objects.requireNonNullElse(super.getMessage(), "no reason was given");
  }
}
