package dev.varve.cli.imports.csv;

import org.jspecify.annotations.Nullable;

/** The cells that start on a line of a file. */
@SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
record Row(Table table, long line, @Nullable String[] cells) {
  String place() {
    return RowFault.place(table.file, line);
  }

  RowFault fault(String problem) {
    return new RowFault(table.file, line, problem);
  }

  /** Returns about how much memory it holds. */
  int bytes() {
    int bytes = 64;
    for (String cell : cells) {
      bytes += cell == null ? 4 : 48 + cell.length();
    }
    return bytes;
  }
}
