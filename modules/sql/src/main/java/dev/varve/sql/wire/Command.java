package dev.varve.sql.wire;

import java.util.List;
import java.util.function.BiFunction;

/**
 * A statement about the connection itself, which the engine never sees.
 *
 * @param columns the names of those of its rows, which are of text
 * @param isAllowedAfterError whether a failed transaction takes it
 * @param action does it, and returns its tag
 */
record Command(
    List<String> columns,
    boolean isAllowedAfterError,
    BiFunction<Protocol, Portal, String> action) {
  static final Command EMPTY = new Command(List.of(), true, (_, _) -> "");
}
