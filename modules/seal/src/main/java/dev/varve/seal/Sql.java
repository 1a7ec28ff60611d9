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

/** Calls to PostgreSQL on a borrowed connection. Whatever goes wrong there is UNAVAILABLE. */
record Sql(Connection connection) {
  static final int QUICK_MS = 5_000;
  static final int SLOW_MS = 600_000;

  interface Work<A, T> {
    T apply(A on) throws SQLException;
  }

  /** Runs statements that each stand alone, at one round trip each. */
  static <T> T call(DataSource source, int timeoutMs, Work<Sql, T> work) {
    try (Connection connection = source.getConnection()) {
      connection.setNetworkTimeout(Runnable::run, timeoutMs);
      connection.setAutoCommit(true);
      return work.apply(new Sql(connection));
    } catch (SQLException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the key store failed: " + e.getMessage(), e);
    }
  }

  /** Runs a transaction that is durable on return, whatever the server's or the pool's defaults. */
  static <T> T transact(DataSource source, Work<Sql, T> work) {
    return call(source, QUICK_MS, sql -> sql.transact(work));
  }

  <T> T transact(Work<Sql, T> work) throws SQLException {
    connection.setAutoCommit(false);
    run("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = on");
    try {
      T result = work.apply(this);
      connection.commit();
      return result;
    } catch (RuntimeException e) {
      connection.rollback();
      throw e;
    }
  }

  void run(String text, Object... arguments) throws SQLException {
    rows(text, row -> row, arguments);
  }

  <T> List<T> rows(String text, Work<ResultSet, T> reader, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      List<T> rows = new ArrayList<>();
      ResultSet found = statement.execute() ? statement.getResultSet() : null;
      while (found != null && found.next()) {
        rows.add(reader.apply(found));
      }
      return rows;
    }
  }
}
