package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNull;

import dev.varve.model.Instants;
import dev.varve.model.ValueType;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one file's rows, each with its turn. */
final class Cursor {
  /** A row, with what decides its turn. Those are 0 and empty if its file lacks their columns. */
  record Head(Row row, long micros, String transaction) {}

  private final Rows rows;
  private final Table table;

  /** Both are null if an earlier pass has checked the file. */
  private final @Nullable Doubts doubts;

  private final @Nullable Totals totals;
  private @Nullable Head last;

  Cursor(Rows rows, Table table, boolean checks) {
    this.rows = rows;
    this.table = table;
    doubts = checks ? new Doubts(rows, table) : null;
    totals = checks ? new Totals(table, rows.header.size()) : null;
  }

  /** Returns the next row that has no fault so far, or null at the end. */
  @Nullable Head next(Consumer<RowFault> faults) {
    while (true) {
      try {
        @Nullable String[] cells = rows.next();
        if (cells != null) {
          return read(new Row(table, rows.line(), cells, false));
        }
        if (doubts != null && totals != null) {
          rows.judge(faults);
          doubts.judge(faults);
          totals.judge(faults);
        }
        return null;
      } catch (RowFault fault) {
        faults.accept(fault);
      }
    }
  }

  private Head read(Row row) {
    if (doubts != null && totals != null) {
      totals.see(row);
      doubts.see(row);
    }
    Head before = last;
    Head read =
        new Head(
            row,
            micros(row, before),
            table.transaction == Table.NONE
                ? ""
                : (String) table.required(row, table.transaction, ValueType.STRING));
    last = read;
    if (before != null && read.micros() < before.micros()) {
      throw table.fault(
          row,
          table.instant,
          "this is earlier than line %d. Sort each file by instant, and then by transaction"
              .formatted(before.row().line()));
    }
    return read;
  }

  private long micros(Row row, @Nullable Head before) {
    int index = table.instant;
    if (index == Table.NONE) {
      return 0;
    }
    return before != null && requireNonNull(before.row().cells()[index]).equals(row.cells()[index])
        ? before.micros()
        : Instants.toMicros((Instant) table.required(row, index, ValueType.INSTANT));
  }
}
