package dev.varve.seal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.varve.model.VarveException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Calls to PostgreSQL on a borrowed connection.
 *
 * <p>They run on a thread of their own, so the caller keeps its deadline whatever the driver waits
 * for. A call that is given up is cancelled: a session that waits for a standby does not notice
 * that its socket has closed, and would stay until the server had no connections left.
 */
final class Sql {
  interface Work<A, T> {
    T apply(A on) throws SQLException;
  }

  private static final int CANCEL_EVERY_MS = 250;
  private static final int CANCEL_FOR_MS = 5_000;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("varve-seal-", 0).factory());

  private final Connection connection;
  private volatile @Nullable Statement running;
  private volatile boolean givenUp;

  private Sql(Connection connection) {
    this.connection = connection;
  }

  /** Runs statements that each stand alone, at one round trip each. */
  static <T> T call(DataSource source, int timeoutMs, Work<Sql, T> work) throws SQLException {
    Sql sql = new Sql(source.getConnection());
    Future<T> done =
        THREADS.submit(() -> {
          try (Connection connection = sql.connection) {
            connection.setNetworkTimeout(Runnable::run, timeoutMs + CANCEL_FOR_MS);
            connection.setAutoCommit(true);
            return work.apply(sql);
          }
        });
    try {
      return done.get(timeoutMs, MILLISECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : VarveException.from(e);
    } catch (TimeoutException e) {
      sql.giveUp(done);
      throw new SQLException("it did not answer within " + timeoutMs / 1000 + " s", e);
    } catch (InterruptedException e) {
      sql.giveUp(done);
      Thread.currentThread().interrupt();
      throw new SQLException("the call was interrupted", e);
    }
  }

  /** Runs a transaction that is durable on return, whatever the server's or the pool's defaults. */
  <T> T transact(Work<Sql, T> work) throws SQLException {
    return transact("on", work);
  }

  /** Runs a transaction that waits for no standby, for what can be worked out again. */
  <T> T transactLocally(Work<Sql, T> work) throws SQLException {
    return transact("local", work);
  }

  private <T> T transact(String synchronous, Work<Sql, T> work) throws SQLException {
    connection.setAutoCommit(false);
    try {
      run(
          "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL client_min_messages = warning;"
              + "SET LOCAL synchronous_commit = "
              + synchronous);
      T result = work.apply(this);
      commit();
      connection.setAutoCommit(true);
      return result;
    } catch (RuntimeException | SQLException e) {
      try {
        connection.rollback();
      } catch (SQLException broken) {
        e.addSuppressed(broken);
      }
      throw e;
    }
  }

  /** PostgreSQL answers a cancelled wait for the standby with success, and a warning. */
  private void commit() throws SQLException {
    // Unlike Connection.commit, a statement can be cancelled.
    try (PreparedStatement statement = connection.prepareStatement("COMMIT")) {
      execute(statement);
      SQLWarning warning = statement.getWarnings();
      if (warning != null) {
        throw new SQLException("the commit may not be durable: " + warning.getMessage());
      }
    }
  }

  void run(String text, Object... arguments) throws SQLException {
    rows(text, row -> row, arguments);
  }

  List<String> texts(String query, Object... arguments) throws SQLException {
    return rows(query, row -> row.getString(1), arguments);
  }

  <T> List<T> rows(String text, Work<ResultSet, T> reader, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      List<T> rows = new ArrayList<>();
      ResultSet found = execute(statement) ? statement.getResultSet() : null;
      while (found != null && found.next()) {
        rows.add(reader.apply(found));
      }
      return rows;
    }
  }

  Object array(String type, Object[] items) throws SQLException {
    return connection.createArrayOf(type, items);
  }

  private boolean execute(PreparedStatement statement) throws SQLException {
    running = statement;
    if (givenUp) {
      throw new SQLException("the call was given up");
    }
    return statement.execute();
  }

  /** Waits a moment for the cancellation, since a command exits as soon as it has failed. */
  private void giveUp(Future<?> done) {
    givenUp = true;
    Future<?> cancelling =
        THREADS.submit(() -> {
          // The driver ignores a cancellation that comes just before its statement starts.
          do {
            Statement statement = running;
            if (statement != null) {
              statement.cancel();
            }
          } while (!ends(done));
          return null;
        });
    ends(cancelling);
  }

  private static boolean ends(Future<?> task) {
    try {
      task.get(CANCEL_EVERY_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // The caller has its failure already.
    }
    return task.isDone();
  }
}
