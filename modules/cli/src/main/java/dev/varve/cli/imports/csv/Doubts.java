package dev.varve.cli.imports.csv;

import dev.varve.model.Coercion;
import dev.varve.server.format.Spreadsheets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Watches for cells with two readings, which are faults unless another of their column decides. */
final class Doubts {
  private static final Predicate<String> THOUSANDS =
      Pattern.compile("\\s*[+-]?[1-9]\\d{0,2}\\.\\d{3}\\s*").asMatchPredicate();
  private static final Predicate<String> HEX =
      Pattern.compile("\\s*(?:0[xX])?\\p{XDigit}++\\s*").asMatchPredicate();

  private static final class Doubt {
    final int index;
    final Predicate<String> raises;
    final Predicate<String> settles;
    final String why;
    @Nullable RowFault first;

    Doubt(Column column, Predicate<String> raises, Predicate<String> settles, String why) {
      this.index = column.index();
      this.raises = raises;
      this.settles = settles;
      this.why = why;
    }
  }

  private final List<Doubt> open = new ArrayList<>();

  Doubts(Rows rows, Table table) {
    for (Column column : table.columns) {
      switch (column.type()) {
        case BIGDEC, DOUBLE, FLOAT -> {
          if (!table.reader.knowsDecimal) {
            open.add(
                new Doubt(
                    column,
                    cell -> cell.indexOf('.') >= 0 && THOUSANDS.test(cell),
                    cell -> cell.indexOf('.') >= 0,
                    "may have a thousands separator, and no cell of this column shows otherwise. Export it without. If the point is a decimal one, give the mapping \"decimal\": \".\""));
          }
        }
        case BYTES ->
            open.add(
                new Doubt(
                    column,
                    HEX,
                    cell -> !cell.isBlank() && cell.indexOf('\\') < 0,
                    "may be hexadecimal or Base64, and no cell of this column shows which. Write these bytes as \\x and hexadecimal digits"));
        case STRING -> {
          if (!table.reader.isLiteral && (column.names() || rows.hasMark || rows.startsQuoted)) {
            boolean isVarves = rows.hasMark && rows.startsQuoted;
            open.add(
                new Doubt(
                    column,
                    cell -> cell.startsWith("'") && Spreadsheets.wouldAlter(cell.substring(1)),
                    cell -> !isVarves && Spreadsheets.wouldAlter(cell),
                    "has the apostrophe that keeps a spreadsheet from altering a text, as in Varve's own CSV. Remove one from each cell that starts with one. "
                        + Cells.AS_IT_STANDS));
          }
        }
        default -> {}
      }
    }
  }

  void see(Row row) {
    for (int i = open.size() - 1; i >= 0; i--) {
      Doubt doubt = open.get(i);
      String cell = row.cells()[doubt.index];
      if (cell != null && doubt.raises.test(cell)) {
        if (doubt.first == null) {
          doubt.first =
              row.table().fault(row, doubt.index, Coercion.describe(cell) + " " + doubt.why);
        }
      } else if (cell != null && doubt.settles.test(cell)) {
        open.remove(i);
      }
    }
  }

  /** Reports those that the whole file has left open. */
  void judge(Consumer<RowFault> faults) {
    for (Doubt doubt : open) {
      if (doubt.first != null) {
        faults.accept(doubt.first);
      }
    }
  }
}
