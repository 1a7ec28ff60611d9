package dev.varve.sql.engine;

import dev.varve.api.Database;
import dev.varve.query.value.TimeZones;
import dev.varve.query.value.Zone;
import dev.varve.runtime.HeapBudget;
import dev.varve.sql.engine.Syntax.Query;
import io.netty.buffer.ByteBufUtil;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries within a share of memory. A call throws {@link SqlException}, or the {@code
 * VarveException} of a read that failed, and ends if its thread is interrupted. Thread-safe.
 */
public final class Engine {
  public static final Engine SHARED =
      new Engine(new Memory(HeapBudget.PROCESS, Runtime.getRuntime().maxMemory() / 4));

  /**
   * What a statement runs on.
   *
   * @param db a viewer's database, at the statement's basis
   * @param start what {@code now()} gives
   * @param limit the time that one call of the engine may take
   * @param setting gives a setting's value, or throws, as {@code current_setting} does
   */
  public record Context(
      Database db,
      String user,
      Zone zone,
      Instant start,
      Duration limit,
      UnaryOperator<String> setting) {
    Context within(Duration left) {
      return new Context(db, user, zone, start, left, setting);
    }
  }

  /** A column of an answer. */
  public record Column(String name, SqlType type) {}

  /** A statement's arguments, which may be read only once their types are known. */
  public interface Arguments {
    /** Counts from 0. */
    @Nullable Object value(int index, SqlType type, Zone zone);
  }

