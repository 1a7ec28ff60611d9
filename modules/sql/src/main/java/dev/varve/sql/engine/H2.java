package dev.varve.sql.engine;

import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.h2.api.ErrorCode;
import org.h2.command.query.Query;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.message.DbException;
import org.h2.result.ResultTarget;
import org.h2.value.CompareMode;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A run's use of H2, which joins and filters rows, and works out sets. The run borrows an empty
 * database in memory, adds its tables, and takes them out again. H2 keeps no plan or result beyond
 * that, so one caller's rows cannot reach another. It is public only because H2 calls it.
 */
public final class H2 {
  /** H2's rewrites of conditions are off, since they only help indexes that Varve lacks. */
  private static final String URL =
      "jdbc:h2:mem:;QUERY_CACHE_SIZE=0;OPTIMIZE_OR=FALSE;OPTIMIZE_TWO_EQUALS=FALSE;OPTIMIZE_SIMPLE_SINGLE_ROW_SUBQUERIES=FALSE;TRACE_LEVEL_FILE=0;DB_CLOSE_ON_EXIT=FALSE";

  private static final BlockingQueue<JdbcConnection> IDLE = new ArrayBlockingQueue<>(16);
  private static final ScopedValue<Run> RUN = ScopedValue.newInstance();

  static {
    // H2 would hash each number and text into a cache that all callers share, at a twelfth of a
    // scan.
    System.setProperty("h2.objectCache", "false");
  }

  private final Run run;
  private final Map<String, Query> plans = new HashMap<>();
  private @Nullable SessionLocal session;

  H2(Run run) {
    this.run = run;
  }

  /** Does work that may {@link #stream} these tables. */
  <T> T with(List<Relation> tables, Supplier<T> work) {
    JdbcConnection connection = Objects.requireNonNullElseGet(IDLE.poll(), H2::connect);
    SessionLocal local = (SessionLocal) connection.getSession();
    session = local;
    boolean isSound = false;
    try {
      tables.forEach(table -> local.addLocalTempTable(new H2Table(local, table)));
      T result = ScopedValue.where(RUN, run).call(work::get);
      local.getLocalTempTables().forEach(local::removeLocalTempTable);
      isSound = true;
      return result;
    } catch (DbException e) {
      throw translated(e);
    } finally {
      if (!isSound || !IDLE.offer(connection)) {
        local.close();
      }
    }
  }

  /**
   * Hands on each row until the taker returns false: as it is made, unless the query has sets. The
   * plan is kept until the run ends.
   */
  void stream(String sql, Value[] arguments, Predicate<Value[]> taker) {
    Query query = plans.get(sql);
    if (query == null) {
      query = (Query) Objects.requireNonNull(session).prepare(sql);
      plans.put(sql, query);
    }
    query.getParameters().forEach(each -> each.setValue(arguments[each.getIndex()]));
    try {
      query.query(0, new Target(taker));
    } catch (Enough _) {
      // H2 has no other way to stop, but for a limit, whose rows it would hold.
    }
  }

  /** Works out an expression. */
  Value value(Term term, Value... arguments) {
    List<Value> found = new ArrayList<>(1);
    stream("SELECT " + term, arguments, row -> found.add(row[0]));
    return found.getFirst();
  }

  int compare(Value a, Value b) {
    return Objects.requireNonNull(session).compare(a, b);
  }

  /** Orders rows by one column. */
  Comparator<Value[]> order(int column, Syntax.Order order) {
    Comparator<Value> values = order.isDescending() ? (a, b) -> compare(b, a) : this::compare;
    Comparator<Value> nulls =
        Comparator.comparing(value -> Run.isNull(value) != order.hasNullsFirst());
    return Comparator.comparing(row -> row[column], nulls.thenComparing(values));
  }

  private static JdbcConnection connect() {
    try {
      JdbcConnection connection = new JdbcConnection(URL, new Properties(), "", "", false);
      try (Statement statement = connection.createStatement()) {
        for (Carrier carrier : Carrier.values()) {
          String name = carrier.name();
          statement.execute(
              "CREATE ALIAS GET_%s DETERMINISTIC FOR '%s.get%s'"
                  .formatted(
                      name,
                      H2.class.getName(),
                      name.charAt(0) + name.substring(1).toLowerCase(Locale.ROOT)));
        }
      }
      ((SessionLocal) connection.getSession()).getDatabase().setCompareMode(new ByCodePoint());
      return connection;
    } catch (SQLException e) {
      throw new IllegalStateException("H2 did not start", e);
    }
  }

  /** H2 wraps what its callbacks throw. Its own words are about a text that no caller wrote. */
  private static RuntimeException translated(DbException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SqlException || cause instanceof VarveException) {
        return (RuntimeException) cause;
      } else if (cause instanceof StackOverflowError overflow) {
        throw overflow;
      }
    }
    SqlException refusal =
        switch (failure.getErrorCode()) {
          case ErrorCode.SCALAR_SUBQUERY_CONTAINS_MORE_THAN_ONE_ROW ->
              new SqlException(
                  "21000", "more than one row returned by a subquery used as an expression");
          case ErrorCode.TOO_MANY_COLUMNS_1 -> new SqlException("54011", "too many columns");
          default -> new SqlException("XX000", "the statement could not be run, which is a bug");
        };
    refusal.initCause(failure);
    return refusal;
  }

  public static @Nullable Boolean getBoolean(int callback, Value... arguments) {
    Value result = RUN.get().callBack(callback, arguments);
    return Run.isNull(result) ? null : result.getBoolean();
  }

  public static @Nullable Long getBigint(int callback, Value... arguments) {
    Value result = RUN.get().callBack(callback, arguments);
    return Run.isNull(result) ? null : result.getLong();
  }

  public static @Nullable BigDecimal getNumeric(int callback, Value... arguments) {
    Value result = RUN.get().callBack(callback, arguments);
    return Run.isNull(result) ? null : result.getBigDecimal();
  }

  public static @Nullable Double getDouble(int callback, Value... arguments) {
    Value result = RUN.get().callBack(callback, arguments);
    return Run.isNull(result) ? null : result.getDouble();
  }

  public static @Nullable String getVarchar(int callback, Value... arguments) {
    return RUN.get().callBack(callback, arguments).getString();
  }

  public static byte @Nullable [] getVarbinary(int callback, Value... arguments) {
    Value result = RUN.get().callBack(callback, arguments);
    return Run.isNull(result) ? null : result.getBytesNoCopy();
  }

  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;

    Enough() {
      super(null, null, false, false);
    }
  }

  private record Target(Predicate<Value[]> taker) implements ResultTarget {
    @Override
    public void addRow(Value... row) {
      if (!taker.test(row)) {
        throw new Enough();
      }
    }

    @Override
    public long getRowCount() {
      return 0;
    }

    @Override
    public void limitsWereApplied() {}
  }

  /** H2's own order is that of UTF-16, which puts emoji before some letters. */
  private static final class ByCodePoint extends CompareMode {
    ByCodePoint() {
      super(OFF, 0);
    }

    @Override
    public int compareString(String a, String b, boolean ignoreCase) {
      if (RUN.isBound()) {
        RUN.get().check();
      }
      return Integer.signum(Values.compareText(a, b));
    }
  }
}
