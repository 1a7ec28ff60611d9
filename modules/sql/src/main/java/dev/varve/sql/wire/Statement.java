package dev.varve.sql.wire;

import dev.varve.model.merkle.Hash;
import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlException;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.wire.Script.Command;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement, which is either a command or a query. It has neither while it awaits the
 * arguments that say at which moment its tables are read, and so which columns those have.
 *
 * @param oids each parameter's type, as the client declared it or else as it was inferred
 * @param told what the client knows of a statement that awaits arguments, or null for any other
 */
record Statement(
    String sql,
    @Nullable Command command,
    Engine.@Nullable Prepared query,
    List<Integer> oids,
    @Nullable Told told) {
  private static final int HEAP_BYTES = 1024;

  /** A column, and the head of its name, whose letters are the statement's or the schema's. */
  private static final int COLUMN_BYTES = 80;

  /** Hashes of the descriptions that were last sent, which a client may go on using. */
  static final class Told {
    @Nullable Hash columns;
    @Nullable Hash parameters;
  }

  boolean awaitsArguments() {
    return command == null && query == null;
  }

  /** Returns none for a statement that gives no rows. */
  List<Engine.Column> columns() {
    return query != null
        ? query.columns()
        : Objects.requireNonNull(command).columns().stream()
            .map(name -> new Engine.Column(name, SqlType.TEXT))
            .toList();
  }

  /** Notes that the client has been sent its columns, and perhaps its parameters' types. */
  void tell(boolean withParameters) {
    if (told != null) {
      told.columns = hash(columns());
      told.parameters = withParameters ? hash(oids) : told.parameters;
    }
  }

  /** Throws if the client expects other columns. */
  void requireToldColumns() {
    if (told != null && told.columns != null && !told.columns.equals(hash(columns()))) {
      throw SqlException.stale();
    }
  }

  /** Throws if the client expects other types of parameters. */
  void requireToldParameters() {
    if (told != null && told.parameters != null && !told.parameters.equals(hash(oids))) {
      throw SqlException.stale();
    }
  }

  private static Hash hash(List<?> description) {
    return Hash.of(description.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Returns about how many bytes it keeps. */
  int weight() {
    int columns = query == null ? 0 : query.columns().size();
    return HEAP_BYTES + 2 * sql.length() + 32 * oids.size() + COLUMN_BYTES * columns;
  }
}
