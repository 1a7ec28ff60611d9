package dev.varve.cli.imports.csv;

import org.jspecify.annotations.Nullable;

/**
 * The cells that start on a line of a file.
 *
 * @param asFormerly whether to read them as 0.7.0 did, which took a spreadsheet's empty cells for
 *     texts
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
record Row(Table table, long line, @Nullable String[] cells, boolean asFormerly) {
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
