package dev.varve.sql.engine;

/** A refusal, with PostgreSQL's SQLSTATE for its kind. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String state;

  public SqlException(String state, String message) {
    super(message);
    this.state = state;
  }

  /** Refuses what PostgreSQL might accept. */
  public static SqlException unsupported(String what) {
    return new SqlException("0A000", what + " is not supported");
  }

  public static SqlException cancelled() {
    return new SqlException("57014", "canceling statement due to user request");
  }

  public static SqlException timeout() {
    return new SqlException("57014", "canceling statement due to statement timeout");
  }

  public String state() {
    return state;
  }

  /** JDBC prepares a statement anew on these words. */
  public static SqlException stale() {
    return new SqlException("0A000", "cached plan must not change result type");
  }

  public boolean isStale() {
    return String.valueOf(getMessage()).equals(stale().getMessage());
  }
}
