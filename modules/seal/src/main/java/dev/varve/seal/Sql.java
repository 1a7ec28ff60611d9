package dev.varve.seal;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** One borrowed connection to PostgreSQL. Whatever goes wrong with it is {@code UNAVAILABLE}. */
final class Sql {
  private static final int TIMEOUT_MS = 5_000;
  private static final int MAINTENANCE_TIMEOUT_MS = 600_000;

  interface Work<T> {
    T run(Sql sql) throws SQLException;
  }

  interface Row<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  private Sql(Connection connection) {
    this.connection = connection;
  }

  /** Runs statements that each stand alone, at one round trip each. */
  static <T> T read(DataSource source, Work<T> work) {
    return borrow(source, TIMEOUT_MS, work);
  }

  static <T> T maintain(DataSource source, Work<T> work) {
    return borrow(source, MAINTENANCE_TIMEOUT_MS, work);
  }

  /** Runs a transaction that is durable on return, whatever the server's or the pool's defaults. */
  static <T> T write(DataSource source, Work<T> work) {
    return read(
        source,
        sql -> {
          sql.connection.setAutoCommit(false);
          sql.run(
              "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = on");
          try {
            T result = work.run(sql);
            sql.connection.commit();
            return result;
          } catch (RuntimeException e) {
            sql.connection.rollback();
            throw e;
          }
        });
  }

  private static <T> T borrow(DataSource source, int timeoutMs, Work<T> work) {
    try (Connection connection = source.getConnection()) {
      connection.setNetworkTimeout(Runnable::run, timeoutMs);
      connection.setAutoCommit(true);
      return work.run(new Sql(connection));
    } catch (SQLException e) {
      String why =
          "42P01".equals(e.getSQLState())
              ? "it has no tables: run varve seal init"
              : e.getMessage();
      throw new VarveException(ErrorCode.UNAVAILABLE, "the key store failed: " + why, e);
    }
  }

  void run(String text, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      bind(statement, arguments).execute();
    }
  }

  <T> List<T> rows(String text, Row<T> reader, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text);
        ResultSet found = bind(statement, arguments).executeQuery()) {
      List<T> rows = new ArrayList<>();
      while (found.next()) {
        rows.add(reader.read(found));
      }
      return rows;
    }
  }

  private PreparedStatement bind(PreparedStatement statement, Object[] arguments)
      throws SQLException {
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(
          i + 1,
          arguments[i] instanceof List<?> subjects
              ? connection.createArrayOf("uuid", subjects.toArray())
              : arguments[i]);
    }
    return statement;
  }
}