  private static final int MAX_HEADING = 1 << 20;
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d{1,5})");

  private final Memory memory;

  Engine(Memory memory) {
    this.memory = memory;
  }

  /** As the other form, with no arguments. */
  public Prepared prepare(Context context, String sql, List<@Nullable SqlType> declared) {
    return prepare(context, sql, declared, null);
  }

  /**
   * Parses one statement, and refuses any but a query.
   *
   * @param declared the types of {@code $1} and on. One that is null or left out is inferred
   * @param arguments with none, a table as of a parameter has the columns of the basis, or else
   *     those of the latest schema that suits the statement
   */
  public Prepared prepare(
      Context context,
      String sql,
      List<@Nullable SqlType> declared,
      @Nullable Arguments arguments) {
    long startNs = System.nanoTime();
    Assumption moment = new Assumption(context.db());
    SqlException first = null;
    while (true) {
      try {
        return within(
            context.within(context.limit.minusNanos(System.nanoTime() - startNs)),
            run -> describe(run, sql, declared, arguments, moment));
      } catch (SqlException e) {
        if (!e.state().startsWith("42")) {
          throw e;
        }
        first = Objects.requireNonNullElse(first, e);
        if (!moment.goBack()) {
          throw first;
        }
      }
    }
  }

  private Prepared describe(
      Run run,
      String sql,
      List<@Nullable SqlType> declared,
      @Nullable Arguments arguments,
      Assumption moment) {
    run.check();
    run.unknownMoment = moment;
    try (run.memory) {
      Query query = QueryParser.parse(sql);
      List<@Nullable SqlType> known = declared;
      if (mayLackTypes(sql, declared)) {
        Translator inferring = new Translator(run, declared, arguments, true);
        inferring.table(query, null);
        known = inferring.parameters;
      }
      List<SqlType> types =
          known.stream().map(type -> Objects.requireNonNullElse(type, SqlType.TEXT)).toList();
      List<Column> columns =
          new Translator(run, types, arguments, false).table(query, null).columns();
      if (columns.stream().mapToLong(each -> each.name().length()).sum() > MAX_HEADING) {
        throw new SqlException(
            "54000", "an answer's names may have " + MAX_HEADING + " characters in all");
      }
      return new Prepared(
          this, sql, new SoftReference<>(query), types, columns, run.context.zone().version());
    }
  }

  /** The moment that stands for a parameter with no value yet. A run checks what came of it. */
  private static final class Assumption implements Supplier<Database> {
    private Database db;
    private boolean isUsed;

    Assumption(Database db) {
      this.db = db;
    }

    @Override
    public Database get() {
      isUsed = true;
      return db;
    }

    /** Moves to the schema before, and tells whether that is worth a try. */
    boolean goBack() {
      long changed = isUsed ? Math.min(db.schema().t(), db.t()) : 0;
      db = changed > 0 ? db.asOf(changed - 1) : db;
      return changed > 0;
    }
  }

  private static boolean mayLackTypes(String sql, List<@Nullable SqlType> declared) {
    return PARAMETER
        .matcher(sql)
        .results()
        .mapToInt(each -> Integer.parseInt(each.group(1)) - 1)
        .anyMatch(i -> i < 0 || i >= declared.size() || declared.get(i) == null);
  }

  /** Gives back the run's memory if the work fails. */
  private <T> T within(Context context, Function<Run, T> work) {
    Run run = new Run(context, memory.new Account());
    T result = null;
    try {
      result = work.apply(run);
      return result;
    } catch (StackOverflowError _) {
      throw new SqlException("54001", "the statement is nested too deeply");
    } finally {
      if (result == null) {
        run.memory.close();
      }
    }
  }

  /**
   * A query that may run many times, on any database. It keeps only its text, and its syntax while
   * memory lasts: each run translates it anew, for its own database and arguments.
   */
  public record Prepared(
      Engine engine,
      String sql,
      SoftReference<Query> parsed,
      List<SqlType> parameters,
      List<Column> columns,
      TimeZones zones) {
    /**
     * Makes a whole answer, which shares nothing with any other. Several may be open at once. It
     * throws if this database's schema would give the answer other columns, or its arguments other
     * time zones.
     */
    public Rows run(Context context, List<@Nullable Object> arguments) {
      if (arguments.size() != parameters.size()) {
        throw new SqlException(
            "42P02", "the statement takes %d parameters".formatted(parameters.size()));
      }
      return engine.within(
          context,
          run -> {
            Translator translator =
                new Translator(run, parameters, (i, _, _) -> arguments.get(i), false);
            Query query = Objects.requireNonNullElseGet(parsed.get(), () -> QueryParser.parse(sql));
            Translator.Table table = translator.table(query, null);
            if (!table.columns().equals(columns) || !zones.equals(context.zone().version())) {
              throw SqlException.stale();
            }
            Iterator<Value[]> rows =
                run.h2.with(translator.relations, () -> table.source().scan(new BitSet()));
            return new Rows(columns, rows, run.memory);
          });
    }
  }

  /** An answer, whose values have the classes that {@link SqlType} names. */
  public static final class Rows implements AutoCloseable {
    /** A value's length, and the text of any but a text, bytes or a decimal. */
    private static final int SHORT_VALUE_BYTES = 80;

    private final List<Column> columns;
    private final Queue<Value[]> rows = new ArrayDeque<>();
    private final Memory.Account memory;

    private Rows(List<Column> columns, Iterator<Value[]> all, Memory.Account memory) {
      this.columns = columns;
      this.memory = memory;
      all.forEachRemaining(rows::add);
      memory.keepOnly(rows.stream().mapToLong(Memory::bytes).sum());
    }

    /**
     * Returns at least the bytes of the widest row, as PostgreSQL's protocol sends it.
     *
     * @throws SqlException if a text cannot be sent so
     */
    public long widest(IntPredicate isBinary) {
      long widest = 0;
      for (Value[] row : rows) {
        long bytes = 0;
        for (int i = 0; i < row.length; i++) {
          bytes += SHORT_VALUE_BYTES + longBytes(row[i], isBinary.test(i));
        }
        widest = Math.max(widest, bytes);
      }
      return widest;
    }

    private static long longBytes(Value value, boolean isBinary) {
      return switch (value.getValueType()) {
        case Value.VARCHAR -> ByteBufUtil.utf8Bytes(Texts.withoutNul(value.getString()));
        case Value.VARBINARY -> (isBinary ? 1L : 2L) * value.getBytesNoCopy().length;
        case Value.NUMERIC ->
            (long) value.getBigDecimal().precision() + Math.abs(value.getBigDecimal().scale());
        default -> 0;
      };
    }

    /** Returns null after the last row. */
    public @Nullable Object @Nullable [] next() {
      Value[] row = rows.poll();
      if (row == null) {
        close();
        return null;
      }
      @Nullable Object[] values = new Object[row.length];
      for (int i = 0; i < row.length; i++) {
        values[i] = Carrier.unpack(columns.get(i).type(), row[i]);
      }
      return values;
    }

    @Override
    public void close() {
      rows.clear();
      memory.close();
    }
  }
}
