package dev.varve.sql.engine;

import dev.varve.sql.engine.Syntax.Query;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries. A prepared one keeps only its text, and its syntax while memory lasts: each run
 * translates it anew, for its own database and arguments, and makes its whole answer before it
 * gives the first row.
 */
public final class Engine implements Session {
  private static final Memory SHARED = new Memory(Runtime.getRuntime().maxMemory() / 4);

  private final Memory memory;
  private volatile @Nullable Run running;

  Engine(Memory memory) {
    this.memory = memory;
  }

  public static Session open() {
    return new Engine(SHARED);
  }

  @Override
  public Prepared prepare(Context context, String sql, List<@Nullable SqlType> declared) {
    return within(
        context,
        run -> {
          try (run.memory) {
            Query query = QueryParser.parse(sql);
            Translator first = new Translator(run, declared, List.of());
            List<Column> columns = first.table(query, null).columns();
            List<SqlType> types =
                first.parameters.stream()
                    .map(type -> Objects.requireNonNullElse(type, SqlType.TEXT))
                    .toList();
            if (!types.equals(declared)) {
              // A parameter may have been used before it met its type.
              columns = new Translator(run, types, List.of()).table(query, null).columns();
            }
            return new Statement(sql, query, types, columns);
          }
        });
  }

  @Override
  public void cancel() {
    Run run = running;
    if (run != null) {
      run.cancel();
    }
  }

  @Override
  public void close() {}

  /** Gives back the run's memory if the work fails. */
  private <T> T within(Context context, Function<Run, T> work) {
    Run run = new Run(context, memory.new Account());
    running = run;
    T result = null;
    try {
      result = work.apply(run);
      return result;
    } catch (StackOverflowError _) {
      throw new SqlException("54001", "the statement is nested too deeply");
    } finally {
      running = null;
      if (result == null) {
        run.memory.close();
      }
    }
  }

  private final class Statement implements Prepared {
    private final String sql;
    private final SoftReference<Query> parsed;
    private final List<SqlType> parameters;
    private final List<Column> columns;

    Statement(String sql, Query query, List<SqlType> parameters, List<Column> columns) {
      this.parsed = new SoftReference<>(query);
      this.sql = sql;
      this.parameters = parameters;
      this.columns = columns;
    }

    @Override
    public List<SqlType> parameters() {
      return parameters;
    }

    @Override
    public List<Column> columns() {
      return columns;
    }

    @Override
    public Rows run(Context context, List<@Nullable Object> arguments) {
      if (arguments.size() != parameters.size()) {
        throw new SqlException(
            "42P02", "the statement takes %d parameters".formatted(parameters.size()));
      }
      return within(
          context,
          run -> {
            Translator translator = new Translator(run, parameters, arguments);
            Query query = Objects.requireNonNullElseGet(parsed.get(), () -> QueryParser.parse(sql));
            Translator.Table table = translator.table(query, null);
            if (!table.columns().equals(columns)) {
              throw new SqlException("0A000", "cached plan must not change result type");
            }
            Iterator<Value[]> rows =
                run.h2.with(translator.relations, () -> table.source().scan(new BitSet()));
            return new Answer(columns, rows, run.memory);
          });
    }
  }

  private static final class Answer implements Rows {
    private final List<Column> columns;
    private final Queue<Value[]> rows = new ArrayDeque<>();
    private final Memory.Account memory;

    Answer(List<Column> columns, Iterator<Value[]> all, Memory.Account memory) {
      this.columns = columns;
      this.memory = memory;
      all.forEachRemaining(rows::add);
      memory.keepOnly(rows.stream().mapToLong(Memory::bytes).sum());
    }

    @Override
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
