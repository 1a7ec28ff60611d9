package dev.varve.model;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A transaction was refused because of what the database holds, or contradicts itself. */
public final class ConflictException extends VarveException {
  /** Why the transaction was refused. The order is part of the wire format. */
  public enum Reason {
    CAS,
    UNIQUE,
    KEY_REUSED,
    LOOKUP,
    CONTRADICTION,
    CHANGED,
    /** An entity check or a transaction function refused the change. */
    CHECK,
    /** A request with its key was refused, and nothing shows that this is a new attempt. */
    REFUSED_BEFORE;

    /** Returns the name used in error replies, such as {@code key-reused}. */
    public String label() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * The particulars of a conflict.
   *
   * @param path list positions and map keys that lead from the request to the operation at fault,
   *     starting with {@code "data"}
   */
  public record Detail(
      Reason reason, List<Object> path, @Nullable Object expected, @Nullable Object actual) {}

  private final Detail detail;

  public ConflictException(String message, Detail detail) {
    super(ErrorCode.CONFLICT, message);
    this.detail = detail;
  }

  public Detail detail() {
    return detail;
  }
}
