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

  /**
   * How long ago a key was last refused.
   *
   * @param minMicros at least so long before the answer that says so
   * @param maxMicros at most so long before the question, or null if that is not known
   */
  public record Age(long minMicros, @Nullable Long maxMicros) {}

  private final Detail detail;
  private final @Nullable Age age;

  public ConflictException(String message, Detail detail) {
    this(message, detail, null);
  }

  public ConflictException(String message, Detail detail, @Nullable Age age) {
    super(ErrorCode.CONFLICT, message);
    this.detail = detail;
    this.age = age;
  }

  /** Only the answer to an inquiry over HTTP has one. */
  public @Nullable Age age() {
    return age;
  }

  public Detail detail() {
    return detail;
  }
}
