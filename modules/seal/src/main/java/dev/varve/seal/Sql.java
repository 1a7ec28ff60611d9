package dev.varve.seal;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Calls to PostgreSQL on a borrowed connection. */
record Sql(Connection connection) {
  interface Work<A, T> {
    T apply(A on) throws SQLException;
  }

  /** Runs a transaction that is durable on return, whatever the server's or the pool's defaults. */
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
