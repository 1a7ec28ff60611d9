package dev.varve.sql.engine;

import dev.varve.api.Database;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One connection's queries. It is for one thread at a time, but for {@link #cancel}. Its calls
 * throw {@link SqlException}, or the {@code VarveException} of a read that failed.
 */
public interface Session extends AutoCloseable {
  /**
   * Parses one statement, and refuses any but a query.
   *
   * @param declared the types of {@code $1} and on. One that is null or left out is inferred
   */
  Prepared prepare(Context context, String sql, List<@Nullable SqlType> declared);

  /** Makes the call in progress throw, if there is one. Any thread may ask, again and again. */
  void cancel();

  @Override
  void close();

  /**
   * What a statement runs on.
   *
   * @param db a viewer's database, at the statement's basis
   * @param start what {@code now()} gives
   * @param limit the time that one call of the engine may take
   * @param setting gives a setting's value, or throws, as {@code current_setting} does
   */
  record Context(
      Database db,
      String user,
      ZoneId zone,
      Instant start,
      Duration limit,
      UnaryOperator<String> setting) {}

  /** A column of an answer. */
  record Column(String name, SqlType type) {}

  /** A query that may run many times, on any database. It needs no closing. */
  interface Prepared {
    List<SqlType> parameters();

    List<Column> columns();

    /**
     * Starts a run that shares no result with any other. Several may be open at once. It throws if
     * this database's schema would give the answer other columns.
     */
    Rows run(Context context, List<@Nullable Object> arguments);
  }

  /** An answer, whose values have the classes that {@link SqlType} names. */
  interface Rows extends AutoCloseable {
    /** Returns null after the last row. */
    @Nullable Object @Nullable [] next();

    @Override
    void close();
  }
}
