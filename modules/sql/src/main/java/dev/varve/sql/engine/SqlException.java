package dev.varve.sql.engine;

/** A refusal, with PostgreSQL's SQLSTATE for its kind. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String state;

  public SqlException(String state, String message) {
    super(message);
    this.state = state;
  }

  public String state() {
    return state;
  }
}
