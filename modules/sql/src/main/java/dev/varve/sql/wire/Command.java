package dev.varve.sql.wire;

import org.jspecify.annotations.Nullable;

/** A statement about the connection itself, which the engine never sees. */
sealed interface Command {
  record Empty() implements Command {}

  record Begin(String tag) implements Command {}

  record End(boolean commit) implements Command {}

  record Savepoint(String name) implements Command {}

  record Release(String name) implements Command {}

  record RollbackTo(String name) implements Command {}

  /** Sets a transaction's modes, of which only those that always hold are taken. */
  record SetModes() implements Command {}

  /** A null value is the one that the connection began with. */
  record Set(String name, @Nullable String value, boolean local, String tag) implements Command {}

  record ResetAll() implements Command {}

  record Show(String name) implements Command {}

  record ShowAll() implements Command {}

  record DiscardAll() implements Command {}

  /** A null name means all. */
  record Deallocate(@Nullable String name) implements Command {}
}
