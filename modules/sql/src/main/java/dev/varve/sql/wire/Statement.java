package dev.varve.sql.wire;

import dev.varve.sql.engine.Engine;
import dev.varve.sql.engine.SqlType;
import dev.varve.sql.wire.Script.Command;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement, which is either a command or a query.
 *
 * @param oids each parameter's type, as the client declared it or else as it was inferred
 */
record Statement(
    String sql, @Nullable Command command, Engine.@Nullable Prepared query, List<Integer> oids) {
  private static final int HEAP_BYTES = 1024;

  /** Returns none for a statement that gives no rows. */
  List<Engine.Column> columns() {
    return query != null
        ? query.columns()
        : Objects.requireNonNull(command).columns().stream()
            .map(name -> new Engine.Column(name, SqlType.TEXT))
            .toList();
  }

  /** Returns about how many bytes it keeps of what its client sent. */
  int weight() {
    return HEAP_BYTES + 2 * sql.length() + 32 * oids.size();
  }
}
