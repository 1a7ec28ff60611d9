package dev.varve.sql.wire;

import dev.varve.sql.engine.Session;
import dev.varve.sql.engine.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement, which is either a command or a query.
 *
 * @param oids each parameter's type, as the client declared it or else as it was inferred
 */
record Statement(
    String sql, @Nullable Command command, Session.@Nullable Prepared query, List<Integer> oids) {
  private static final int HEAP_BYTES = 1024;

  /** Returns none for a statement that gives no rows. */
  List<Session.Column> columns() {
    return switch (command) {
      case Command.Show show -> List.of(text(show.name()));
      case Command.ShowAll _ -> List.of(text("name"), text("setting"));
      case null, default -> query == null ? List.of() : query.columns();
    };
  }

  /** Returns about how many bytes it keeps of what its client sent. */
  int weight() {
    return HEAP_BYTES + 2 * sql.length() + 32 * oids.size();
  }

  private static Session.Column text(String name) {
    return new Session.Column(name, SqlType.TEXT);
  }
}
